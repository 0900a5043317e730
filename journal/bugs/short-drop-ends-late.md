# Counts end a short, strong drop late, with too low a rate

A model that worked on late files saw it in a replay. It is open.

**Symptom.** A bank loses 25% of its rows for 15 minutes, up to slot 12. With an `allowed_lateness` of 50 minutes, the incident ends at slot 19 with the rate 0.049. Without one, it ends at slot 16 with the rate 0.286.

**Cause.** `score_windows` discards a window if its latest slots show less than half of its mean effect. A window of 37 slots dilutes the drop so much that the healthy slots no longer contradict it.
It scores as a present fault, with the deviation 3.1 and the rate 0.008. That resets the accumulator's recovery. Its small standard error also gives that rate most of the weight.

**Attempt.** With `np.logical_or.accumulate` around `has_ended`, a discarded window also discards all longer ones.

| `allowed_lateness` | End and rate | With the attempt |
|---|---|---|
| 50 minutes | Slot 19, 0.049 | Slot 13, 0.198 |
| None | Slot 16, 0.286 | Slot 12, 0.286 |

It is not applied, because it closes the incident of a weak, lasting fault that had a few stronger slots. Each row compares the same inputs:

| Input | Measure | Without | With the attempt |
|---|---|---|---|
| `clearing_network:501-512:bank_count=16:stream_days=1`, 25 faults | Caught; faulty rounds flagged | 18; 55.8% | 18; 55.8% |
| `instant_rail:501-502`, 25 faults | Caught; faulty rounds flagged | 22; 71.2% | 22; 71.1% |
| Both, 176 healthy bank-days | False alarms | 0 | 0 |
| 232 lasting faults of 0.8% to 20%, with at most one stronger slot | Caught | 163 | 163, one of them 3 slots later |
| 120 lasting drops of 1.5% to 6%, with three slots that lose another 20% | Caught | 120 | 120 |
| | Closed while the drop lasted | 1 | 20 |
| | Of those, not reopened by the end | 1 | 2 |

The first three rows are from `benchmarks.stream_detection --sources`. The others are 48 steps of `Network` in `tests/support/reconciliation.py`, with 6 or 8 banks and no false alarm.
The lost fault is `Network((1,) * 6, row_count=30, seed=606)` with `scale_rows(1, 0.97, 6)` and `scale_rows(1, 0.8, 10, 13)`. It is flagged in 36 rounds, and with the attempt in 7.
`tests/reconciliation` passes with the attempt, so it does not show that loss.

**Test.** `test_short_strong_drop_has_its_end_and_rate` in `tests/reconciliation/test_late_files.py`, an expected failure.
