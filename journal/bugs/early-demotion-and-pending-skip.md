# A demotion showed before it was durable, and a pending skip blocked `set-policy`

`consensus/status_shows_demotion_too_early`, `consensus/unproven_start_blocks_set_policy`. Found by a model testing release 0.4.

**Symptom.** A restart right after `status` showed a demotion halted the cluster. After a start with one empty disk, no command could end a stalled round.

**Cause.** `status` showed etcd's member list, while a restart needs a majority's records. The skip waited for the seal, and the seal for the refused change.

**Fix.** A replica shows a demotion once it has seen a majority's records, which also covers one that cannot write its own. An amendment first makes the skip
of the version number, and the round keeps its number. The first attempt counted a replica's own record twice, because a peer relays its status back. The test found that.

**Cost.** The demotion shows up to two probes later. The second fix [cost the accepted updates their weight](skip-voids-accepted-updates.md) at first.

**Test.** `tests/coordinator/etcd/test_demotion.py`, `tests/coordinator/test_lost_versions.py`.
