# A restore passes a faulty version whose hold the bank has not stored

Found by a model. It remains after the fix of [the restore of a held-back version](restore-passes-held-version.md).

**Symptom.** Training recovers from a fault without a rollback, and a restore then returns to a faulty version. It passes the gate untested at a bank that was offline or pinned throughout the fault, or that restarted at its end.

**Cause.** `VersionGate` keeps its latest held-back version in memory, and stores the range only when the same instance accepts a later version. Without that range, a restore that has lost the accepted version counts as a rollback.

**Fix.** The gate no longer remembers holds. Each acceptance stores the range that it has left out, for whatever reason. The restore of such a version is tested against the
version before that range, which the bank has accepted and the replicas still have. So are its successors, until one passes and withdraws the lost versions.
Beyond 64 ranges, adjacent ones are merged instead of forgotten, since a busy bank leaves out every other version.

**Rejected.** Storing every gap, and testing the restore against the lost versions, lets a lost leak of the labels hold back a healthy backup for good. Storing the hold at once covers only the restart.

**Cost.** One more download and epoch after such a restore, and up to three assessments a round while it is held back. Until the client has tested it, the lost version scores,
also in a `serve` on a read-only state whose client has stopped. If the earlier version cannot be downloaded, or its features have left the graph, the lost versions are the reference.

**Rerun** once on real processes, with a bank that was pinned throughout a learning rate of 1.0. The restored version had an AUPRC of 0.032 on the bank's own labels.
The bank kept its lost version, with 0.978, and later passed a recovered one, with 0.942. Before the fix, its AUPRC fell from 0.954 to 0.038.

**Test.** `test_restore_of_a_faulty_version_is_tested_although_no_rollback_followed_the_fault` in `tests/client/scoring/test_version_histories.py`.
`test_restore_of_a_missed_version_is_not_compared_with_the_lost_ones` has the healthy backups.
