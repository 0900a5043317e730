# A backfill was hidden as phantoms

Fixed in part. Found by a model that reviewed the fixes, on real processes.

**Symptom.** With sequential ids, a bank lost an hour of wires, 90% of them to new payees. It backfilled 538 rows, sorted by sender. The repair hid
441 of them if the drop had closed, which was a regression of fd78b15c, and 444 if it was open, which is older.

**Cause.** The backfill's ids are out of order, and few of its pairs recur. Both also hold for phantoms. Since fd78b15c, a closed incident has all
rows with its timestamps.

**Fix.** Rows outside an incident's range are phantoms only if the incident is one of phantoms, or has a dense block.

**Cost.** After a compaction, the phantoms of an incident of another kind are visible again, as before fd78b15c.

The older case is [open](backfill-during-an-incident-is-hidden.md).

**Test.** `test_backfill_of_one_off_payments_is_not_hidden` in `tests/repair/test_stream.py`.
