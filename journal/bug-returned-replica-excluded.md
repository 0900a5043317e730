# A move excluded a replica that had returned

`core4/move_excludes_returned_replica`. Found by a model testing the fix for [two unknown keys](bug-two-unknown-replica-keys.md),
which caused it.

**Symptom.** A replica with an unknown key became ready while `move-replica` waited for the new machine, and another
one lost its disk. The published keys excluded the returned replica, which left no majority.

**Cause.** The command chose the keys before its waits. `remove-replica` did the same.

**Fix.** Just before it publishes the keys, each command adds those of the omitted replicas that have registered
since. A replica registers before it is ready, so every replica that the change has counted is admitted.

**Cost.** One more request in such a change.

**Test.** `tests/operator/test_unregistered_keys.py::test_replica_that_returns_during_the_change_stays_admitted`
