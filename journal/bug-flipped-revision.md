# A flipped revision number spread in a snapshot

K5. Predicted by a model in the guarantees, and reproduced on real etcd members.

**Symptom.** A leader with a flipped `create_revision` sent its database to a lagging member, and the two
outvoted the intact one.

**Cause.** etcd assigns revisions after the value's checksum is computed.

**Fix.** In part. Comparing peers before the snapshot cannot tell which of two is right. So each member keeps
the last digest that a majority confirmed, and checks its database against it before it may send a snapshot.
That misses keys written in the last 30 s, a digest that is already compacted, and a flip while etcd runs.

Every read now also checks that a key has version 1 exactly if its two revisions are equal. That finds any flipped
bit in the numbers of a key that is written once, without a digest. Those are the batches and audit records, whose
revisions give their order. A rewritten key, such as the head, has no such redundancy. Its flip still spreads if no
digest covers it, as does any flip that etcd sends in a snapshot before the running replica has read it. Refusing the
vote of a member that has received a snapshot was not built: one against one, every such flip would halt the cluster.

**Cost.** One small file write every 30 s.

**Test.**
`tests/coordinator/etcd/test_member_recovery.py::test_flipped_revision_does_not_spread_in_a_snapshot`; its
last case is expected to fail. Also `test_gateway.py::test_each_flipped_bit_in_the_revisions_of_a_new_key_is_noticed`
