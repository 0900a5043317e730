# A restore from before a feature's removal halted the commits for good

A tester of the operator's tools found it on real processes, in 2 of 2 runs. Release 0.4 has it too. It is fixed, except for the cases under "Open".

**Symptom.** `set-policy` removed a feature, and a bank with half of the accounts dropped that column, as the manual allows. After a restore of an earlier backup, no round committed.
The repeated `set-policy` stayed pending with "0 of 8,000 accounts", and the version to roll back to no longer existed.

**Cause.** A bank that cannot apply the latest model sends a zero update, which counts as failed training and so toward no quorum. A proposal applies only after a round in which the ready banks are a quorum.
So the banks that needed the switch kept that round from committing.

**Fix.** A client that cannot apply the latest model, and is ready for the proposed one, sets `has_no_training_data`. Its update then counts like that of a bank without labels.
The protocol, the coordinator and the rule against a version from one trained update are unchanged. In the tester's case, and with that bank alone, the repeated `set-policy` now changes the model.

**Rejected, not built.** A switch without a round cannot count the updates of the old model that the stalled round has accepted. If the coordinator counted every failed update of a ready bank,
a pending proposal would also let rounds commit on a diverged model.

**Cost.** While a proposal is pending, rounds can commit in which the banks that train hold less than the quorum. `status` lists the others as banks without labels.

**Open.** Commits wait until the operator repeats `set-policy`. A client of 0.4 still sends a failed update, so it needs the upgrade or the column.
If exactly one of three or more banks can train, the documented halt for a single bank with labels applies.

**Test.** `test_feature_is_removed_again_after_a_restore_although_no_bank_has_its_column` in `tests/client/test_model_change.py`.
There, `test_commits_resume_after_a_restore_from_before_a_removed_feature` is an expected failure for each open case.
