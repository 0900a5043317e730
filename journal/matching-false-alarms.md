# Late, lost or the peer's fault: matching's false alarms

## Problem
On seeds 3000 to 3005, matching raised 10 of the 34 false alarms, against a share of the target of 0.2 per 400 bank-days. They were not diagnosed.

## Method
A replay fed the real `Matcher` with cached hashes and statuses, without envelopes, incidents or other statistics. It takes about 17 CPU-minutes for the 22
consortia of those seeds that have bank codes, against 5 hours for the whole detector. It is not in the repository; `python -m benchmarks.matching` is the same with envelopes.
"United" adds the flags of the banks' own tables at f4a7bf97, without counts. Each cell is caught, in time and faulty rounds flagged, of 238 faults.

## Steps
These are tuning seeds. The steps are cumulative and bundle changes, so they are no ablation.

| Step | Alone | United | False alarms in 2,186 bank-days |
|---|---|---|---|
| f4a7bf97 | 66.0; 43.7; 38.2 | 79.8; 60.5; 64.3 | 9 |
| Backlogs in place of timed holds; episodes in place of shares by age; one row per account; tolerances from the history | | | 31 |
| Debits that were delayed count as in flight; a limit at the watermark's edge; unmatched jobs; an ended alarm stays ended | | | 11 |
| A row has an expectation and a limit; peers' outliers leave the bank's baseline alone | | | 4 |
| Collisions with old credits; an episode needs most peers; the allowance for low volume is back | 66.4; 45.0; 39.1 | 79.4; 60.1; 64.2 | 1 |
| Batches wait for a backlog; the next lower rate must be refuted too; a retracted alarm keeps its evidence; more support | 67.2; 45.8; 45.4 | 80.2; 60.9; 67.3 | 1 |
| The end is judged without tolerance; the worst peer by likelihood | 67.2; 46.2; 45.3 | 80.2; 60.9; 67.1 | 1 |
| *Not adopted:* level 9.5, slot limit 3.5, tolerances 1.2 and 1.4 | 69.8; 50.0; 48.7 | 81.5; 62.6; 68.0 | 8 |
| The fixes from new seeds, below | 66.8; 46.2; 44.9 | 80.2; 60.9; 67.0 | 1 |

The steps with empty cells ran with two more consortia, so their recall is not comparable. The last alarm is at a bank with two weakly faulty peers. In the product
a peer also reports its incidents, which the replay lacks.

**New seeds** (from 3100; 2,871 bank-days) then had 8 false alarms, or 1.1 per 400. Six were one vendor's lost partition, one a debit that expired after
5 days, and one lasted a round at a bank with two faulty peers. The first two causes are removed, and those consortia then had none. So those seeds are tuning seeds too, and
docs/detection.md has the only result on unused ones.

## Causes

| Healthy bank's alarm | Cause | Change |
|---|---|---|
| Missing rows after a pause | The backlog drained for longer than the hold of 3 hours | Its rows are due once it has stopped draining, in time during which the bank exported |
| The same, for later rows | The debits of a batch are hours older than its credits, and were in the backlog | Batches wait for it too |
| Missing rows for one round | The watermark was one slot ahead. A slot is all late or not at all, which a mean share hides | Its evidence is at most the log odds against that |
| Missing rows on a payday | Payrolls that are booked as one debit reach small peers as single credits | The excess of jobs over single rows raises the limit of both |
| Missing rows from debits alone | A payee that records the payer's time shows no delay in the history | The peers report all their delayed debits, and their median is a floor |
| Extra rows at the first posting | A credit whose debit preceded the history took a colliding debit in flight, and so passed its loss on | A credit expires after 36 hours, and a late debit's match can be revised |
| Extra rows in the whole history | Each pair had its own small difference | The fault must explain half of the median pair's share |
| Extra rows beside a vendor's defect | Several peers lost the same counterparties | A bank that lacks all rows of two peers reports an episode |

That collision also gave large pairs a baseline of 0.7% where the truth was 0, which hid drops of 1%.

## What failed, and wrong guesses
- **Each account's record of matches** was expected to remove most of the baseline. With final labels and perfect blame, it raised the evidence of three weak faults
  by half or more, and of the others little. One row per account and half hour cut the healthy maxima more, from 46, 25 and 22 to 11, 9 and 9. Only that was built, and its gain in the matcher was not measured by itself.
- **A fault as the limit plus its rate** made each allowance strong evidence against a fault, and ended alarms during every posting.
- **An episode as the mean over the peers** fed back: three large banks with 42% copies were excused by the episodes that they had caused.
- **Forgetting the evidence whenever an alarm closed** stopped a flapping alarm, but lost weak faults that had only been retracted.
- **A stalled job** has the observations of an export stall while it lasts, and of a backlog afterwards. Matching does not flag it.

## What limits recall
Of the 47 united misses, 10 are at banks without a common key, and 13 began in the history, most at rates that an unexported product also has. The two groups overlap.
Most others are below 5% at a bank whose healthy share is as high, or change under 400 rows. Counts find some of the first group.

Flags that outlast a fault by an hour did not fall: matching alone had 24%, and now has 31%. Weak faults are now flagged to their end, and a rate of 1% needs
about 1,000 credits to be refuted. The incident's `ended_at` is now the fault's last slot, so the trust and corrections after it no longer suffer from that delay.

## The budget of a round
One round had 115 KB, whose cause was not traced. A bank now queues at most one item per peer, and posts 64 KB of them per round. A waiting peer's next item covers
the rounds between. Histories are exempt: 8 MB would take ten hours. `python -m benchmarks.matching.hub` sent at most 55 KB, against 63 KB, as the status is shorter.
On a machine with three times as many busy threads as cores, its slowest round took 0.26 CPU-seconds; the earlier matcher's took 0.06 in another run.

## Ideas left
- A payer that has a `channel` column knows which debits are instant. Those would nearly double the prompt evidence.
- Networks without direct debits could learn that no credit precedes its debit, and use a posting's rows at once.
- Banks without a common key need a weaker hash, and so a weaker promise of privacy.
