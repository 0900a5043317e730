# Detection on a stream

## Problem

Release 0.1 judged each snapshot alone. With a part file every 5 minutes it caught 58% of the incidents
at about 270 false alarms per 400 bank-days, and took a lasting fault for normal after 8 rounds. A
sequential prototype reached 67% at 3.5, but 55 on other workloads. The aims were 1 false incident (5 on
unseen data), 75% caught (95% of those of 15% or more, 65% in time), and 60% of the faulty rounds flagged.
The result, in docs/detection.md, is near the first aim on one generator and misses every aim of recall.

## Decisions

| Decision | Alternative, and why not |
|---|---|
| Slots end with a delivery | A fixed grid leaves each part's last rows unscored for a round |
| Hash tables over a sample of pairs | Reading each new row's neighbors from the graph costs a hub's degree, and cannot score 28 days of history |
| The lookback is a number of earlier rows | Leaving one fold out, as the prototype does, lets old rows see the future, so new rows look more novel |
| Each bank's backtest scales its own deviations | Pooling the banks' tails at the coordinators was not built |
| A common event discounts deviations | Subtracting the median leaves most of a large bank's deviation |
| Cursors and incidents are in the bank's entry | An endpoint of their own costs a request per bank and round |
| A jump of one hour is never a fault | It cannot be told from daylight saving time |
| A fall in volume opens no incident | By the list of misses it would add about 2 points; not tried |

## Steps

Tuning used payment-rail seeds 0-5 (234 incidents), generated seeds 0-3 and the real traffic. Several
changes went into each run, so most gains are not separated. The last two rows are other seeds.

| Step | Caught | False, payment rails | False, real traffic |
|---|---|---|---|
| First version (105 incidents) | 61% | 12 in 197 days | 6 in 315 days |
| Discounting; pooled strata; channels by rows | 65% | 5 in 447 | 6 in 483 |
| Lower drift for silence; shards; reversed pairs | 68% | 6 in 339 | 2 in 315 |
| Silence by the quieter direction; regular slices count equally (77 incidents) | 65% | 0 in 164 | 11 in 315 |
| Backtest of silence with a margin of 2.5; page limits | 71% | 0 in 339, partly from cached reports | 1 in 315 |
| Wider errors in surges (streams of five days, 20 incidents) | 65% | 5 in 380 | |
| Delayed id gaps; old copies (messy records only, seeds 100-123, 347 incidents) | 62% | 12 in 881 | 16 in 735 |
| No old copies; wider pair and channel tests (seeds 200-207, 308 incidents) | 59% | 2 in 607 | 6 in 735 |

The last run began with a sample of 8M rows and ended with 4M, which few of its banks exceed. On it,
`false_incident_rate` 0.2, 1 and 5 caught 51, 59 and 62% at 0, 1.3 and 6.6 false incidents per 400
bank-days, so scaling thresholds by the inverse fourth root is about right there.

## What each statistic adds

Incidents caught of 308, with only the faulty banks replayed. All statistics together then catch 174, not
182, probably because a shared defect is a larger part of the common mode.

| Statistic | Alone | Lost without it |
|---|---|---|
| `near_copies`; `identical_rows`; `repeated_ids` | 74; 58; 36 | 13; 3; 1 |
| `new_pairs`; `dormant_pairs`; `dense_block` | 16; 15; 11 | 7; 5; 10 |
| `time_gaps`; `id_gaps`; `missing_backlog`; the clocks | 15; 20; 19; 7 | 14; 9; 8; 2 |
| `silent_channels`; `silent_banks`; `silent_accounts`; `silent_counterparties` | 15; 14; 2; 4 | 8; 5; 2; 0 |
| `volume` | 0 | 0 |

These datasets have no shards by remainder, swaps or scaled amounts; the tests cover those.
`silent_counterparties` adds nothing here, and is the first candidate for removal.

## Failures and wrong guesses

- **Ids arrive in order.** They do not. On the [independent generator](held-out-stream.md), `id_gaps`
  caused 63 of the first run's 87 false incidents. No backtest could show it, because a history has no
  order of delivery. Measuring a gap after the feed's usual lateness, with a minimum error of 4% in place
  of 1.5%, left none in 724 days. It is later and less sensitive.
- **A backtest on the fitted history is enough.** Rates of busy accounts fitted so that their longest
  silence is likely guarantee a quiet backtest. Real dispatch bases fall silent in groups, and still cause
  5 of the 6 false incidents on real traffic. These last for days.
- **Old rows under new timestamps.** A share of rows that repeat an earlier day's payment caught one of
  three such faults, and raised 10 false incidents on taxi fares. Removed; commit 5800e08 has it.
- **Coarse errors hide the size.** Thirteen standard errors, each rounded to a power of 2, gave the row
  count within a factor of 1.5 in 69% of the rounds. They are now published only with unusual scores.
- **Tuning seeds predict others.** 71% became 59%, through new seeds and the later widening together.

## Paydays and late batches

Generated seeds 200 and 201 had 10 false incidents in 107 bank-days. The guess was that banks which
abstain during a surge remove the common mode. The slots' row counts showed three causes at the banks, so
a common mode from the surges was not built.

| Cause (false incidents) | Change |
|---|---|
| With dates only, a surge was measured against the median slot. An evening payday of up to 10 times that hour's rows stayed near it (6) | A moving average of the rows, held for up to 3 hours after a jump. It also bounds the exposure of the silence statistics, which the new test showed to fire next |
| The role and amount statistics ignored surges, and salaries are large, reversed payments (2) | Their error includes the surge's share of the rows |
| After a change to summer time, the nightly batch began an hour late. The ordinary rows were under 8% of the expected ones, which counted as a pause (2) | An empty slot must also have at most 20% of the lowest expected count within 90 minutes |

A first level that could rise by 30% per half hour left 3 of the payday's 8 incidents: it caught up with
the surge within an hour. The held level left none, and both seeds still caught 23 of their 35 faults.
Four payment-rail datasets (51 faults) gave the same summary before and after, and the real traffic
the same 6 false incidents. The independent generator went from 35 faults caught and 21 false incidents
to 34 and 20, together with the earlier widening of the pair tests. docs/detection.md has unused seeds:
generated 202-208, and payment rails 208-213 with one dataset of 214.

## Open

- `dormant_pairs` causes 2 of the 3 false incidents on the payment rails, at mean deviations of 1.2 and 1.3.
- A bank with dates only that exports at uneven intervals takes its larger parts for surges.
- No single workload has 2,000 bank-days with one version of the detector.
