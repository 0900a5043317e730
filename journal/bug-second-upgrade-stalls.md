# A second upgrade from 0.1 stalled at its first replica

`operator10/second_upgrade_stalls_after_operator_key_change`, found by a model testing the operator's tools.

- **Symptom.** After an upgrade, `replace-operator-key` and the way back to 0.1, the first replica of the next upgrade did not become ready.
- **Cause.** A replica with a saved configuration follows no leader without one, which may have started on empty disks. Release 0.1 never reports one.
- **Fix.** It follows such a peer of an earlier release if both have the epoch of the same restore. A cluster on empty disks has epoch 0.
- **Cost.** None. A replica that has also lost its disk still waits for a second upgraded one.
- **Test.** The last of `tests/coordinator/etcd/test_small_quorums.py`.
