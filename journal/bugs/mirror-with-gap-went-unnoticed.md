# A mirror with a gap at the last read offset went unnoticed

A model that read the comparison of logs gave it as a lead. A test with a simulated gap showed it, because the mock cluster has no compaction and no transaction markers.

**Symptom.** The mirror had a marker or a compacted record at the last read offset. With lower offsets, its new records before the gap were never read. With higher ones, records were read twice.

**Cause.** A missing last record counted as compacted, unless the partition's first record was new.

**Fix.** Once a record follows the gap, the partition is checked like [one that starts after the last offset](adjacent-mirror-repeats-records.md). An erasure's end is checked for its last records too.

**Not covered.** A mirror with lower offsets that has compacted the last read record as well. The test's case "lower offsets and compacted" is its expected failure.

**Cost.** One more read of a partition whose last read record was compacted. A new spool reads a compacted topic twice if an erasure's last record is gone.

**Test.** `test_log_with_a_gap_at_the_last_read_offset_gives_each_record_once` in `tests/tables/sources/test_kafka_records.py`.
