# One old Kafka record expired the current records before it

Found by a model that tested [the order of future times](future-kafka-time-reverts-records.md), on real processes. That fix caused it, so no release has it.

**Symptom.** A topic's first 3,000 records were an hour ahead of the client's clock, and the next was 30 days old. With a window of 7 days, the next update deleted all 3,001.
Nothing was reported. An earlier part within the window prevented it.

**Cause.** The future times were replaced by the old one, which then also dated the part.

**Fix.** The replacement only orders the records. For the expiry, a future time counts as that of the read, as in 0.4.

**Cost.** As in 0.4, a future time in a backlog keeps its part, and all later ones, for a window after the read. The timestamps cannot show which of the two records is wrong, and keeping rows is the smaller harm.

**Test.** `test_time_far_in_the_past_expires_no_record_with_a_future_time` in `tests/tables/sources/test_kafka_records.py`.
