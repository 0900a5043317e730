# Control totals from the source system

## Problem

A bank's own table misses weak drops and phantoms, and no counterparty sees a transfer between two of its own
accounts. Totals from the source system are exact. The difficulty is to tell a late row from a lost one.

## Design

It is a source of evidence of its own, not a stream measure. Measures see a sample, score each slot once, and need a
baseline. A total needs all rows, can arrive a day later, and loses its evidence when a row arrives. So the bank keeps
a histogram by part, compares all periods in each round, and reports a verdict. Nothing is stored.

The benchmark's totals come from each generator without its faults. They count every row by its timestamp, even one
that the bank books days later. That is harder than a real source for deficits, and easier for surpluses: totals are
never wrong or restated there, which only unit tests cover. They are published by the UTC clock, so they are late at a
bank whose local timestamps are ahead.

## What failed

The first version, on tuning seeds with periods of 15 minutes and without matching, caught 91.6% of 143 faults, with
45 false alarms of its own in 963 bank-days.

| Cause | Alarms | Change |
|---|---|---|
| Batch rows with a date only made over 40% of the history look late, so it was taken for shuffled | 5 | The mean over hours decides, not that over rows |
| Credits carry the originator's time, and clear after a weekend and a holiday that the history lacked | 38 | Looking up a quarter of the age did not suffice. A feed with 3% of its rows over an hour late now gets 5.5 days, and so gives up prompt detection of drops |
| 30% of a day's rows are really absent for over two days, and then backfilled | 2 | None. The benchmark counts them as false |

- Leaving an incident's hours out of the learned lateness raised the tolerance, closed the incident, and opened it
  again in every second round. Those hours now count as punctual.
- An episode ended while its last periods were still waiting, so the incident was too short.
- The largest late delivery times 72, as the size of a draining backlog, let six stragglers hide a drop of 20%. The rate
  over `allowed_lateness` replaced it.

## Declared schedules

With `--matching --control-totals 900 --declared 1500`, on the seeds of docs/control-totals.md, 102 of 104 faults were
caught, but with 96 false alarms in 489 bank-days, and 8% of the healthy rounds flagged. Such flags also catch faults
by chance, so that recall is no result. 93 of the alarms are `feed_age`. `--declared` states each bank's median interval
as its longest, without business hours, holidays or maintenance, which is a wrong declaration for most small banks.
The generators' true schedules are not passed on yet. docs/control-totals.md has the run without that option.

## What remains

The misses on the tuning seeds were wrong joins, which keep counts and amounts, and faults at banks with dates only,
whose totals show them on the next day. `fedspectra generate` writes no totals. The comparison was not timed at a large bank.
