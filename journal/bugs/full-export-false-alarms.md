# Full exports were flagged after a local holiday, and at acquirers

Found by a model that simulated 860 unseen banks with release 0.4. **Open. A fix for exports that overlap was reverted.**

**Symptom.** A holiday at a few banks opened a `drop` of `relative_volume` alone, which lasted while that day was in the window. Acquirers were flagged as `duplicate` from their first export.

**Cause.** The volume test's margin had only the variation among all banks and the bank's own past, which a first local holiday is not in.

**Attempt.** If `lost_rows` showed that the rows shared with the last export were intact, the margin included one of five working days, 0.2. A drop that was already flagged kept the old margin.

The consortia are those of `benchmarks.detection`, with 100 banks and two rounds per snapshot. In `held_out`, every seventh bank got a holiday of its own on the first working day after its second export. Cells are the percent of the healthy snapshots that are flagged,
and of the faults that are flagged in any snapshot. The original 860 banks were not available. These runs also chose among the options, so they are not unused seeds.

| Consortium | Before | 0.2 if the overlap is intact (the attempt) | 0.3 if it is | 0.15 always | Routine copies of 8%, not 3% |
|---|---|---|---|---|---|
| `held_out` sliding, seed 1 | 1.09, 77.5 | 0.49, 76.4 | 0.49, 75.3 | 0.80, 76.4 | 1.09, 76.4 |
| `held_out` sliding, seed 4 | 0.07, 80.7 | The same | The same | | 0.07, 79.6 |
| `held_out` disjoint, seed 2 | 0.26, 64.7 | The same | The same | | 0.27, 61.2 |
| `product` sliding, seed 1 | 0.21, 90.8 | The same | The same | | The same |
| `economy` sliding, seed 1 | 0.94, 92.9 | The same | | 0.94, 91.7 | 0.72, 90.5 |
| `economy` sliding, seed 3 | 2.02, 91.6 | The same | The same | | 1.46, 90.4 |
| `economy` disjoint, seed 2 | 0.03, 86.8 | The same | The same | | 0.02, 83.1 |

**Why it was reverted.** Another model found that `lost_rows` is also 0 if an export is truncated at either end, as by a row limit or a missing partition, because it covers only the shared time range. The benchmark has no such fault.
A real client's export without 5 of its 30 days was a `drop` of 17% before the attempt, and a `phantom` of 8% with it, at both ends. A fix must also compare the exports' time spans, which the detector's state lacks.

**Open.** A holiday has the signature of a drop. An acquirer's first export has that of 6% copies. A larger routine size for copies cost up to 3.6 points of recall and removed at most a quarter
of the false flags, so it was rejected. Most of those in `economy` are `double_pairs` after a payday, at banks without amounts. A count of rows per weekday, kept by the bank, could tell a holiday from a lasting drop, and was not built.

**Why no test of the bank's own export can fix it.** Take a bank with an ordinary day whose job loses that day's partition, or most of it, in the first export that has the day. Its files equal those of a bank with a local holiday:
the rows shared with the last export are intact, and the time span is the same. So comparing time spans, or counting rows per weekday, excuses the holiday only by missing that drop.
Likewise, a job that has retried 6% of its rows with new ids since before the first export gives the files of an acquirer. The operator's `accept-baseline` is the only input that separates those two.
The counterparties' daily counts could confirm a holiday. But a healthy daily score publishes no error, and its limit reaches 30% where records are messy, above the fall of 15% to be explained. That was not built.

**Test.** `tests/detection/test_windows.py`, with expected failures for the open cases.
