# The appends to an Iceberg table of format version 1 had no order

Found by a model that tested the clients and connectors, on real processes. Release 0.4 has it too.

**Symptom.** The labels 1 and 0 before the first start left an account without a label. A running client that saw 1, 0 and 1 kept 0. Both were reported as conflicts.

**Cause.** Version 1 has no sequence numbers, so every file had 0.

**Fix.** Such a file gets the time of its snapshot, made ascending along the ancestors. Files from after an upgrade to version 2 follow them. The row order [keeps a file's number](expired-iceberg-snapshot-lost-correction.md) if its snapshot expires.

**Not covered.** Files whose snapshots expired before the client saw them have no order among themselves. Those that 0.4 has read get theirs when the table is next read whole.

**Cost.** None for a table that was created with version 2.

**Test.** `test_appends_of_iceberg_version_1_keep_their_order` in `tests/tables/sources/test_reloaded_tables.py`.
