# Rows that were appended and compacted between two listings counted as no delivery

Found by a model that tested the clients and connectors, on real processes. A regression of e2360fb8; release 0.4 is right.

**Symptom.** An export job ran `OPTIMIZE` after each append to a Delta table. Its rows were ingested, but the data's age never reset.

**Cause.** A compaction's file always took the previous delivery time, also if it had rows that no listing had shown.

**Fix.** If only compactions are new and the table's rows differ from the stored ones, those files are dated by their write.
An erasure [ignores that time](compaction-undid-an-erasure.md).

**Cost.** A deletion and a compaction between two listings count as a delivery too, as in 0.4. A row count cannot tell them from an append to a rolling window.

**Test.** `test_append_that_is_compacted_before_its_listing_is_a_delivery` in `tests/tables/sources/test_objects.py`.
