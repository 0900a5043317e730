# The cleanup of a Delta log reverts labels

- **Found by** a model testing release 0.4.
- **Symptom.** 30 cleared accounts were fraud again, without a conflict.
- **Cause.** A file whose commit was gone counted as an append, also if a DELETE had written it.
- **Fix.** It counts as a rewrite, unless the row order has recorded it as an append, or the checkpoint has no tombstone although the file is younger than their retention. The record also outlasts Iceberg's snapshot expiry. Comparing the numbers of files and commits was rejected: a load of two files, a correction and a DELETE give three of each.
- **Cost.** A first start, and the first ingest after the upgrade, can report a conflict between old appends.
- **Test.** `tests/graph/order/test_row_order.py::test_cleanup_of_a_delta_log_does_not_make_a_rewrite_the_latest_append`
