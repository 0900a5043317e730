# `restore-bank` put old Kafka records after new ones

Found by a model that tested the clients and connectors, on real processes. Release 0.4 does not have it.

**Symptom.** The broker had deleted old records of one partition, and the client had read the topic again. After the restore, 20 of 20 cleared accounts were fraud, without a conflict.

**Cause.** The merge ordered whole parts by their first time, so the backup's older records followed the one large part that was read anew.

**Fix.** Each missing record is inserted between its neighbours in its partition: by offset if both spools are known to be from one log, and otherwise by the records that they share.
Its time decides within those bounds. A part ends where a part of either spool begins, so their number stays bounded, and the untouched ones are only linked.

Splitting a part at each insertion was rejected, because a compacted topic would give thousands of parts.

**Not covered.** If the spools share no record, only the timestamps order them. A part that mixes rows of release 0.4 with later ones has no offsets.

**Cost.** With 3M records in the backup and 2.1M in the state, the merge took 5.1 and 5.6 s at a peak of 1.5 GB, against 6.0 and 6.2 s at 1.1 GB. The peaks include the input's generation.
A first version, which ranked equal rows with a window function and copied all columns at each step, took 10.6 s and 2.5 GB.

**Test.** `tests/tables/sources/test_spool_merge.py`, with retention, compaction, unordered timestamps, a mirror and parts of 0.4, in both directions. It also passed with 60 seeds. The original case now has 0 of 20.
