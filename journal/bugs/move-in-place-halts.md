# A restart beside a `move-replica` in place halts the commits

Found by a model testing release 0.4. **Open.**

**Symptom.** A replica restarts with the kit for its new address. If another one restarts before the command has begun the change, no replica becomes ready until the old kit runs again.

**Cause.** A start needs the third replica's log position, and asks for it only at the configured address.

**Attempt.** The waiting process announced its address, and the peers asked for its status there ([patch](../../benchmarks/alternatives/moving-replica-status.patch)). The status could be fetched, but the announcement got 403:
the new certificate counts as a replica's only once a configuration pins its key, also if the key is the old one. That rule keeps [an abandoned kit](bug-abandoned-move-kit.md) from acting as a replica, so it was not loosened.

**Left to try.** `move-replica` could publish the pinned key and the next address before it writes the kit. That adds a field to the configuration, and changes the consortium before the new process answers.

The waiting process could also serve its status at its old address. That was not built: the new certificate may not name the old host, and the port would be taken from the old kit.

**Test.** The expected failure in `tests/operator/test_replica_changes.py`.
