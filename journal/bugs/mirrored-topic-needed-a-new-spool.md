# A mirrored topic, or one damaged part, needed a new spool

Found by a model that fixed [recreated topics](recreated-topic-skips-records.md).

**Symptom.** After a truncation or a failover to a mirror, the topic was unreadable until the spool was deleted, with all records that only the spool had. A damaged part without a backup kept the bank unready, although the topic still had its records.

**Cause.** The spool recorded only how far it had read.

**Fix.** Each row has a digest of its record's value, and each part its offsets and record count. In another log, each partition continues after its last record that the spool has, and that is no later than the spool's end.
Equal values are counted. A damaged part is read again from its offsets, through the erasures, if the topic has exactly as many records there.

| Option | Why not |
|---|---|
| Continue at the spool's last time | A partition's times need not ascend, and a mirror can set its own |
| Drop each record that the spool has, and read all others | An uncompacted mirror would append an account's older records after its newest |
| Hash the rows' cells | A cell's type depends on the other records of its part |

**Not covered.** A new record before a spooled one is a conflict, and so is an overlap with a part of 0.4 or a damaged one. A mirror that stamps its own times repeats the records that it got after the spool's end.
Parts of 0.4 and of an earlier log have no offsets.

**Cost.** 8 bytes per spooled row. A changed log is read twice, and the spool's digests are in memory meanwhile.

**Test.** `tests/tables/sources/test_kafka_records.py`: the mirrors and the damaged part.
