# False alarms of counts: late rows, pauses and postings

## Problem
Counts caused 14 of the 34 false alarms on the seeds from 3000, and most of the low trust. The tolerance for late credits (e4d38617) had not been measured.

It had removed most of them there: 2 were left in 1,400 healthy bank-days. But that figure hides the rate that matters. Nine in ten bank-days of
`clearing_network` are at banks with a few rows per slot, where counts can say nothing, and its large banks nearly all have a fault at some time, so their
alarms are not counted. The same seeds had 6 more alarms between the faults of large banks.

## Method
A replay of the counts alone, on recorded timelines, with the 12 largest banks of fault-free `clearing_network` seeds from 3100, and `held_out` and `mixed_rails`.
A quarter of the banks get a random drop a day, of 5% to 50% for 30 minutes to 8 hours. No own-table statistic runs, so nothing flags a faulty reference, and
no feed status holds a watermark back. That is harder than the product. A seed takes a minute. Each score's inputs were kept, so that a change of the
last stage took seconds. Alarms are too rare to tune on, so I counted the healthy peaks above 3.5 and 4, where an alarm needs 5.

There, f4a7bf97 had **16 false alarms in 816 bank-days** of 15 seeds.

## Causes

| Cause | Change |
|---|---|
| A bank stamps batch credits with the payer's time. Its old slots agree exactly, and give the baseline. Its recent ones lack half of the credits. So one direction always confirmed `missing_rows`, and its counterparties saw lasting extra debits | The bank and its counterparties compare only the rows that arrived promptly, and learn from those alone |
| The same in the first hours, when no row has been late yet | If its references post batches and it does not, it expects late credits and tolerates their deficit. The observed share is stored |
| A posting has no rows from payers that debit on submission. The robust mean settled on those pairs, found agreement, and removed the posting's mark | The plain total must agree too |
| More batch debits and fewer batch credits look like extra rows in both directions | `extra_rows` tolerates 0.3 of the pairs' mismatch |
| A bank's mix of rails, or a recurring fault in its history, moves whole hours | The hours' variance beyond chance is a lasting error. It is 0 at most banks, and 4% to 12% at those that alarmed |
| After a pause, one part has live rows and the start of the backlog, so no gap lies between parts | A pause is found in the debits of the slots |
| A backlog first fills earlier days, or night hours, and grew the last day by under 0.2% in some round | The growth of all days counts, as a mean over an hour |
| A daily deficit that was withheld as a backlog still corrected the slots' baseline, by 70% | Only a flagged bank's does |
| A bank that was down for a day lacked only credits | A lost direction needs rows in the other one |

Two more changes have no false alarm behind them. `extra_rows` kept an incident of copies open for 40 to 70 slots after the own table had seen its end, so the incident's
rate now explains that excess. And the slots of a closed incident leave the windows.

## Steps, on tuning seeds

| `clearing_network` 3100 to 3109: 80 drops, 558 bank-days | Caught | In time | False alarms | Trust below 0.5 |
|---|---|---|---|---|
| f4a7bf97 | 38 | 13 | 11 | 0.71% |
| A tolerance for late credits in every test, and the posting's mark | 28 | 9 | 4 | 0.10% |

So a tolerance alone lost every drop at a quarter of the banks. Comparing prompt rows recovered them:

| 15 seeds: 140 drops, 816 bank-days | Caught | In time | False alarms | Flags that last an hour longer |
|---|---|---|---|---|
| f4a7bf97 | 66 | 27 | 16 | 28% |
| Prompt rows, the lasting error and the tolerance of `extra_rows` | 64 | 26 | 5 | 18% |

Four of those five were backlogs. The next 16 seeds had three new pauses and the day of downtime.

Single changes of the last stage, on recorded scores:

| Change | Healthy peaks | Drops |
|---|---|---|
| The tolerance of `extra_rows` | Above 3.5: 2 against 29. Half of it left a peak above 5 | The same |
| The lasting error | `extra_rows` above 4.5: none against 2 | 2 of 44 no longer in time |
| A fall in volume adds up to 1.2, not 0.7. Adopted | `missing_rows` above 4: 15 against 8; above 4.5, 2 against 2 | 176 caught against 173, and 84 in time against 74 |
| The same with a weight of 0.4 and up to 1.5 | Above 4: 32 against 8 | 53 in time against 42 |
| A lasting error of a tenth of the mismatch | `extra_rows` above 4: 4 against 8 | 1 of 28 lost, and 2 of 9 late |
| No support from a direction whose effect differs significantly | Above 3.5: 19 against 22; no change above 4 | The same. Not adopted |
| Half of the tolerance for one direction | 2 more peaks above 4.5 | No more catches |

Wrong guesses:
- A backlog's growth compared with the deficit made those alarms more frequent: the first rounds of a drain add little.
- Finding pauses in the compared slots missed one whose end the references had not yet reported.
- Taking the share of batches from all references underestimated it where the largest one has the payer's time too.
- Late rows of a clock that goes back, and a bank whose batch rows have only dates, looked like credits with the payer's time.

## A delay at the clearing house
No generator has one, so I added it to the tests' network: for 100 minutes, a share of all payments waits, and is released over the next hour. Every bank then lacks credits, and later debits.
Marks did not help, because a reference whose own references are all marked has no evidence, and removes its mark. But each bank also has an excess in the other direction, which a loss does not cause.
A one-sided deficit must now exceed 1.5 times that excess, within a margin of 2. Of 160 banks in 20 networks, with shares of 5% to 80%, 76 were flagged before and 4 are now. Those are an expected failure.
It changed no catch of 72 injected drops.

Three more causes came from other tuning seeds, with one alarm each:

| Cause | Change |
|---|---|
| A posting of credits and direct debits with an effect of 0.54, just below the limit | A spike in volume needs half of that effect |
| A history that begins with last week's credits, and ends with a weekend's debits, has an excess in all pairs | The median day must have half of it |
| Unmarked postings scatter the pairs of a bank with 8 times the rows | The error of `misrouted_rows` follows the daily dispersion without a cap |

The daily difference that a baseline may contain is now weighted by each day's precision. On `clearing_network` its 2% and 98% quantiles were -0.14 and 0.11 at healthy banks, from Mondays, and are -0.05 and 0.06.

## A regression: the start looked like a backlog
With the hourly mean of the growth, the demo no longer flagged its 10% drop from round 1: that bank sent no daily evidence in 40 rounds. A client's first round
knows no members, so its counts are empty, and the next one counted all 14 days as growth. That had withheld a deficit for one round, and in the mean takes about 100 to decay.
The growth now covers only the counterparties that the previous counts had.

## Results
The same replay of the counts alone, one run each.

| Seeds | Code | Drops: caught; in time | False alarms | Healthy bank-days |
|---|---|---|---|---|
| `clearing_network` 3400 to 3410, unused | 690d5c58 | 52; 25 of 105 | **0** | 570 |
| `clearing_network` 3300 to 3315, before their one alarm was fixed | 15fc616e | 51; 15 of 97 | 1, daily | 871 |
| `clearing_network` 3320 to 3322 with 8 times the rows, before their one alarm was fixed | The one before the last change | 23; 14 of 46 | 1, `misrouted_rows` | 144 |
| `held_out` 3320 and 3321, 0.3M to 1.5M accounts | The same | 5; 1 of 12 | 0 | 36 |
| `instant_rail` 3320 with 4 times the rows | The same | 8; 8 of 8 | 0 | 32 |
| `mixed_rails` 3320 with 3 times the rows | The same | 5; 3 of 7 | **1, not fixed** | 33 |

The target of 0.2 per 400 bank-days is one alarm in 2,000, which these runs are too short to confirm. Each new batch of seeds or scale brought about one new cause, so the whole
table is the better estimate: 3 in 1,690, or 0.7 per 400, against 8 on the first tuning seeds. f4a7bf97 was not run on these seeds. On the unused ones, one healthy peak reached 4.9.

With the own tables and the generators' faults, on tuning seeds from 3000 and without matching:

| f4a7bf97; the code before the last change | Faults | Caught | In time | Flags that last an hour longer |
|---|---|---|---|---|
| `mixed_rails` (3 seeds) | 46 | 30; 30 | 23; 23 | 12%; 4% |
| `held_out` (4) | 21 | 9; 9 | 7; 7 | 50%; 50% |
| `wide_network` (1) | 19 | 16; 16 | 14; 13 | 12%; 0% |
| `generated` (1) | 17 | 16; 16 | 13; 13 | 17%; 8% |

The later flag is a lost direction at a bank with 40 rows per slot, after 6 slots in place of none. So recall is unchanged, and nothing was gained on faults of the history.

## Identical observations
The former expected failure had one bank whose credits begin to be late after its start, in a network without any batch. Until the late rows arrive, those are
the counts of `test_fault_opens_one_incident_at_its_bank_until_it_is_fixed` with lost credits, which must be flagged. The test now has a network with batches.

## Full windows
`benchmarks.reconciliation` flagged 42 of 213 faults without counts, where 0.2 had 176. The detector had not regressed. The benchmark computed each signature without the
previous export and the origin of the volume, which a client passes, so no test against a bank's history could run.
With them it flags 201 without counts and 208 with them, and 7 of 3,387 healthy snapshots either way, where 0.2 reported none. Those seven were not traced.

`benchmarks.detection` on seed 9800, with 100 banks per consortium, gave the same recall and the same false flags as release 0.3 on `held_out`, `generated` and `public` with two rounds
per snapshot. With one round, one fault of `held_out` was lost: 40.6% against 41.2% in the first snapshot.

## Open
- At the end of a payday in `mixed_rails` with 3 times the rows, most references had posted for over half an hour. Their slots were no longer marked, probably because the burst had become the median of their last hour.
  One bank alarmed, and three others reached 4.1 to 4.3. A larger lasting error did not remove the alarm. A [later change](bugs/long-posting-flags-healthy-bank.md) addresses that cause.
- Banks with dates only have no slots. Their deliveries have arrival times, which could serve as slots after some hours of observation. Not built.
- The misses that began in the history were below the daily limits: a lost channel of 18% to 30% and truncated pages of 24%, against 20% for a deficit that all pairs share and 30% otherwise.
  Healthy banks share deficits of 13%, so I left the limits.
- In the first round after a start, one small part says little about the export's lag. A healthy bank reached 4.4 there.
