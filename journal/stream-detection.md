# Detection on a stream

## Problem

Release 0.1 judged each snapshot alone. With a part file every 5 minutes it caught 58% of the incidents
at about 270 false alarms per 400 bank-days, and took a lasting fault for normal after 8 rounds. A
sequential prototype reached 67% at 3.5, but 55 on other workloads. The aims were 1 false incident (5 on
unseen data), 75% caught (95% of those of 15% or more, 65% in time), and 60% of the faulty rounds flagged.
docs/detection.md has the result. The sections up to "The second revision" describe the first version.

## Decisions

| Decision | Alternative, and why not |
|---|---|
| Slots end with a delivery | A fixed grid leaves each part's last rows unscored for a round |
| Hash tables over a sample of pairs | Reading each new row's neighbors from the graph costs a hub's degree, and cannot score 28 days of history |
| The lookback is a number of earlier rows | Leaving one fold out, as the prototype does, lets old rows see the future, so new rows look more novel |
| Each bank's backtest scales its own deviations | Pooling the banks' tails at the coordinators was not built |
| A common event discounts deviations | Subtracting the median leaves most of a large bank's deviation |
| Cursors and incidents are in the bank's entry | An endpoint of their own costs a request per bank and round |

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

## The second revision

The first version caught 58% (72% of the large faults, 47% in time, 36% of the faulty rounds) at 2.2
false incidents. Each miss was listed with its statistics' mean deviations. The tuning set was
payment-rail seeds 0-2 with about half of the banks faulty (444 faults), 100-107 as generated,
independent seeds 101-103, generated seeds 1-2 and the real traffic. Sums per slot were cached, so a grid
of thresholds took seconds.

| Change | What it gained by itself |
|---|---|
| A stratum is left out only beyond twice the other's deviation. Before, a strong fault nearly always lost its better half | `new_pairs` alone: 32 to 41 of 97 phantoms, 15 to 21 in time |
| `new_pairs`: minimum error 3% for 6%, drift 0.75 for 1 (0.85 in the end) | 26 to 32 of 97 |
| `near_copies`: drift 0.5, threshold 12 | 98 to 104 of 121 duplicates, at the same healthy peaks |
| Silence is a binomial test at many horizons, in place of a sum of beliefs. Senders and receivers are tested apart, which replaces `silent_counterparties` | Finds the tests' lost hash shard, with its onset. Real traffic: 7 false incidents in 483 days, from 4 |
| Its benign share grows with the bank's overdispersion; surges count when rates are fitted; drift 3.75 for 3 | Real traffic: 7 to 0 |
| All runs end when overdue slices return at their usual rate | A swap closes 12 slots after its fix, not 19 |
| `thinning` | In the table below |
| Pairs are not learned during a phantom incident | A lasting fan-out: 75% to 96% of its rounds flagged |
| The unaffected slots of a delivery with copies end no alarm | One incident for long parts, not one per part |
| A pause at the hour of an earlier one is routine, with a later `stale` threshold | Independent generator: 0.74% to 0.42% of healthy rounds with low trust |

On payment-rail seeds 300-304, with only the faulty banks replayed, all statistics catch 158 of 234 faults,
123 in time. Without one statistic, these are lost:

| Statistic | Caught | In time |
|---|---|---|
| `new_pairs`; `dense_block`; `dormant_pairs` | 15; 8; 1 | 11; 8; 1 |
| `near_copies`; `identical_rows`; `repeated_ids` | 11; 3; 3 | 11; 4; 1 |
| `silent_accounts`; `silent_channels`; `silent_banks`; `silent_shards` | 9; 5; 2; 0 | 3; 7; 3; 0 |
| `time_gaps`; `missing_backlog`; `id_gaps`; the clocks | 7; 7; 2; 2 | 7; 0; 3; 0 |
| `thinning`; `one_way_flow`; `volume` | 1; 1; 1 | 0; 1; 0 |

`thinning` gains little here, where most banks are small. It stays because nothing else sees a bank
without counter ids lose half of its rows.

The reported figures are payment-rail seeds 300-308, and 310-312 with 1,152 or 1,296 steps: 3 false
incidents in 2,195 bank-days. The long streams have no more benign events than the short ones, so they
are easier. Independent seeds 201-208 then gave 13 false incidents in 358 days, and 18 of 31 faults caught.
Three were `clock_offset`: two from parts of one or two late rows, and one from a late first delivery. Both causes
were fixed, and seeds 209-216 measured afterwards. The payment rails, the real traffic and generated
seeds 302-303 were not run again.

### Failures and wrong guesses

- **A sudden uniform fall is rare in business.** The first `thinning` raised 17 false incidents in 843
  days: the end of a payday, of a batch on a holiday, of a batch after a clock change, and bursts of
  tweets. It now needs a level hour before it, a calendar without an edge nearby, and a threshold that
  grows with the bank's short-term variation. That left it about half of its catches.
- **`dormant_pairs` can be as sensitive as `new_pairs`.** At a minimum error of 2% it caught 36 of 97, not 20.
  But a sale ages every other account's activity, which raised it by up to 25% for hours. It now shows
  only gross faults, such as invented accounts, to which the conditional `new_pairs` is blind.
- **One blended pair statistic.** Three weights gave 47 to 52 of 127, against 49, with higher healthy peaks.
- **Better features.** An endpoint's own share of new pairs lowered the mean deviation by 6%. A lookback of
  70% of the window raised it by 5%, and caught 24 of 42 faults, not 26.
- **No common mode for pairs.** It caught 1 more of 97, and a payday then reached 3 times the threshold.
- **A gap after a repeated row count is a page limit.** Five false incidents on tweet counts, which
  repeat. The count must now be round too.
- **Thresholds pooled across banks** were again not built. Every false incident examined had a cause at its
  own bank, which a pooled tail would have answered by making all banks less sensitive.

## Open

- Most remaining misses leave no trace in one table: random drops without counter ids, and faults that
  span the history. The latter have about a third of the faulty rounds.
- An export pause of 2 to 5 hours cannot be told from a dead feed. Meeting 5 false incidents on the
  independent generator would take a `stale` threshold of over 3 hours.
- A growth of the accounts table by 3% closes an open incident of `new_pairs`.
- With fewer than three banks there is no common mode, and a payday can open an incident.
