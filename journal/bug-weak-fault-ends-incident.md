# An incident ends when its fault becomes too weak to show (open)

The remainder of K8, measured by a model on 4-day streams.

- **How it shows.** A random drop of 65% shrinks to 7%, at a bank without counter ids. Its incident closes after 6 slots.
- **Cause.** No statistic shows the rest. Over the next 55 slots, `thinning` had a mean deviation of -0.54, and -0.51 with all rows; `volume` had
  -1.40 and -1.55. The others differed by 0.05 at most. The rows are those of a healthy day with 7% less business.
- **Attempt.** Requiring recovery against a weaker fault (`MAX_FAULT_DEVIATION`), on one seed. It delays both alike, and was not kept:

| Value | Of the next 60 rounds, flagged with the 7% drop | With all rows |
|---|---|---|
| 4 (unchanged) | 5 | 5 |
| 1.5 | 10 | 10 |
| 0.5 | 60 | 60 |

- **Not tried.** A bank with counter ids, where a weak drop does show in some hours. Reconciliation tests such drops independently.
- **Test.** `test_drop_that_becomes_weak_stays_an_incident`, a strict xfail.
