# `prepare` did not compile the kernels that update a repair

Found by the test suite, in one run.

**Symptom.** `test_prepared_banks_flag_rows_that_only_matching_can_see` failed, because the faulty bank had used `find_positions` and `update_entries`. Other runs of it passed. A client compiled them at its second repair.

**Cause.** They run only when a graph with an overlay follows another one, which the warm-up never did, and that test does only in some runs.

**Fix.** `graph/warm_up.py` replaces its overlay once. `prepare` now lists both kernels.

**Test.** That test, in `tests/matching/test_simulation.py`, now requires both among the prepared kernels in every run.
