# An interrupted restore can livelock

A model that checked the release's promises found it on real processes. It is open, and release 0.4 has it too.

**Symptom.** After `restore`, the restored replica (the seed) was killed twice while it created the etcd cluster. All three replicas then ran, but none was ready after 110 s in 3 of 4 runs, and in 2 of 2 on 0.4. One kill suffices if it precedes the other initial member's start (2 of 2). Without a kill, they were ready in 3 to 5 s. The seed logs "creating the restored cluster" about every 25 s. No loss was seen.

**Cause.** A stopped seed still advertises the `initial_cluster` of its last attempt, and `is_initial_member` does not check that it runs. So the peer bootstraps that epoch. All epochs are then equal, so the seed bootstraps the next one. The peer sees that only after `CATCH_UP_TIMEOUT`, when the seed stops too, and the cycle repeats with the peer one epoch behind.

**Recovery.** Just after the line "creating the restored cluster with A, B", restart the named replica that was not restored. All were ready 2 to 3 s later in 6 of 6 runs. Or stop all, and restore again.

**Open.** It was found after the last source change, so a change of the restore protocol could no longer be tested under faults.

**Attempts,** each on a copy of the source, and without the fault tests:

| Change | Result |
|---|---|
| `is_initial_member` requires `seed.is_voting` | Wrong: a seed is not voting until etcd has written its WAL. A peer that decides in that interval adopts the epoch, and never starts in it |
| `is_initial_member` is false for a seed with a log that is not voting | The expected failure passes, as do the other tests of the decisions. On real processes, 2 of 2 runs were ready, but only after 76 and 77 s and 5 bootstraps, for an unknown cause |
| An unverified member of a restore checks `is_fenced` in each iteration of `wait_until_verified` | 6 of 6 runs were ready in 8 to 14 s. It requests the statuses every 50 ms. No project test was run, and the expected failure, which covers only the decisions, cannot show this fix |

**Test.** An expected failure in `tests/coordinator/etcd/test_interrupted_restore.py` applies `decide_start` in the order of the two kills.
