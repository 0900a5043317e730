# Live scores stopped if a repair took the memory of the next version's messages

Found by reading `AscendingPass` in a review. It was never released.

**Symptom.** From 524,288 nodes, and under a memory limit, every step of the pass raised `IndexError` until another version arrived. Parts kept the earlier version.
It was shown on `ScorePublisher` with a replaced limit, and not in a control group.

**Cause.** `can_prepare` tests the memory with the graph that the scorer has. A repair usually arrives together with its epoch, so the next table was created beside an overlay that
the test had not counted. With under 66 spare bytes per node that table has no messages, which `AscendingPass` needs.

**Fix.** The scorer tests the memory again with the new table. If two no longer fit, the version applies without preparation, as it does for any bank with so little memory.

**Test.** `test_version_applies_if_a_repair_takes_the_memory_of_its_messages` in `tests/client/scoring/test_epoch_preparation.py`
