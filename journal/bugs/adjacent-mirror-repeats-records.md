# A mirror that starts right after the last read offset repeats records

Open. Found by a model that read the fix of [a log with higher offsets](log-with-higher-offsets-repeated-records.md), whose cost it is.

**Symptom.** After a failover, the mirror's partition starts at the offset after the last one that was read. Its records that the spool already has are spooled again.

**Cause.** `TopicLog.find_difference` takes such a partition for the same log after its retention, and fetches no record to compare.

**Test.** `test_mirror_that_starts_after_the_last_read_offset_repeats_no_record` in `tests/tables/sources/test_kafka_records.py`. It is an expected failure at that offset, and passes two offsets later.
