# False alarms of a bank's own table

## Problem

On the seeds from 3000, the own tables raised 11 false alarms in 2,264 healthy bank-days, or 1.9 per 400. An earlier round had removed causes one
by one on 794 bank-days, and new seeds gave new causes. That sample was too small: at the target it has two alarms. So this work replayed only
own tables, without signatures, on batches of new seeds, and measured each batch before its causes were fixed.

| Batch | Healthy bank-days | False alarms | Per 400 |
|---|---|---|---|
| All generators from 3000, at f4a7bf97 | 2,264 | 11 | 1.9 |
| `clearing_network` 3100-3105 without faults, 3120-3121 with 3 days of history, `held_out` 3100-3105 | 3,020 | 5 | 0.66 |
| `clearing_network` 3130-3135 without faults | 2,304 | 5 | 0.87 |
| Public traffic with 10 days of history, beside the second batch | 252 | 0 | 0 |
| The same with 3 days | 399 | 9 | 9 |

Seven of the last nine are duplicated invoice lines of one retailer. They were seen with a threshold of 7 for `identical_rows`, which one slot
could reach. It is 8 now, and that run was not repeated. The third batch was no better than the second, so the causes still have a long tail.

## Changes

Most causes were of one type: a test took a few rows for the rate of a bank that has one row per slot.

| Alarms | Cause | Change |
|---|---|---|
| `time_gaps`, 2 | A batch filled the 40 seconds from which the rate was estimated | A gap lacks at most 3 times the daily cycle's rows. The highest healthy level fell from 1.5 to 0.6, on other seeds |
| `clock_offset`, 4 | A backlog kept pace with the clock for three deliveries that had no live row by chance | A series in a pause of the live one is no jump. Ten live rows must be absent, and a few live rows count beside a large backlog. One alarm remains: the backlog was the first series |
| `feed_age`, 5 | Two holidays in a row, or a holiday before any ordinary night was observed | A small bank's silence that begins at its closing time gets one more day. So its dead feed is an incident after two days, not one. Its trust still falls at once |
| `new_pairs`, 2 | The history's last 90 minutes opened an incident alone, before any round could show a common event | Statistics with a common mode need live rows |
| `internal_pairs`, 1 | A payday moved it at too few banks for its own median | It has at least the discount of `new_pairs` |
| `missing_backlog`, 1 | A slot with three late rows was empty for this test, but not for the wait for late rows | Both use the same limit |
| `thinning`, 2 | A fall at a local midnight, which is no night in UTC | It needs half of the mean volume, not a quarter |
| `silent_banks`, 1 | A deviation of 4 for half an hour | A drift of 4.25. Faults have 5.4 or more |

Not fixed: an export that really stalls for over a day, once in these batches; `missing_backlog` after a pause with too high a forecast, once; `thinning` at the end of a payday or of a backlog, which
counts cancel; and an outage whose credits keep the payer's time, which is a known issue.

Failed:
- A backlog that continues its own earlier rows is no jump. That hid a shift that begins while the client is stopped, and missed the next seed's alarm.
- Eight deliveries for every bank with under 3,000 rows a day. That delayed shifts at hourly exports, so rows count and not deliveries.
- A lower share of the backlog after a long pause. The alarm remained, because the forecast was too high. Reverted.
- A wait of two days for every small bank would remove the long stalls too. It was not tried: a dead feed must be an incident within a day.

## Recall: little is left in the own table

| Change | Result |
|---|---|
| One missing id of a counter without gaps is a Poisson event; `repeated_ids` 4 and 0.25, `identical_rows` 8 and 0.5 | With all changes above, on 77 faults of `clearing_network` and `held_out`: the same 48 caught, 37 in time for 36, and 55.0% of the rounds for 50.1%. The thresholds alone gained 0.2 points on 261 faults |
| An alarm needs as many healthy slots as it took faulty ones | 0.6 points of rounds, but 27% of the flags outlast their fault by an hour, for 18%. Not adopted |
| The likelihood ratio of a weaker fault: `max(z - d, f * (z - f * d))` with `f` of 0.6 or 0.4, for nine statistics and three sizes of banks | Three more catches by `new_pairs`, whose healthy banks then alarm too, and one by `time_gaps`. Not adopted |

Not built, because each would gain under half a point and matching sees the same rows: a lost period at a bank with dates only, and copies of rows
that are older than 25 hours. Full windows, the accounts table and the updates keep their own alarm rules.

## Bugs

| Bug | Cause | Fix |
|---|---|---|
| A standby's first signature closed an incident | Under the same snapshot id, it replaced the window with another volume origin and no previous export. At a stream, it described the window before that was due | The origin is rebased, and the comparisons are kept. A client continues the other one's period |
| A correcting export stayed flagged | Only the window tests' own alarm exempted the restored rows from `late_rows`. The acceptance in the first report did not matter | Any incident of the rows does |
| The replicas would refuse the updates of a bank with full pages in its history | `time_gaps` had a negative rate. It showed only when the benchmark's records were decoded | Rates are at least 0 |
| A corrected drop kept a lower trust | Its rate was the largest of several rounded estimates, 0.35 for 0.25 | A gain of the rows of 0.62 times the rate is complete |

## Unused seeds

One run of c8ad699f on seeds from 5000; docs/detection.md has the table. Fixes of a corrected drop, of a shift back to the opening time, and of the counts'
backlogs and clocks came later. The run with everything declared was stopped for lack of memory and CPU, so it has no result.

| | Caught | In time | Faulty rounds flagged | False alarms per 400 bank-days |
|---|---|---|---|---|
| Target | 90% | 70% | 80% | 1 |
| a07f36ba, seeds from 3000 | 83.6% | 68.2% | 68.9% | 6.1 |
| c8ad699f, seeds from 5000 | 85.8% | 63.3% | 76.1% | 1.5 |
| Their own tables alone | 65.7%; 64.9% | 49.0%; 44.0% | 54.6%; 55.7% | 1.8; 1.0 |

The seeds differ, and the earlier commit was not run on the new ones. With 300 faults, a share has a standard error of 2 to 3 points, so the
change in catches shows nothing. The false alarms are not diagnosed:

| Consortium | Bank | Step | Statistics |
|---|---|---|---|
| `clearing_network-5004` | bank_012 (3 rows per step) | 689 | `feed_age` |
| `clearing_network-5005` | bank_007 (7 rows per step) | 875 | `unmatched_rows` |
| `clearing_network-5006` | bank_009 (5 rows per step) | 1122 | `unmatched_rows` |
| `clearing_network-5006` | bank_012 (4 rows per step) | 1452 | `unmatched_rows` |
| `generated-5000` | bank-022 (69 rows per step) | 268 | `misrouted_rows` |
| `generated-5000` | bank-023 (83 rows per step) | 235 | `unmatched_rows` |
| `held_out-5001` | bank-019 (13 rows per step) | 64 | `missing_daily_rows` |
| `mixed_rails-5002` | bank_031 (769 rows per step) | 264 | `repeated_legs` |
| `wide_network-5001` | bank_140 (119 rows per step) | 29 | `new_pairs` |
