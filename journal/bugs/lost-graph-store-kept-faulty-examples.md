# A bank with a standby kept faulty examples after a lost graph store

Found by a model testing the fix of [restore-deleted-healthy-examples](restore-deleted-healthy-examples.md), which caused it. No release has this case.

**Symptom.** The first snapshot of a `features` incident had captured a cohort, and the graph store was then lost. The incident's close kept
all 2,000 of those examples. A bank without a standby kept none.

**Cause.** `_record_faulty_snapshots` recognized the examples' snapshot by the entry's `snapshot_id`. A bank with a standby reports a shared id there.

**Fix.** It also compares the entry's `graph_version`, which stays the reporting client's own. The same case now keeps 0 of 2,000.

**Test.** `test_close_deletes_the_last_snapshot_of_a_lost_graph_store[graph_version]` in `tests/client/state/test_restored_snapshot_numbers.py`.
