# `restore-bank` duplicated Kafka records

Found by a model that tested the clients and connectors, on real processes. Release 0.4 does not have it.

**Symptom.** The client had read the topic again before the restore. One key was 0 in most records and 1.5 in one. 5,001 records became 10,001, and the healthy bank was flagged.

**Cause.** The merge compared the text of the cells. A column's type depends on the other records of its part, so one record had "0" in the backup and "0.0" in the state.

**Fix.** `spool_alignment.py` pairs records by partition, offset and the digest of their bytes. The rest are paired by content, as for a mirror, unless they are later than the other spool's end.
If a part is from release 0.4, the content is a hash of the cells that ignores types and the spelling of keys.
A damaged part [could repeat records too](restore-took-damaged-part-twice.md).

**Cost.** See [the order of the merge](restore-reverted-kafka-labels.md).

**Test.** `tests/tables/sources/test_spool_merge.py`. The original case now has 5,001 records and no flag.
