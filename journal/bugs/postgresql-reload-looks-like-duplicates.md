# Rows that a transaction deletes and inserts again look like duplicates under a cursor

Found by a model that tested the clients and connectors, on real processes. Open; no fix was attempted.

**Symptom.** One transaction replaced some hours of a PostgreSQL table of transfers. The healthy bank was flagged for duplicates, with a trust of 0.01. Without `cursor`, or with `UPDATE`, it was not.

**Cause.** Rows above the cursor are added at once, but older ranges are compared only by the refresh. Until then the spool has both copies.

**A fix** could count each range's rows in the table before it adds new ones, and compare the ranges that differ. That scans the cursor's index at each update.
It must also spare the oldest ranges of a rolling window, or each update would rewrite a part.

**Test.** `test_row_that_a_transaction_deletes_and_inserts_is_spooled_once` in `tests/tables/sources/test_postgresql.py`, an expected failure.
