# An update from before a rollback could undo it

A model's lead, confirmed by a test. Release 0.4 has it too.

**Symptom.** The model diverges, a round accepts one huge update and stalls, and the operator runs `rollback`. That update then counts in full, and the next version has diverged again.

**Cause.** The clip bound follows each bank's latest norm, which a rollback keeps.

**Fix.** An update on a base before the latest rollback is also clipped against the round's updates on later bases. The manifest's lineage already records that rollback.

**Cost.** This changes weighting rules 5.

**A round without an update on a later base** has only the diverged norms, and still undid the rollback. Its bound is now 0: the updates count, with their scores, but move nothing.
That costs the step of one round, on a model that the operator has abandoned. The norms of the rollback's source would need its detector state, in the replicas and in `verify`.

On a real replica, with updates 10,000 times as large as healthy ones, that round's step had a norm of 638 before, and has 0.

Likewise, if the only later updates are tiny, as those of a bank without labels are, they clip the earlier ones for that round. They never clip an update on a later base.

**Test.** `tests/coordinator/test_rollback_clipping.py`
