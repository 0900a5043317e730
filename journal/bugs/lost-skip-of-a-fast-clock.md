# A skip can fall below a lost skip whose clock was ahead

Found by a model that compared the guarantees with those of 0.4. That release has the same code, and excludes a floor from a fast clock only for restores. **Open.**

**Symptom.** A replica whose clock is ahead skips to the floor. If every disk with that skip is then lost or rolled back before the other clocks have caught up, the next skip is lower.
A bank that has seen the first one proves the loss, which stops the commits until a restore.

**Cause.** A kit records the floor of a restore, but not that of a skip.

**Considered, not built.** Recording it in each kit is not enough, because the replica that missed the first skip may make the second. The skip would have to read a majority's
records and write its own to a majority first. A record that is milliseconds old would then, with any skew, add the margin of a day to the floor, and so cause the same problem.

**Test.** The expected failure `tests/coordinator/test_lost_versions.py::test_skip_exceeds_a_lost_skip_whose_clock_was_ahead`.
