# The upgrade keeps a label that an Iceberg overwrite has reverted

A model that fixed [Iceberg's overwrites](iceberg-overwrite-reverted-labels.md) found it in the code, and one that reviewed the fix reproduced it on real processes. It is open.

**Symptom.** Release 0.4 has ingested an `overwrite`, and 20 of 20 cleared accounts are fraud again. After the upgrade they still are, but the log and `/readyz` report a conflict for them.

**Cause.** An id in conflict keeps its stored value, and the merged file does not show which of its rows is the correction.

No fix was tried. It would have to read the table's snapshots from before the overwrite, which may have expired. Appending the correction again ends the conflict.

**Test.** `tests/tables/sources/test_reloaded_tables.py` is expected to fail, and checks that the conflict is reported.
