# What a start of matching sends

## Problem
At 400 banks, release 0.4 put 5.6 GB into the mailbox, kept a bank busy for 70 s, and had evidence after 20 minutes.
The guess was 2.4 GB if each history went once, and resends for the rest. **That guess was wrong.** It came from `benchmarks.matching.hub`,
whose history has two days.

The measurements here are of one bank of `benchmarks/full_size`'s workload (1M accounts, 7 days, 399 counterparties that hold only their rows with it),
in `MatchingNetwork`, with two exchanges per round. Each is one run on one core of a busy machine. Bytes repeat to within 1%.

| Sent by the bank | Start, before | Start, after | Restart, before | Restart, after |
|---|---|---|---|---|
| Hashes of the history | 9.26 MB | 2.53 | 9.26 | 0.03 |
| Counts of the history | 1.60 | 1.60 | 0.65 | 0.65 |
| Key offers | 0.31 | 0.22 | 0.22 | 0.22 |
| Padding and seven rounds of live items | 0.98 | 0.75 | 0.86 | 0.26 |
| **All** | **12.15** | **5.10** | **10.98** | **1.17** |
| CPU-seconds up to the first evidence, kernels cached | 8.5 | 4.0 | 6.7 | 2.7 |
| Rounds from the first append to evidence | 2 | 1 | 2 | 2 |

So 0.4 needed about 4.5 GB without any resend, and broke its own limit of 8 MB per start. Here every counterparty asks for the bank's counts. In the
whole network 160 do on average, which gives 4.1 MB per bank and **1.6 GB in all**. That is computed, not measured.
Compiling took another 30 s under the profiler. A steady round takes 0.05 CPU-seconds before and after, so the 14% of a round that banks
waited for matching were its requests.

## The least
A pair has 2,650 sampled rows, each with 16 bits of hash, in 4,032 cells of slot and direction. As a set that is
log2(e × 4,032 × 65,536 / 2,650) = 18.1 bits per row, or 0.95 GB for 159,600 histories. The encoding takes 19.2 bits, and padding adds 15%.

Two histories are nearly equal, so a sketch of their difference could be far smaller. But its size would show the replicas by how much each pair
disagrees, which only the flagged bank may know. A length that is independent of the agreement must allow for total disagreement, which is the full list.

## Changes, each with its own gain
1. **Columns in place of groups.** A group had 10 bytes of fields for 1.5 hashes, and was a Python object. Now ages and flags are Huffman-coded
   (`history_rows.py`): 70 bits per row became 19.2, with the same rows.
2. **One sample per history.** It was taken once to send it and once to match it. It is now kept until the next append, and that append's rows are
   live rows, which gives the evidence a round sooner. With the first change, this is the gain in CPU time.
3. **Resends on proof.** A history was resent after four exchanges without it, however long the queue was, and again for each later envelope.
   Now a timeout asks for an empty envelope. The mailbox keeps a pair's order, so that shows whether the history is lost. A history delayed by
   12 rounds is sent once. Timeouts count rounds, so further exchanges in a round cost nothing.
4. **Crossed requests answer each other.** That saves 160 of 559 key offers here, and up to half where all start at once. A first request for counts
   no longer repeats a history that is on its way.
5. **A restarted bank continues its streams** (`checkpoints.py`). Each status has a keyed hash of the sender's latest parts, which the peer returns to
   the next session. The peer keeps its baseline and its unmatched rows. Its earlier rows of the pair stop being evidence, as before, since the restarted bank
   no longer explains them. If 30% of the banks restart, 30% of the histories travel in place of 51%. It costs 5 bytes per live envelope.
   **This was removed,** because it [showed whether the bank's rows had changed](bugs/restart-shows-changed-rows.md). The table's last column includes it.
6. **`prepare` runs a tiny stream through the client's own components.** A hand-written list of kernels would miss their signatures.

An early batch of a few histories is no longer searched for an old fault while most are still to come: 8 to 12 counterparties flag one healthy bank in 1,000.

## Detection
`python -m benchmarks.matching instant_rail:4000 mixed_rails:4000 wide_network:4000 held_out:4000-4001 clearing_network:4000:stream_days=1`
printed the same events before and after changes 1 to 4: 37 of 64 faults caught, 25 in time, and no false alarm in 197 bank-days. The largest start fell from 8.8 to 5.5 MB.

With the whole detector, 24 banks of the full-size workload and an onset in the third or fourth part, the copies, phantoms and both drops were flagged in their first or second
round, and no other bank was (two runs, with 670 and 1,250 rows per round). Counts and the banks' own tests did that. Matching alone took 4 to 6 rounds, because it tolerates
late rows during a session's first six exports. That guard stays: nothing else shows a bank's lateness then.

## Not done
- **A restart or a correction costs both directions,** now 2.9 MB each. The corrected bank has not kept its peers' histories. Digests per day would need such a copy, and
  it would be days old most of the time, since live rows have no timestamps.
- **Counts take 4 bytes per slot.** Compressing them would make the size show their magnitude. Fixed widths would save about 0.13 GB, but need a negotiation with 0.4.
- **Fewer days, rows or bits** change the detection. An unmatched debit of the last 7 days needs its full hash, or its credit is evidence of a fault.
- **A bank with references sends both kinds of hashes,** so it now [samples fewer rows](bugs/start-with-references-exceeds-8-mb.md).
- **Sampling is one thread,** at about 0.3 µs per row of the history.
