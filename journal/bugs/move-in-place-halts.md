# A restart beside a `move-replica` in place halts the commits

Found by a model testing release 0.4.

**Symptom.** A replica restarts with the kit for its new address. If another one restarts before the command has begun the change, no replica becomes ready until the old kit runs again.

**Cause.** A start needs the third replica's log position, and asks for it only at the configured address.

**Fix.** The waiting process announces its address, and a peer that gets no answer at the old one asks there. It counts only a log that is not from before the last change, of a member that does not vote.

**A first attempt** had only that, and the announcement got 403: the new certificate counted as a replica's only once a configuration pinned its key, which keeps [an abandoned kit](bug-abandoned-move-kit.md) from acting as a replica.
The kit for a replica's current key was meant to be exempt, but `move-replica` decided that from the keys that it was about to publish. It now uses the published ones. The holder of that key already has a valid certificate.

**Rejected.** Publishing the next address first changes the consortium before the new process answers. Serving the status at the old address needs the old kit's port and host name.

**Cost.** One request to each peer per start attempt of the waiting process. If its log is longer than both others', because it was the leader and they have elected none since,
the commits still wait for its old kit, as they do for any longest log that cannot run etcd.

**Rerun** on real processes, with the command paused: the restarted replica was still unready after 60 s before. It is now ready in 2 s, and the move completes.

**Test.** `tests/operator/test_replica_changes.py::test_replica_restarts_during_a_move_that_keeps_the_machine`
