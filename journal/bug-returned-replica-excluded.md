# A move excluded a replica that had returned

`core4/move_excludes_returned_replica`, `core4/remove_after_restore_excludes_running_replicas`. Found by a model testing the fix for [two unknown keys](bug-two-unknown-replica-keys.md),
which caused it.

**Symptom.** A replica with an unknown key became ready while `move-replica` waited for the new machine, and another
one lost its disk. The published keys excluded the returned replica, which left no majority. A removal right after a restore
likewise excluded the replicas that were still copying files.

**Cause.** The command chose the keys before its waits. `remove-replica` did the same.

**Fix.** Just before it publishes the keys, each command adds those of the omitted replicas that have registered
since. A replica registers before it is ready, so every replica that the change has counted is admitted. One that answers
but has not registered is waited for.

**Cost.** Such a change waits for a process that runs and never becomes ready, until the operator stops it.

**Test.** `tests/operator/test_unregistered_keys.py`
