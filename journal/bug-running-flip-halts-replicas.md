# A bit that flips in the running leader can halt the replicas (open)

`core12/running_flip_halts_five_replicas`, found by a model testing [the check of revision numbers](bug-flipped-revision.md).

- **Symptom.** Within 30 s after a flip in the leader's database, two of 5 replicas, or one of 3, return from a long partition through its snapshot. All
  those copies prove invalid, and the intact replicas are no majority. A restore on one of them ends the halt, and loses the open round's updates.
- **Cause.** etcd sends a snapshot without asking the replica, and an invalid member withdraws its vote.
- **Narrowed.** The waiting reason of the invalid members names the restore.
- **Left to try.** An invalid member's raft log is intact, so it could vote, with an election timeout that keeps it from leading, until an intact leader has
  replaced it. That changes the start rule, and needs the exhaustive search to model it. It was not attempted.
- **Test.** `tests/coordinator/etcd/test_known_limits.py::test_majority_can_vote_after_a_snapshot_has_spread_a_flip`, expected to fail.
