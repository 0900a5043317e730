# A restore reported a withdrawal that it had kept as a lost change

Found by a model that tested the fix of [a withdrawn rollback](restore-applies-withdrawn-rollback.md).

**Symptom.** A backup had a pending rollback, which `set-policy` then withdrew. Its restore kept the withdrawal, but printed "the change of [model] is lost, so repeat it".

**Cause.** Any difference between the two policies' proposals counted as lost, although the restore can remove a proposal.

**Fix.** Only another model or another proposal counts.

**Cost.** None.

**Test.** `tests/coordinator/test_model_change.py::test_restore_does_not_report_a_withdrawal_as_a_lost_change`
