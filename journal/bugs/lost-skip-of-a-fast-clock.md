# A skip can fall below a lost skip whose clock was ahead

Found by a model that compared the guarantees with those of 0.4. That release has the same code, and excludes a floor from a fast clock only for restores.

**Symptom.** A replica whose clock is ahead skips to the floor. If every disk with that skip is then lost or rolled back before the other clocks have caught up, the next skip is lower.
A bank that has seen the first one proves the loss, which stops the commits until a restore.

**Cause.** A kit records the floor of a restore, but not that of a skip.

**Fix.** A replica records the latest skip of the audit log in its kit before it saves a checkpoint. A header is signed only after a majority's checkpoints, so a majority has the record of each skip that
a bank has seen. The replica that missed the first skip may make the second, so each status has its kit's highest floor, and a skip needs those of a majority.

**Rejected.** Writing the record before the skip: a record that is milliseconds old adds, with any skew, the margin of a day to that same skip. The lineage's `skipped_ranges` in place of the audit log: a rollback that
waits for the skip clears them before the next checkpoint.

**Cost.** One empty file per skip. A silent replica delays a skip by 1.5 s. A read-only kit records nothing, and logs that.

**Rerun** on three real replicas, whose clocks were an hour ahead for the first skip: the second was 3,592,178 below it before, and is 86,400,000 above.

**Test.** `tests/coordinator/test_lost_versions.py::test_skip_exceeds_a_lost_skip_whose_clock_was_ahead`
