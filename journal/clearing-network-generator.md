# A generator of a whole clearing network, written without knowledge of the detector

## Problem
The target is a network in which a few banks send most payments, while most banks have a few
hundred rows a day and do not export around the clock. A detector that was tuned on a generator
says little about that generator's blind spots, and one false alarm per 400 bank-days cannot be
measured on a few dozen bank-days.

## Decision
`benchmarks/clearing_network` was written from the description of the target, the dataset format
and the scoring script alone, before its author had read the detector or another generator. Its
parameters are frozen: they must not be tuned to a result. The matcher (`fedspectra.matching`) was
written afterwards by the same author, so this generator is not unseen data for the matcher.

`generate_network(seed)` returns the rows and the truth in memory, because a seed has 110,000
files, most of them empty. `python -m benchmarks.clearing_network --output-directory D` writes them.

| Seed | Rows | Largest bank, rows a day | Median bank | Healthy bank-days | Incidents | Of 100 rows or more | Seconds |
|---|---|---|---|---|---|---|---|
| 0 | 5.0 M | 145,135 | 368 | 276 | 34 | 9 | 6.1 |
| 1 | 5.3 M | 139,965 | 386 | 276 | 27 | 13 | 7.3 |
| 2 | 6.0 M | 138,055 | 490 | 234 | 38 | 11 | 7.9 |

Two thirds of the incidents change fewer than 100 rows, because they are at small banks. The
scoring script does not count those. `--scale` multiplies every bank's volume.

## Parameters from public sources
Each source was read as an excerpt of a stored copy of the page.

| Parameter | Source |
|---|---|
| Three same-day batch cycles: deadlines at 10:30, 14:45 and 16:45, distribution at 12:00, 16:00 and 17:30, settlement at 13:00, 17:00 and 18:00 | Federal Reserve, frbservices.org/news/communications/021920-ach-same-day-ach-processing-schedule.html |
| A bank's own cut-off is up to two hours before the deadline; no batches on weekends and holidays | Fortis Bank, fortis-bank-docs.pages.dev/api/ach-payments/processing-schedule |
| Wires close to customers at 18:45 | regreport.info/2019/12/30/green-light-given-to-longer-hours-for-extended-ach-processing-settlement |
| An instant payment is usually posted at once, sometimes after two hours, at the latest on the next business day | fasterpayments.org.uk/about-us/benefits-faster-payments; help.moneff.com/en/articles/6000014-how-long-do-faster-payments-take |
| A daily pause of 20 minutes for the end of day | RBS, help.bankline.rbs.com/help/payments/standard/payment_processing |
| Reports every few minutes, every few hours, or around midnight, not always with a common id; a debit can be reported and then rejected | Mambu, mambu.com/en/insights/articles/bank-statements-fintech |
| Daily files on banking days only, with the weekend's rows in Monday's | Danske Bank, danskeci.com, "File deliveries at year-end/year-start 2022/2023" |
| 0.022 outages per bank-day, of 5.1 hours on average: 158 incidents and 803 hours at nine banks in 26 months | The UK Treasury Committee's figures, second-hand from press summaries (briefly.co, blog.eduhustler.in) |

The sources mix American, British and Nordic systems, and those on reports describe files for
customers. No public source on banks' internal exports was found.

## Estimates
Everything else is an estimate: the overnight cycle's hours, the share of each rail and export
schedule, time zones, daily and weekly profiles, payroll files, the rates of returns (1% of batch
payments), rejections (up to 0.5%, recorded by the payer's bank only) and holds, weekly maintenance,
export stalls (0.05 per bank-day), drain times, and all faults. A fault has one of nine mechanisms,
a rate of 1% to 50% and a duration of 2 hours to 2 days, and a quarter are intermittent. Each seed
has one vendor's defect, at 10% to 30% of the banks.

## Direct debits and late banks
`direct_debit_share` and `late_bank_share` were added for [matching's false alarms](who-books-first.md), before any change to the matcher. At their default of 0,
every seed has its former rows. They follow the model's recollection of the ACH and SEPA Core rules, and no source was read for them: the payee's bank originates,
the entry is due on the next banking day, and the collector is credited at initiation, submission or settlement. All shares are estimates.

## Not modelled
Daylight saving time, currencies, new accounts, corrections of exported rows, and faults in the
history. Mules are a simple pattern, so the data does not measure the fraud model's quality.
