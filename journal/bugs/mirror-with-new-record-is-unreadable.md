# A mirror with a new record before a spooled one is unreadable

Open. Found by a model. It remains after the fix of [mirrored topics](mirrored-topic-needed-a-new-spool.md).

**Symptom.** After a failover, a partition has a record that the spool lacks before one that it has. The client reports the conflict, and reads neither that record nor later ones.

**Cause.** The spool continues each partition at one offset. That would either skip the new record or repeat the spooled one.

**Test.** `test_mirror_with_a_new_record_before_a_spooled_one_is_read` in `tests/tables/sources/test_kafka_records.py` is an expected failure. A fix also replaces the test before it, which requires the report.
