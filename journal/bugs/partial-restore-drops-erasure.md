# A restore of 0.4's directories dropped an erasure

Found by a model that tested the fix of [the inventory](confirmed-state-outside-inventory.md).

**Symptom.** An erasure that only the replicas without a `--source` had was missing after they had joined. So was one from the last 100 ms before the replicas were killed.

**Cause.** A joining replica repeats the directives in its checkpoint. Release 0.4 has them only in etcd, which the replica gives up first. And etcd commits its database
only periodically, so a confirmed write can be in the raft log alone.

**Fix.** When a replica compares its data with another epoch, it copies those records into its checkpoint, with the code that `restore` uses for its inputs.
That code also searches the log after its last snapshot for writes of those keys. It takes uncommitted ones too: etcd does not sync the commit index, and a write that
got no reply may take effect. Copies are ordered by the key's number of writes, because a log entry has no revision.

Three replicas of 0.4 were killed right after two confirmed writes. A restore lost both in 2 of 3 runs before the change, and in 0 of 3 after it.

**Not chosen.** A temporary etcd with `--force-new-cluster` would replay the log, but only up to the commit index on disk.

**Failed at first.** The first fix read only the database. Its test raced with etcd's periodic commit and failed once in CI.

**Cost.** One temporary etcd at that start, and one pass over the log's files.

**Test.** `tests/coordinator/api/test_directives.py`.
