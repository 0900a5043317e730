# A log with higher offsets repeated spooled and erased records

Found by a model that reviewed [the fix for mirrors](mirrored-topic-needed-a-new-spool.md), on real processes.

**Symptom.** The topic failed over to a log whose first offset was above all that had been read, as at the return from a mirror to the original. 1,500 records became 2,300, and the bank was ready.
A new spool also had an erased customer's record again, which it did not before erasures had offsets.

**Cause.** A last record below the partition's first offset counted as deleted by the retention, so nothing contradicted the spool or the erasure's offsets.

**Fix.** Such a partition belongs to another log if its first record is older than the last one that was read, or is that record.

**Not covered.** The other log starts with a record of the same millisecond. If the same log has an older timestamp right after deleted records, it is compared like a mirror, which a part of release 0.4 can make a conflict.

**Cost.** One more fetch after the broker has deleted a partition's last read record.

**Test.** `tests/tables/sources/test_kafka_erasure.py`.
