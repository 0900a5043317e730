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

It is not applied. It also discards the evidence of a weak, lasting fault that contains one stronger slot, and its recall and early ends were not measured on the benchmarks.

**Test.** `test_short_strong_drop_has_its_end_and_rate` in `tests/reconciliation/test_late_files.py`, an expected failure.
