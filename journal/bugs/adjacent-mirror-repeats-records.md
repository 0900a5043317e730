# A mirror that started right after the last read offset repeated records

Found by a model that read the fix of [a log with higher offsets](log-with-higher-offsets-repeated-records.md), whose cost it was.

**Symptom.** After a failover, the mirror's partition started at the offset after the last one that was read. Its records that the spool already had were spooled again.

**Cause.** `TopicLog.find_difference` took such a partition for the same log after its retention, because [an older record there proves nothing](purged-topic-looked-like-a-mirror.md).

**Fix.** If that record is no later than the last one that was read, the content decides: it is another log if the spool has the record's value with no earlier time, or if the partition has the last record at another offset.

**Not covered.** A mirror that starts there with a record that the spool lacks, and has not reached the last one yet. `test_lagging_adjacent_mirror_that_starts_with_an_unknown_record_repeats_none` is its expected failure.

**Cost.** Only in that case, two columns of the later parts and the partition are read once more. The same log counts as a mirror if that record repeats a spooled value and is not later than it. The record is then skipped.
A first version ignored the time, so any repeated value could be skipped.

**Test.** `test_mirror_that_starts_after_the_last_read_offset_repeats_no_record` and `test_adjacent_mirror_that_starts_with_an_unknown_record_repeats_none` in `tests/tables/sources/test_kafka_records.py`.
