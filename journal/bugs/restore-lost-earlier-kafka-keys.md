# `restore-bank` lost a role's earlier Kafka key

Found by a model that reviewed [the fix for renamed keys](renamed-kafka-key.md), on real processes.

**Symptom.** `columns` had changed from `amount` to `value`. The state was lost, and the client read the topic before the restore. 1,000 of 1,500 transfers then had no amount, without a report. A restore before the first start had all.

**Cause.** The merge added the backup's records, but not the keys that its spool had recorded for each role.

**Fix.** It adds those too. At first that [brought back a refuted key](restore-revived-refuted-kafka-key.md).

**Test.** `tests/tables/sources/test_spool_merge.py`.
