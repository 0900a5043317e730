# One Kafka record with a time in the future let older records override newer ones

Found by a model that tested [the merge of partitions](kafka-parts-followed-fetch-order.md), on real processes. Release 0.4 has it too. The order is fixed for a time that is still in the future when it is read.

**Symptom.** A keyed topic of accounts grew from 3 to 4 partitions, and its sixth record had a time 116 days ahead. After a first read of 60,000 records, 1,281 of 20,000 accounts had an outdated record, as in 0.4.
Of 300,000 records it was 6,455 of 100,000, against 4,106 before the merge. Nothing was reported. With a correct time, none was outdated. Such a record also kept its part, and so all later ones, from expiring for a whole window.

**Cause.** To keep a partition's order, the merge and `decode_messages` sort by the running maximum of its times. So the rest of that partition followed all other records of the update, and had the time of the read.

**Fix.** A time more than `MAX_CLOCK_SKEW` (10 minutes) ahead is replaced by the partition's next time that is neither that far ahead nor out of order, because the record was appended before that one. Without one it is the present, as before.
The merge fetches up to 10,000 further records of the partition to find it. No other record gets a time before its own. An erasure still compares an unread record's offset or its own timestamp.
Both runs then had no outdated account. In 1,500 random topics with future and past times, every partition kept its order, and no time changed in a topic without a future one.

**Rejected without a run.** The minimum of all later times, or a median of neighbours, needs no clock. But records with old times would then move valid ones into the past, where they lose and expire.

**Not covered.** A time that was too late when it was written, but has passed or is at most 10 minutes ahead when it is read, still delays its partition up to that time. It looks like a valid record before late ones.
So does a run of 10,000 or more future times. Parts that are already spooled keep their order.
The part still [expires a window after its read](old-kafka-time-expired-current-records.md).

**Cost.** Up to 10,000 more messages in memory for each partition with a future time. Speed was not measured.
If its successor's time is far too early, and no valid one precedes it in the update, it loses to older records of other partitions.
Where an erasure has no offsets and is applied to the spool again, it also covers a record with a future time whose successor is dated before the erasure.

**Test.** In `tests/tables/sources/test_kafka_records.py`: `test_time_of_an_unrelated_record_reverts_no_label`, whose expected failure is the time that has passed, and `test_records_of_several_partitions_are_spooled_by_time_across_parts`.
`test_time_in_the_future_does_not_block_the_expiry` and `test_time_far_in_the_past_after_only_future_ones_reverts_no_label` are expected failures.
