# A crash while the restored replica resets its etcd data halts the restore

A model that checked the release's promises found it on real processes. It is open, and release 0.4 has it too.

**Symptom.** After `restore`, the restored replica (the seed) was killed just as it logged "creating the restored cluster". No replica was ready after 70 s in 4 of 4 runs. With a slightly later kill, all were ready within 28 s in 3 of 3. `status` misleads: it says that every data directory is empty, or advises `restore` on another replica than the restored one. No loss was seen.

**Cause.** `MemberStorage.reset_data` deletes or retires `etcd/current`, and only then writes the new state. After a crash between those steps, no replica has `is_seed`, so none creates the cluster.

**Recovery.** Stop all, and run `restore` again on the same replica. That ended the halt in each run.

**Open.** It was found after the last source change, so a change of the restore protocol could no longer be tested under faults.

**Attempt,** on a copy of the source. `reset_data` first writes the state into a staging directory, and renames that to `current` last. `open_member_storage` completes the rename if `current` is absent. The expected failures then pass, and 2 of 2 runs on real processes were ready in 3 and 4 s. The fault tests were not run. The attempt does not cover a crash during the recursive deletion of `current`, which would have to become a rename too.

**Test.** Two expected failures in `tests/coordinator/etcd/test_interrupted_restore.py` end `reset_data` at each `fsync`, with and without etcd data.
