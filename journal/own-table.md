# What a bank's own table adds beside matching

## Problem

At 71295b31, with matching, 311 faults of the seeds from 2100 gave 83.6% caught, 67.2% in time, 68.1% of the faulty rounds flagged, and
15 false alarms in 2,246 healthy bank-days. Ten of those alarms came from a bank's own table. Of the 51 misses, about 15 began in the history, 5 were
stalled jobs, 9 were between own accounts or 1:n joins, and most others were short or weak drops. Those seeds are tuning seeds from here on.

The experiments below replay each faulty bank alone ("own table"), which takes 22 CPU-minutes where whole consortia take 200.

## Recall

| Own table, 311 faults | Caught | In time | Faulty rounds flagged |
|---|---|---|---|
| 71295b31 | 209 | 145 | 48.8% |
| With the first version of the changes below | 228 | 157 | 65.6% |
| That without `repeated_legs` | 213 | 147 | 50.5% |
| That without `internal_pairs` | 225 | 156 | 64.6% |

| Change | Why | By itself |
|---|---|---|
| `repeated_legs` | A 1:n join repeats one account, the amount and the timestamp | See the table. All 15 catches are of `clearing_network`, 10 of them one vendor's defect. I had read that generator's `wrong_join` before, so it is no unseen test of this statistic |
| `internal_pairs` | `new_pairs` conditions on the direction, which cancels a rise of internal rows. One uniform internal phantom deflects it by 0.0 to 0.7, and a classifier that sees the direction by 3 to 12 | See the table. Daily batches of internal rows and surges limit it to about 7% |
| `id_gaps` measures a history among all its ids, and a run counts for up to 3% of its slot | Credits with the payer's time looked like gaps of hours, and the backtest widened the error until a drop of 11% had a deviation of 0 | Six drops of 2 to 11% at counters without gaps, which were missed or 48 steps late, in 6 to 10 steps |
| Poisson deviations for rare counts | One copy in 10 rows had a deviation of 1, against a drift of 0.75 | Copies at a bank of 10 rows per slot after 31 steps, not 55. No further catch |
| An alarm that returns within 3 hours, not 1, is intermittent | Half-hour duty cycles split one fault into up to nine incidents | Two faults: 825 of 997 rounds flagged, against 499 with 90 minutes |

Not adopted:
- Counts by role, each account's share of new partners, and amounts, in boosted trees: 1.2 to 1.8 times the deflection of `new_pairs` for
  rewired rows at seven of eight banks. Matching sees those rows, and healthy drift, not sampling noise, limits the statistic.
- New thresholds. On 840 healthy bank-days, no drift or threshold with a margin of 1.3 gained over two catches, except for `repeated_legs`.
- No wait for a time gap after full pages. Files of a fixed size that arrive out of order have the same rows.
- Ids outside the counter's range. Only one generator gives them to phantoms, and a new product has them too.

## False alarms

| Statistic | Cause | Change |
|---|---|---|
| `id_gaps`, 4 at one bank with dates | A late id is current, so its gap was measured in a block whose other ids were forgotten. My first guess was real lateness; an error for that did not help, but stays | Ids are forgotten by block, and sparse blocks have no gaps |
| `new_pairs` | Single rows had a weight of 20 | At most 10. A limit of 6.7 lost a catch |
| `new_pairs`, with dates | A nightly batch of over half a day's rows became 150 slots, in place of one surge | The arrival clock says that no half day has passed |
| `new_pairs`, at 22 of 31 banks with 3 days of history | On Monday the lookback had only the weekend | A wider error then. One of seven banks still alarms on Tuesday |
| `missing_backlog` | The history ended in a stall, so the backlog's delay was unknown. A backlog of 24 hours had a break of 30 minutes | Rows that wait beyond the gap mark a backlog. It may pause for a tenth of its length |
| `clock_offset` | Such a backlog was the first steady series, and the live rows replaced it a day later | That is no jump after 12 deliveries without a series |
| `thinning` | The end of a batch and a payday | Counts that agree explain it, as they do `volume` |
| `silent_banks` | Small counterparties send nothing on Sundays | A backtest margin of 1.6. One other bank still alarms between its faults |
| `silent_accounts` | A deviation of 3.5 to 3.75 for hours, between a bank's faults | None. A margin of 1.7, or a drift of 3.75, delayed a lost shard beyond its test |
| `flat_hubs` | The 16 largest of many equal Poisson rates were close by chance | Such degrees need an exact tie |
| `feed_age`, 3 | The export really stalled, for 24 to 46 hours | None. For its first day, that has the same observations as a dead feed, which must then be an incident. The generator has about 0.6 such stalls per 400 bank-days |

## Deleting statistics failed

Without each statistic, the own table's 228 catches fall by: `near_copies` 28, `new_pairs` and `repeated_legs` 15, `id_gaps` and `time_gaps` 14, `dense_block`,
`missing_backlog` and `silent_channels` 6, `internal_pairs` 3, `scaled_amounts` and `thinning` 2, `dormant_pairs`, `one_way_flow` and `silent_accounts` 1. The others
change no catch: two pairs that hide each other (`repeated_ids` and `identical_rows`; `reversed_roles` and `reversed_pairs`), `silent_banks`, and two invariants
that no generator violates (`foreign_rows`, `repeated_references`).

a264616a deleted `silent_banks` and `reversed_pairs`, about 90 lines, and the tests passed. A check on real processes then showed a bank whose external accounts
rarely recur and whose counterparties do not reconcile. A loss of 10 of its 40 counterparties was no longer flagged, and release 0.3's open incident closed while the
fault lasted. Both are restored, and that case is a test. So an ablation on these generators does not show that a statistic is useless.

The rules were not ablated one by one: each needs a replay of the banks, and nearly each has a test of a bug that the generators do not contain.
`signature/` and `detection/` went from 15,300 to 13,300 lines only because reconciliation moved out. Full windows, the accounts table and the updates still have alarm rules of their own.

## Declared schedules

`--declared` now passes each generator's export period, business hours, holidays and planned outages, with a lateness of the lag plus two skipped exports. On 396 healthy
bank-days, 9 `stale` alarms were left. The six that I traced were unplanned outages, which a declared feed reports by design. The summary counts them separately.

## Unused seeds

One run of a07f36ba on seeds from 3000; docs/detection.md has the table. It lacks the later changes to counts and matching (0778f47a, 26f06638, and the tolerance
for late credits, which was tuned on seed 3001). `instant_rail` 3002 is left out, because it stopped with an error: a full page gave `time_gaps` a score without a baseline, and so an undefined rate. That is fixed.

| | Caught | In time | Faulty rounds flagged | False alarms per 400 bank-days |
|---|---|---|---|---|
| Target | 90% | 70% | 80% | 1 |
| 71295b31, seeds from 2100 | 83.6% | 67.2% | 68.1% | 2.7 |
| Now, seeds from 3000 | 83.6% | 68.2% | 68.9% | 6.1 |
| Their own tables alone | 67.2%; 65.7% | 46.6%; 49.0% | 48.8%; 54.6% | 1.8; 1.8 |

The seeds differ, and the earlier commit was not run on the new ones. So this run shows no gain, and every target is missed. The gains on the tuning seeds were mostly one
vendor's defect: here, `repeated_legs` adds no catch and 1.4 points of rounds, `internal_pairs` 2 catches, and `id_gaps` 3 catches and 5 points. Removing the causes of false alarms
one by one did not lower their rate either. The own table had none in 794 tuning bank-days, and new causes on new seeds:

| Alarms | Cause |
|---|---|
| 14 from counts | 8 at two banks whose credits carry the payer's time. The others are not diagnosed |
| 10 from matching | 9 of `unrecorded_rows`. Not diagnosed |
| 4 of `feed_age` | Three banks were closed on two holidays in a row. One export stalled for two days |
| 2 of `time_gaps`, 1 of `clock_offset` | Banks with 1 or 2 rows per slot. Not diagnosed |
| 2 of `new_pairs` with `dormant_pairs` | A rise in the history's last hour, at a Sunday's midnight, which the backtest takes for a fault that has begun |
| 1 of `internal_pairs` | Not diagnosed |

Candidates for the next step, from the ablation of this run: without `missing_credits` no catch is lost, but 5 timely ones and 5 false alarms, and trust is below 0.5 in 0.7% of the
healthy deliveries in place of 1.8%. Without `misrouted_rows` or `extra_rows`, only 3 and 2 false alarms go.

Release 0.3 was not run on these seeds. On seeds from 1000 it caught 63% on `clearing_network`, 50% on `held_out`, 80% on `generated`, 70% on `mixed_rails`, 80% on `wide_network` and 100% on
`instant_rail`, so no generator is lower now. Release 0.2 was in time for 60% on `generated` and 75% on `instant_rail`, against 72% and 97% now. Full windows were not measured again.
