# A log with higher offsets repeated spooled and erased records

Found by a model that reviewed [the fix for mirrors](mirrored-topic-needed-a-new-spool.md), on real processes.

**Symptom.** The topic failed over to a log whose first offset was above all that had been read, as at the return from a mirror to the original. 1,500 records became 2,300, and the bank was ready.
A new spool also had an erased customer's record again, which it did not before erasures had offsets.

**Cause.** A last record below the partition's first offset counted as deleted by the retention, so nothing contradicted the spool or the erasure's offsets.

**Fix.** Such a partition belongs to another log if its first record is older than the last one that was read, or is that record.

**Failed at first.** The same log counted as another once its read records were deleted, if the next one was 5 ms older than the last. With a part of release 0.4, that was a conflict, and
the ingest stopped, as another model showed on real processes. A partition that starts right after its last read record, or after a transaction's marker, now continues it.

**Not covered.** A log that starts at that offset, or with a record of the same millisecond, has [its own entry](adjacent-mirror-repeats-records.md). If the same log has lost unread records, and starts with an older one than the last that was read, it is compared like a mirror.

**Cost.** One more fetch after the broker has deleted unread records.

**Test.** `tests/tables/sources/test_kafka_erasure.py`, and `test_older_record_right_after_the_deleted_ones_continues_the_log`.
