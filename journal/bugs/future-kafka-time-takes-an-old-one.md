# A future Kafka time takes its successor's, even one far in the past

Open. Found on real processes by a model that tested [the order of future times](future-kafka-time-reverts-records.md), which caused it.

**Symptom.** A correction that was dated an hour ahead, and followed by a far older record, lost to the same id's older record in another partition of that update.

**Cause.** A future time is replaced by the partition's next one. If no valid one precedes it in the update, nothing bounds that from below.

**Why it is open.** The timestamps cannot show which of the two is wrong. The fix stays, because the earlier bug needed one wrong timestamp, and this needs two.

**Test.** `test_time_far_in_the_past_after_only_future_ones_reverts_no_label` in `tests/tables/sources/test_kafka_records.py` is its expected failure.
