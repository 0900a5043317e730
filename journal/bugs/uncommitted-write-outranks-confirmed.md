# A restore of 0.4's directories preferred a write that had never committed

Found by a model that tested the fix of [a dropped erasure](partial-restore-drops-erasure.md), which caused it.

**Symptom.** A cut-off etcd leader logged a write of directives, answered 503 and was stopped. The bank then got 204 for later bytes. A restore from all three directories
returned the unconfirmed bytes for 4 of 8 banks, and for none before that fix.

**Cause.** Each logged write counted toward the key's version. Both copies so had the same one, and the digest decided. Several retries would have outranked the confirmed write.

**Fix.** Only entries up to the log's commit index count. A later one ranks between that version and the next, by its term. A bank's next write carries the commit index of
its previous one, so only the last can be confirmed and still rank so.

**Cost.** One more pass over the log's last file.

**Left.** An entry that a later leader has overwritten counts as committed once the commit index passes it. That matters only if the replica rejoins, and then stops before the bank's retry.
The test's case `has_rejoined` is an expected failure. It appends the later leader's entry and commit index to the log itself.

**Test.** `tests/coordinator/api/test_directives.py::test_write_in_the_log_of_a_deposed_leader_does_not_outrank_a_later_one`
