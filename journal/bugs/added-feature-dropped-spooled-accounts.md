# An added feature removed 40% of a database's accounts

Found by a model that tested the clients and connectors, on real processes. Release 0.4 does not have it.

**Symptom.** The proposed feature was "unknown" in 40% of the rows. The bank reported that it was ready, and then scored 1,200 of 2,000 accounts without a warning.

**Cause.** The check read the spool, which hides its malformed rows.

**Fix.** If the added features make the spool skip other rows than the stored ones do, the check compares the ids. The bank is unready while an account would be lost.

Refusing any malformed row was rejected: a topic's record cannot be corrected, so the bank would stay unready for ever. Now a later valid record of the account suffices.

**Cost.** One more read of the ids for each change of the table during a proposal, if rows are malformed.

**Test.** `tests/tables/sources/test_kafka_records.py`. In the original case the bank is now unready, and keeps 2,000 scores.
