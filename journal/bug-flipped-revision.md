# A flipped revision number spread in a snapshot

K5. Predicted by a model in the guarantees, and reproduced on real etcd members.

**Symptom.** A leader with a flipped `create_revision` sent its database to a lagging member, and the two
outvoted the intact one.

**Cause.** etcd assigns revisions after the value's checksum is computed.

**Fix.** In part. Comparing peers before the snapshot cannot tell which of two is right. So each member keeps
the last digest that a majority confirmed, and checks its database against it before it may send a snapshot.
That misses keys written in the last 30 s, a digest that is already compacted, and a flip while etcd runs.

**Cost.** One small file write every 30 s.

**Test.**
`tests/coordinator/etcd/test_member_recovery.py::test_flipped_revision_does_not_spread_in_a_snapshot`; its
second case is expected to fail
