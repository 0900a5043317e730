# A deletion and a separate append reverted label corrections

A model that fixed [Iceberg's overwrites](iceberg-overwrite-reverted-labels.md) found it in the code, and one that reviewed the fix reproduced it on real processes. It is fixed in part.

**Symptom.** All rows of a labels table were deleted, and appended again by the next commit. 20 of 20 cleared accounts were fraud again, without a conflict, in Iceberg and in Delta.

**Cause.** The file counted as the latest append, so its last row applied, which was the oldest.

**Fix.** The first append after a commit that has emptied the table is a rewrite. Iceberg's snapshot has the number of rows. In Delta, the table is empty if the commit has removed every file that the log shows.

**Open.** A reload of only some rows, or by several commits, still counts as appends. In the log, the first looks like a routine expiry before a correction, which must not become a conflict.

**Cost.** The paths that Delta's commits remove stay in memory. A reload with disagreeing rows of an id gives a conflict, as an overwrite does.

**Test.** `tests/tables/sources/test_reloaded_tables.py`, with an expected failure for the reload of some rows.
