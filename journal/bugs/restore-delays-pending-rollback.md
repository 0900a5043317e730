# After a restore, a pending rollback waited for a round of the abandoned model

A model's lead, confirmed by a test.

**Symptom.** A rollback to another `[model]` was waiting for the round's accepted updates when the cluster was restored. It then applied only after one more round, which a diverged model cannot complete.

**Cause.** `is_switch_due` is in etcd's head, which a restore creates anew.

**Fix.** The restored head has it if its policy proposes a rollback. A proposed model still waits for one round, which shows again that the banks are ready.

**Cost.** One more manifest is read in a restore.

**Test.** `test_restore_applies_a_pending_rollback_without_another_round` in `tests/coordinator/test_model_change.py`.
