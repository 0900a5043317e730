# After `restore-bank`, one old Kafka record expired the current records before it

Found on real processes by a model that tested [the fix for an update](old-kafka-time-expired-current-records.md). It comes from [the order of future times](future-kafka-time-reverts-records.md), so no release has it.

**Symptom.** A topic's first 3,000 records were an hour ahead of the client's clock, and the next was 30 days old. The window was 7 days. After a backup, the bank lost its state and the topic deleted those records.
A new client read 2,006 later ones, and `restore-bank` added the 3,001. The next update deleted them again, in both runs. Nothing was reported. Without the old record, and on c6dee05b, all stayed.

**Cause.** `_replace_parts` in `tables/sources/spool_merge.py` dates a rebuilt part by its rows' times. Those have the replacements of the future timestamps. Only the original part's `max_cursor` has the time of the read.

**Fix.** A rebuilt part takes the largest `max_cursor` of its source parts. The same case then kept all 9,007 rows, in one run.

**Cost.** A rebuilt part can expire later than its own rows require.

**Test.** `test_restored_record_with_a_future_time_stays_for_a_window` in `tests/tables/sources/test_kafka_records.py`, which was a strict expected failure before.
