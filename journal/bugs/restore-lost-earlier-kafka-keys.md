# `restore-bank` lost a role's earlier Kafka key

Found by a model that reviewed [the fix for renamed keys](renamed-kafka-key.md), on real processes.

**Symptom.** `columns` had changed from `amount` to `value`. The state was lost, and the client read the topic before the restore. 1,000 of 1,500 transfers then had no amount, without a report. A restore before the first start had all.

**Cause.** The merge added the backup's records, but not the keys that its spool had recorded for each role.

**Fix.** It adds those too.

**Failed at first.** That brought back a key which a record after the backup had [refuted](earlier-kafka-key-kept-another-meaning.md), as another model showed on real processes. The merge now compares the keys in all parts.

**Cost.** After a change of `columns`, a restore reads two columns of each part that has both keys.

**Test.** `tests/tables/sources/test_spool_merge.py`.
