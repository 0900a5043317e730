# A deletion and a separate append reverted label corrections

A model that fixed [Iceberg's overwrites](iceberg-overwrite-reverted-labels.md) found it in the code, and one that reviewed the fix reproduced it on real processes. It is fixed in part.

**Symptom.** All rows of a labels table were deleted, and appended again by the next commit. 20 of 20 cleared accounts were fraud again, without a conflict, in Iceberg and in Delta.

**Cause.** The file counted as the latest append, so its last row applied, which was the oldest.

**Fix.** The first append after a commit that has emptied the table is a rewrite. Iceberg's snapshot has the number of rows. In Delta, the table is empty if the commit has removed every file that the log shows.

**Some rows.** In the log, their reload looks like a routine expiry before a correction, which must not become a conflict. But the row order knows which rows the table has lost. A new append is a rewrite
if most of its rows were deleted within an hour, one of those is still its id's current row, and an id's last row is one that was not selected then. A reload in the original order is therefore no conflict, also with a new correction at its end.
A vanished entry keeps whether it was selected, and the number of its copies. The mark outlasts a new read of the table.

**Measured.** 240 random Delta histories of 8 appends, upserts by deletion, and reloads, for 3 ids. Before, 23 ended with a wrong label and no report, and 8 with a reported one.
Now 0 and 12 do, and no history fails that passed before. In 54, both versions report a conflict beside the right labels.

**Failed at first.** Without the condition of a current row, a true correction to a value that had just been deleted was a conflict, in 2 of the first 80 histories that had passed before.

**Open.** A reload over an hour after the client saw the deletion, of only outdated rows, or among as many new rows, is the same input as a new label after an expiry. So is one that only a first start sees.
If the client reads the deletion alone, and another part still has an equal row, it does not notice the loss.

**Cost.** The paths that Delta's commits remove stay in memory. A reload with disagreeing rows of an id gives a conflict, as an overwrite does.
So does a true label whose equal, outdated row was deleted within the hour, if it is appended together with a reload.

**Test.** `tests/tables/sources/test_reloaded_tables.py`, with an expected failure for a slow reload.
