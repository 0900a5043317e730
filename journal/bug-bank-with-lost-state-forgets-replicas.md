# A bank that lost its state forgot the moved replicas

**Id:** `changes/bank_with_lost_state_forgets_replicas`

**Found by:** a model testing live changes.

**How it showed:** After all three replicas had moved, it retried its first addresses for ever.

**Cause:** The configuration was saved only in the state directory.

**Fix:** A bank saves it in its kit too.

**Cost:** With a read-only kit, the bank has no other durable storage, and needs `configuration.json` from the
operator.

**Test:** `tests/client/test_participant_recovery.py::test_configuration_outlives_the_state_directory`.

**Still open,** expected to fail: the read-only kit, in `tests/client/test_read_only_kit.py`.
