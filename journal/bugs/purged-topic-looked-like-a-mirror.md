# A topic whose read records were deleted looked like another log

Found by a model that tested [the fix for higher offsets](log-with-higher-offsets-repeated-records.md), which had caused it.

- **How it showed.** The broker had deleted the read records, and the next one was 5 ms older than the last. With a spool part of 0.4, the ingest stopped and advised deleting the spool.
- **Cause.** An older next record was taken for proof of another log.
- **Fix.** A log that starts right after the last read offset continues the spool. That missed [a mirror that starts there](adjacent-mirror-repeats-records.md) at first.
- **Test.** `test_older_record_right_after_the_deleted_ones_continues_the_log`.
