# Banks kept scoring with a version that a restore had discarded

Found by a model testing the operator's tools.

**Symptom.** The consortium added a column that leaks the labels, and returned to a backup with `restore --discard-later-data`. Live scores and `predict` stayed at the
discarded version, which no replica had. The gate held back each of the next 150 versions.

**Cause.** `Lineage` did not record a restore, so the gate compared new versions with references that were not their ancestors.

**Fix.** `Lineage.skipped_ranges` has the numbers that each restore or skip since the latest rollback has skipped. If one of them is the gate's accepted version, a reference or
the pin, `VersionGate` treats that restore as a rollback. An epoch continues none of a skipped version. For a history of 0.4, the replicas and the bank derive the ranges from the headers.

- **Lost versions count as discarded ones.** The replicas cannot tell the two apart: an operator who moves the data directories away needs no flag. Nobody can audit a lost version,
  and one with a lost change of the model can hold back its successors for good. The exception is a [restore of a held-back version](restore-passes-held-version.md).
- **A pin stays,** as it does across a rollback, because it is the bank's own order. Its end does not accept the skipped version.

**Rejected.** Making every restore a rollback is one line, but a restore that drops nothing would pass a version that the bank holds back, or an untrained network.
Following `restore_version` through the headers needs no new field, but misses a skip to the floor, and costs requests in every command.

**Cost.** Up to 32 bytes per restore in each header and manifest, for at most 8 ranges. One more download and epoch for a bank that missed the restore.

**Test.** The tests of restores in `tests/client/scoring/test_version_histories.py`, and `tests/coordinator/test_lineage.py`.
