# A late posting with rows that were slightly ahead advanced the feed

Found by [a run on unused seeds](../who-books-first.md#result): bank_001 of seed 206, and bank_003 of seed 214.

**Cause.** The posting had the originators' times, from a day ago to an hour ahead. The later ones advanced the feed, and the slots between were scored without their live rows.

**Fix.** If most rows of a delivery are late and five are punctual, it advances the feed only as far as the arrival clock has advanced. That removed the alarm of seed 214, and the first of seed 206.

**Cost.** Beside such postings, a feed that runs ahead of the arrival clock is followed up to about two slots later.

**Test.** `test_late_posting_with_rows_that_are_slightly_ahead_does_not_advance_the_feed` in `tests/signature/stream/test_future_rows.py`.
