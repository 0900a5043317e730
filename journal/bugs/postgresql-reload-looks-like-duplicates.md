# Rows that a transaction deletes and inserts again looked like duplicates under a cursor

Found by a model that tested the clients and connectors, on real processes.

**Symptom.** One transaction replaced some hours of a PostgreSQL table of transfers. The healthy bank was flagged for duplicates, with a trust of 0.01. Without `cursor`, or with `UPDATE`, it was not.

**Cause.** Rows above the cursor are added at once, but older ranges were compared only by the refresh. Until then the spool had both copies.

**Fix.** An update finds the earlier parts that have a timestamp of an added row, first by their Parquet statistics. It counts their ranges in
the table, and compares those that differ.

**Rejected, without a trial.** Counting every range scans the cursor's whole index at each update, and a rolling window would rewrite its oldest
part each time. Sparing the oldest range misses the first case, where that range has the whole history.

**Cost.** An update that adds rows reads each part's footer: 1.3 s for 8,640 reads of one cached part (a month has as many), in one run. With dates in place of times, it counts the day's ranges. If both new and
expiring rows have one placeholder timestamp, each update rewrites the oldest part.

**Still open.** A row that returns with another timestamp, or has none, has both versions until the refresh.
`test_row_that_a_transaction_deletes_and_inserts_is_spooled_once` is the expected failure.

**Tests.** `test_reloaded_rows_are_spooled_once` and `test_expired_rows_do_not_rewrite_a_part_at_each_update` in `tests/tables/sources/test_postgresql.py`.
