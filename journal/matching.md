# Matching single transfers at the banks

## Problem
Counts per slot cannot tell a late row from a lost one, are noisy wherever payments clear in batches,
and miss every fault that keeps the count. A prototype that matched keyed samples at the coordinator
had 12 false alarms per 400 bank-days, mostly from batch clearing, and quadratic state.

## Decision
Each bank matches its peers' hashes itself (`fedspectra.matching`, docs/matching.md). That runs
**beside** the comparison of counts, and does not replace it: counts through the same matcher lost
clearly, and full windows have no order of arrival. A bank without `matching = true` sends no hash.

## Results on unused seeds
Each cell is without matching; with it; matching alone. "Without" removes its scores from the same updates. The shares of rounds
are means over the consortia, weighted by their faults. The matcher was tuned on other seeds of **all** these generators, and its
author wrote `clearing_network`, so none is unseen. The key derivation changed afterwards, so a rerun samples other rows.

| Generator (seeds from 2000) | Faults | Caught | In time | Faulty rounds flagged | Flagged between faults | Bank-days | False alarms |
|---|---|---|---|---|---|---|---|
| clearing_network (3) | 30 | 16; 25; 23 | 7; 14; 12 | 39.6%; 57.1%; 45.0% | 1.4%; 6.5%; 5.4% | 402 | 2; 2; 0 |
| held_out (5) | 20 | 11; 17; 11 | 5; 7; 4 | 35.0%; 53.3%; 23.0% | 0.2%; 0.7%; 0.6% | 162 | 0; 0; 0 |
| instant_rail (3) | 32 | 29; 31; 22 | 27; 29; 19 | 78.6%; 80.1%; 42.1% | 8.9%; 8.9%; 0.0% | 51 | 0; 0; 0 |
| mixed_rails (3) | 47 | 32; 33; 12 | 24; 24; 3 | 48.1%; 49.3%; 7.7% | 1.3%; 4.2%; 2.8% | 102 | 1; 1; 0 |
| wide_network (2) | 40 | 28; 31; 19 | 26; 28; 11 | 47.7%; 54.0%; 21.7% | 1.6%; 2.7%; 1.1% | 64 | 0; 0; 0 |
| all (16) | 169 | 116; 137; 87 | 89; 102; 49 | 50.7%; 58.1%; 26.0% | 2.7%; 4.7%; 2.1% | 781 | 3; 3; 0 |

## Against the targets
The targets of 90% caught, 70% in time and 80% of the faulty rounds are missed, at 81%, 60% and 58%. The sample is also smaller than the
required 300 faults and 2,000 bank-days. No false alarm in 781 bank-days bounds matching's own rate only to 1.5 per 400, at 95% confidence. The three false alarms were of
`id_gaps`, `thinning`, and `missing_daily_rows` with `missing_backlog`.
`clearing_network` ran with `stream_days=3`. The "without" column is approximate, as the banks had learned of matching's incidents.

Matching adds almost nothing on mixed rails, where many banks share no key. It raises the flagged rounds between faults from 2.7% to
4.7%. The cause was not traced; a small bank needs hours of rows to show that a fault has ended. Of the 32 misses, 9 began in the history, 15 more have a rate of at most 6%, and 3 are stalled jobs.
Not measured: half of the banks taking part, and each rule by itself.

## What was tried, in order
These runs are on tuning seeds (1 to 4) of five generators, with the matcher alone. They differ in their seeds,
and most steps bundle several changes, so they are no ablation. `--set NAME=VALUE` exists for one.

| Step | False alarms; healthy bank-days | Their causes |
|---|---|---|
| Likelihood ratios per row, a CUSUM over 36 hours, a watermark from the matched rows, late shares from the ages of recent matches, the peer's shares as the null | 14; 409 | Dates instead of times on batch rows hid the clearing delay of debits. A peer's short fault was diluted in a wide age bin. Payrolls booked as one debit |
| A row keeps its peer's excess. Bulk rows get a wider tolerance. The bank's own debits alone never alarm. Only its own exports move the watermark | 17; 913 | All were missing rows: backlogs after a fixed hold of 4 slots, and a payee that records the payer's time, whose history shows no clearing delay |
| The hold grows with the pause. Debits get a much wider tolerance than credits | 8; 913 | A bank whose export lags during its own batch run. Corporate banks whose own payments nearly stop at night |
| Payers report all debits in flight. A recent slot that is mostly unmatched counts little. An allowance for unrecognized bulk rows | 4; 538 | Corporate banks again. Blaming payrolls was a wrong guess: the unmatched rows were a sponsored institution's and reversals, whose *rate* is constant while the bank's volume falls |
| The baseline of credits grows when there are fewer than usual | 2; 446 | Both on a seed that was new: reversals that follow a payday's debits, and one at the start of a direct debit run, which another sample did not repeat |
| It also grows with the debits. One slot cannot alarm (its limit went from 4 to 3) | See above | |

After the third step, release 0.3's flags together with the matcher's caught 118 of 132 incidents against 102, and 90
against 74 in time. The later steps gave up some of that for fewer false alarms: alone on mixed rails, the matcher fell from 26 to 21 of 45.

## Counts through the same matcher
With one bucket, a credit matches any debit in flight, so batch clearing hides a deficit and moves it in time. On one seed of four
generators (51 incidents, 115 healthy bank-days), with the third step's code:

| | Caught alone | Added to 0.3's 44 | False alarms |
|---|---|---|---|
| The same parameters | 19 | 2 | 141 |
| Twice the alarm level, about twice the tolerance | 10 | 0 | 12 |

So the ledger has one record per row and no counts. The next attempt should send 0.3's counts per period through
the mailbox, and compute its ratios at the banks. That was not tried.

## Other choices
- **No hash of the amount alone, or of the accounts alone.** The first reveals amounts, and the second relationships. The price is that
  banks with pseudonyms and no reference match with nobody. What those keys would gain was not measured.
- **The bank accumulates, and reports on or off.** Evidence that counts once at the coordinator cannot be taken back when a
  row arrives late. A healthy score also publishes no size.
- **No stored rows.** A restart, a correction and an acceptance are one case: a new session, which exchanges the histories again. It costs six
  rounds without scores. An open incident seeds the sums, so it ends only on evidence.
- **No published watermark.** The bank that has lost all of a pair's rows still gets the peer's, and reports them itself.
- **No key directory.** Signed keys travel as mailbox items, between counterparties only. A directory of certificates would be about 7 MB
  for each of 10,000 banks.
- **Pinned keys.** At first any signed key replaced a peer's last one. A review got 7 histories under 7 hash keys in 43 rounds that
  way, or 112 bits per row. The first key of each certified key is now stored.
- **One mailbox in memory.** Items are resent, so replication would buy nothing.

## A second matcher, not adopted
`benchmarks/alternatives/matching-history-digits.patch` applies to df98cb6c with `git apply`, and has its tests and docs. It adds:

1. **Faults in the history.** Daily unmatched shares, with the third of the peers that agree best on the other days. Both directions must show the fault.
2. **A third key,** the last three digits of an amount that is not round. Pairs with a key on mixed rails rose from about 35% to at least 78%.
   It shows those digits to a bank that a wrong code names.
3. **Two exchanges per round,** before and after training, so that a bank matches the rows of the same round.
4. **Other evidence:** late shares per pair, an allowance by each slot's share of batch credits, and less weight for failures within one pair.

Matching alone, through the real envelopes, on the tuning seed 1000 of `mixed_rails`, `instant_rail`, `wide_network` and `clearing_network`
(`python -m benchmarks.matching`; 57 faults, 372 healthy bank-days, one run each):

| | Caught | In time | False alarms | Largest round | Largest start |
|---|---|---|---|---|---|
| The present matcher | 31 | 17 | 0 | 37 KB | 7 MB |
| The patch | 31 | 20 | 0 | 78 KB | 12 MB |

Three faults from the history were flagged after 2 steps, against 36, 37 and never. Many short faults were flagged a step earlier. Two others were
lost, and four faults took at least an hour longer. The changes were not measured one by one, nor with the other statistics, nor on unused seeds.

**Why not:** it catches no more, exceeds 64 KB per round, and has false alarms on other tuning seeds. The present matcher was not run on those
seeds, so it may have them too. Changes 1 and 3 appear to cause the gains, so the next attempt should port only those two.

The steps below are from a replay without envelopes: 28 tuning consortia, 180 faults other than copies and whole-feed faults, and 1,583
bank-days without a fault. They count alarms between a faulty bank's incidents too.

| Step | Caught | In time | Faulty rounds | Alarms without a fault (at healthy banks) |
|---|---|---|---|---|
| Changes 2 to 4; a bug disabled change 1 at all but one bank per consortium | 94 | 58 | 34% | 20 (12) |
| The same with narrower tolerances | 98 | 65 | 37% | 21 (14) |
| The first with change 1, and the present tolerances for bulk rows and stalled slots | 95 | 61 | 44% | 14 (7) |

The patch has a higher alarm level than the last step. Five alarms at healthy banks remained in the nine consortia that were run again.

What failed:
- **The digit key was expected to fix mixed rails, and did not:** 13 of 49 faults are caught there. The limit is the tolerance. Pairs' baselines range from 0 to 25%,
  and during a posting up to 90% of a healthy bank's counterparties' credits are unmatched, probably from direct debits and payrolls booked as one debit.
- **A matched share cannot select a weak key.** With 700 values most unrelated rows match, and about 30% do with 16 bits in a busy pair.
  The patch correlates the two histograms instead.
- **A rise within the history flagged over ten healthy banks of 240** on mixed rails. Most had the pattern of an unexported product that pauses
  at weekends. With three earlier days or fewer, missing rows must now rise by a further 15%.
- **A watermark from the export's arrival alone,** with a hold of at most 8 slots, had 21 alarms in 1,441 bank-days.

Misses that remain, by group: losses that span the history; losses of credits alone; wrong accounts at banks with pseudonyms; faults of a few slots
or during postings; test traffic with few counterparties; stalled jobs. The present matcher also takes an hourly feed's daytime exports
for bulk postings, which delays their evidence; the patch compares with the previous export.

## Faults in the history, and a narrower null
A replay fed the real `Matcher` with cached hashes of 20 to 27 tuning consortia, without envelopes. "United" adds the flags that the other statistics
of 71295b31 gave without matching, so it ignores their interplay. Each cell is caught, in time and faulty rounds.

| Step (cumulative) | Alone | United | False alarms; bank-days |
|---|---|---|---|
| 71295b31 | | 83.7; 65.6; 70.2 of 227 | |
| A second exchange in each round; reversals cancel; four days of baseline; backlogs told from collisions | 51.1; 29.4; 46.0 of 354 | +1.6; +1.6; +3.2 of 61 | 2; 2,377 |
| The test of the history; narrower tolerances for debits and bulk rows | 60.2; 37.2; 50.7 of 269 | +2.7; +4.7; +3.2 of 147 | 2; 1,394 |
| Revised collisions; the watermark of the same slot; a slot's share of batch credits; level 10 | 61.3; 43.1; 51.8 of 269 | 85.9; 70.0; 73.7 of 227 | 12; 1,394 |
| Late shares per pair; the newest slots must be widespread; own debits are no evidence | 60.6; 42.0; 51.1 of 269 | 85.9; 70.0; 73.5 of 227 | 2; 1,394 |

The steps bundle changes, and the differences are against 71295b31 on the faults whose baseline had been run by then. Single changes, on the last step or next to it:

| Change | Result |
|---|---|
| Alarm level 9; 10; **11**; 12.5 (266 faults united, 2,377 bank-days) | In time 71.4; 70.7; 70.7; 69.2%. False alarms 8; 2; 2; 2. The same faults are caught |
| A slot's limit 3.5 in place of 3 | In time +0.7 points, 6 false alarms |
| Recovery level 3.5; 5; **8** | Faulty rounds 72.4; 74.6; 75.7%. Flagged between faults 1.4; 1.7; 2.6% |
| Recovery after 9 slots in place of 6, for faults that pause for half an hour | Not measured by itself |
| Late shares per pair | Mixed rails: 8 false alarms to 0. A peer's mean is too low for a counterparty that exports sooner than the others |
| Without the three allowances for the peers' credits, and without own debits | Faulty rounds +0.8 points, 10 more false alarms, all of missing rows. The allowances stay |
| The test of the history alone | 21 of 47 such faults, at none of 1,702 healthy banks. With 8 to 12 random counterparties per bank, 6 of 5,944 |

No generator was left out of the design: each rule came from a miss or a false alarm of one of them. Only the alarm level was chosen that way: as the
lowest with at most 0.5 false alarms per 400 bank-days on the other generators, it is 10 or, without the clearing network, none (1 false alarm in 703 bank-days
at 10 and above gives 0.57). So unseen generators remain a risk, and the level is 11.

What failed, and wrong guesses:
- **The key of three digits, again.** Without a tolerance of its own, mixed rails went from 23 to 33 of 69 alone, with 31 false alarms in 170 bank-days. Four
  thousand values gave 36 and 26. With a tolerance of 8% it had none, and caught nothing more united. Debits in flight fill so few values.
- **Hashes of 16 bits collide too.** After a large loss, many new rows matched old unmatched ones before their own counterpart came, so the
  flag never ended. The counterpart now revises such a match. Colliding rows had also passed for a backlog, so a fault excused itself.
- **Removing a reversal from the pending rows** took colliding rows with it, and flagged 7 healthy banks after a vendor's fix. Both rows now stay matchable.
- **Evidence of the same slot flagged healthy banks** at the onset of a vendor's defect, before the peers had reported it. Hence the test for spread.
- **Debits in flight and a fee on credits look like a fault in both directions.** That flagged about 30 healthy banks, until each direction had to rise by itself.
- **A merged bank** has unmatched rows with the half of its peers whose directory is outdated. Peers that agree now refute a lasting fault.
- A kernel wrote one byte beyond an array, which only a consortium of ten times the volume revealed. `NUMBA_BOUNDSCHECK=1` found it at once.

No oracle on the truth of the generators was run, so it is unknown how many misses are observable. The 32 of 227, by their description: 5 feeds that stop, which look
like an outage; 5 wrong accounts at the right bank, which a reference hides; 5 at banks without a common key; 11 others of at most 2%; and 6 more.

### Unused seeds
With all statistics, on seeds from 3000. The vendor defect hits a random 30% of the banks in the same steps. Each cell is caught and in time.

| Consortium, defect | Faults | With matching | Without | False alarms; bank-days |
|---|---|---|---|---|
| `instant_rail:3000`, `drop:0.2:40:80` | 12 | 12; 12 | 12; 12 | 0; 13 |
| `wide_network:3000`, `phantom:0.2:20:50` | 45 | 45; 25 | 38; 2 | 0; 22 |
| `mixed_rails:3000`, `drop:0.3:100:160` | 12 | 12; 4 | 11; 4 | 1; 23 |
| `held_out:3000`, `phantom:0.1:200:300` | 7 | 6; 4 | 2; 1 | 0; 22 |
| `held_out:3001`, `drop:0.3:0:200` | 7 | 7; 7 | 6; 5 | 0; 24 |

The false alarm, of `silent_accounts`, also occurs without the defect. After the last defect, a third of the faulty banks' other rounds stayed flagged, also without matching.

- **Half of the banks** (`mixed_rails:3000-3001 wide_network:3000-3001 instant_rail:3000 held_out:3000-3005`): 71% caught, 50% in time, 50% of the faulty rounds.
  Two of the 6 false alarms were lasting extra rows at banks with about 11 peers. That limit now grows below 24 peers, which removed both. It was
  set after seeing these seeds, and its cost in recall was not measured. All figures of this section precede it.
- **Large banks** (`clearing_network:3100-3102:bank_count=24:scale=10:stream_days=2:history_days=4:clean=1`, matching alone): no false alarm in 144 bank-days.
  Only 8 of those are of banks with a million accounts or more, which bounds little.
- **`simulate`** on `instant_rail`, seed 3001, scale 0.25, 64 steps: 185 flags against the replay's 184, all of which it has.
- **Traffic** with counts: 62,640 bytes at the hub of 400 banks, but 115 KB in one round of `wide_network:3000`, above the limit of 64 KB. The cause was not traced.

## Open
[The next entry](matching-false-alarms.md) replaces the holds, the shares by age and several tolerances of this one.

- Young bulk rows are no evidence, so a fault that begins in a posting is flagged up to 8 slots later. Learning each pair's share of credits that
  precede their debits needs exact timestamps in the history.
- A partial loss of credits alone needs a baseline of debits in flight from the stream. That of the history is near 1 with coarse timestamps.
- A peer's new sessions are not limited. Renewals are aligned to 3 hours, which was not timed.
- Matching was not run at 10,000 banks, and at 400 only around one hub. `disagreements` does not use the unmatched rows.
