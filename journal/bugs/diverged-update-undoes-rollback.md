# An update from before a rollback could undo it

A model's lead, confirmed by a test. Release 0.4 has it too.

**Symptom.** The model diverges, a round accepts one huge update and stalls, and the operator runs `rollback`. That update then counts in full, and the next version has diverged again.

**Cause.** The clip bound follows each bank's latest norm, which a rollback keeps.

**Fix.** An update on a base before the latest rollback is also clipped against the round's updates on later bases. The manifest's lineage already records that rollback.

**Cost.** This changes weighting rules 5.

**Open.** A round without an update on a later base has only the diverged norms, so it needs a second `rollback`. The norms of the rollback's source are not in the manifest or its parent.

**Test.** `tests/coordinator/test_rollback_clipping.py`, with an expected failure for the open case.
