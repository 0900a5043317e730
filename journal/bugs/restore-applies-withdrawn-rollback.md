# A restore applied a rollback that the operator had withdrawn

Found by a model that tested the operator's tools. Release 0.4 has it too.

**Symptom.** After a backup, a rollback to another `[model]` was pending, and `set-policy` withdrew it. A restore of that backup published the rollback.

**Cause.** The audit record is written at the proposal, and the restore took each for an applied rollback.

**Fix.** The restore follows the proposal through the manifests, and omits it if it has ended without its switch. If they are missing, the next `set-policy` record decides.

**Cost.** Without the manifests, a withdrawal under 0.4 is not seen, nor is a pending rollback that another has replaced before the withdrawal.

**Test.** `tests/coordinator/test_model_change.py::test_restore_does_not_apply_a_withdrawn_rollback`
