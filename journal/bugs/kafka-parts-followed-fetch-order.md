# An older Kafka record overrode a newer one from another partition

Found by a model that tested the clients and connectors, on real processes.

**Symptom.** A keyed topic of accounts grew from 3 to 4 partitions. After a first read of 300,000 records, 3,164 of 100,000 accounts had an outdated record, and 286 a wrong label. Nothing was reported.

**Cause.** Parts were cut in the order of the fetches, in which partitions advance unevenly. Records were sorted by time only within a part, and a later part wins.

**Fix.** A message waits until every unfinished partition has reached its time. While a part's worth of messages waits, only the partitions that are behind are fetched.
An update ends at the offsets that it began with.

**Not covered.** Parts that release 0.4 has spooled keep their order until the spool is deleted. A record that arrives after an update still follows that update's records. [A time that is too late](future-kafka-time-reverts-records.md) can delay the rest of its partition.

**Cost.** Up to 200,000 more messages in memory, and 10,000 for each partition. Fetching 600,000 records from 4 partitions of the mock cluster took 1.3 to 1.7 s, against 1.1 to 1.5 s (three runs each, a busy machine).
With many partitions, prefetched messages are dropped and fetched again. A client's first read of 1.5M records took 12 s from 12 partitions, as before, and 42 s against 17 s from 200 partitions with a 10 ms round trip.
From 128 partitions at 60 Mbit/s, it received 498 MiB against 292, took 83 s against 45 s, and had a peak of 1,172 MiB against 653. Its largest part had 475,000 records (one run each, a busy machine).

**Test.** `test_records_of_several_partitions_are_spooled_by_time_across_parts` in `tests/tables/sources/test_kafka_records.py`.
