# Corrections missed the loose examples of release 0.2 if its graph store was deleted

Found by a model, as a limit of its fix for [a change from loose to exact matching](bug-exact-matching-orphans-examples.md).

**Symptom.** `state/graphs` was deleted before the upgrade, and `id_matching` changed from loose to exact. Cleared accounts stayed fraud in the examples, and `erase` missed them.

**Cause.** Only the graph store had the earlier option. It seemed that nothing else could show it, because the examples of a loose `ac-1` equal those of an exact `AC1`.

**Fix.** That holds for one id, but not for a table. Without a snapshot, the keys of 0.2 count as loose if they include the loose keys of 10 ids in the accounts or labels
that loose matching respells, and the exact key of none.

**Not covered.** Examples with fewer such ids, or from both kinds of matching. Id files that are unreadable at the first ingest show nothing either.

**Cost.** A bank with examples of 0.2 and no snapshot reads its ids once more, also in `erase`. If it has respelled all its ids under exact matching, they take the examples of their earlier spelling.

**Test.** The `without_its_graph_store` tests of `tests/client/test_id_matching.py`, and `tests/upgrade/test_loose_ids.py` on the release itself.
