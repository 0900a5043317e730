# One Kafka record with a time in the future lets older records override newer ones

Found by a model that tested [the merge of partitions](kafka-parts-followed-fetch-order.md), on real processes. Release 0.4 has it too. Open; no fix was attempted.

**Symptom.** A keyed topic of accounts grew from 3 to 4 partitions, and its sixth record had a time 116 days ahead. After a first read of 60,000 records, 1,281 of 20,000 accounts had an outdated record, as in 0.4.
Of 300,000 records it was 6,455 of 100,000, against 4,106 before the merge. Nothing was reported. With a correct time, none was outdated.

**Cause.** To keep a partition's order, the merge and `decode_messages` sort by the running maximum of its times. So the rest of that partition follows all other records of the update.
It matters only if one update reads an id's records from two partitions.

**Test.** `test_time_of_an_unrelated_record_reverts_no_label` in `tests/tables/sources/test_kafka_records.py`, an expected failure.
