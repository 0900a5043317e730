# A recreated topic is read from the old offsets

- **Found by** a model testing release 0.4.
- **Symptom.** Once the new topic was longer than the old one, its first records were skipped silently. `inspect` never showed deleted offsets.
- **Cause.** Only the offset was compared with the end of the partition. `inspect` started from an empty spool.
- **Fix.** [The last record is fetched again](../records-and-spools.md#a-topic-that-starts-again). `inspect` starts from a copy of the spool.
- **Cost.** One more fetch for each partition and update. For a topic that overlaps the spool in time, see [mirrors](mirrored-topic-needed-a-new-spool.md).
- **Test.** `tests/tables/sources/test_kafka_records.py::test_recreated_topic_is_read_from_its_start` and the following
