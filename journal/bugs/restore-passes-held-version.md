# A restore passed a version that the gate had held back

Found by a model that reviewed [the withdrawal of discarded versions](restore-keeps-discarded-version.md), which caused it.

**Symptom.** The learning rate was set to 1.0, and the gate held the results back. The operator made a backup, rolled back, lost every disk and restored the backup.
The bank's live scores fell from an AUPRC of 0.713 to 0.046, with no alert. Before that change, and with this fix, they stayed at 0.709 (one run each).

**Cause.** A restore that had lost the accepted version passed untested, although nobody had chosen its source. That also applied to a new network of a few rounds.

**Fix.** With each accepted version, the gate stores the last 64 ranges that it has left out for a hold, an untrained network or a rollback. A restore whose source is in one
withdraws nothing at that bank: it is tested against the lost versions, like its successors.

**Rejected.** Testing every restore that loses a rollback misses a fault from which training has recovered, and lets a lost leak of the labels hold back an old, healthy backup.
Testing every restore that keeps the model would hold back an early backup that the operator has chosen.

**Cost.** Such a bank scores with a version that no replica has, and reports the hold, until a version passes or the operator rolls back.
A bank that had not held the version back itself needed [a later fix](restore-passes-unrecorded-fault.md), which also changed the reference.

**Test.** `test_restore_of_a_held_back_version_leaves_the_lost_one_scoring` in `tests/client/scoring/test_version_histories.py`.
