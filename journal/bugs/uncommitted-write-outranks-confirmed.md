# A restore of 0.4's directories preferred a write that had never committed

Found by a model that tested the fix of [a dropped erasure](partial-restore-drops-erasure.md), which caused it.

**Symptom.** A cut-off etcd leader logged a write of directives, answered 503 and was stopped. The bank then got 204 for later bytes. A restore from all three directories
returned the unconfirmed bytes for 4 of 8 banks, and for none before that fix.

**Cause.** Each logged write counted toward the key's version. Both copies so had the same one, and the digest decided. Several retries would have outranked the confirmed write.

**Fix.** Only entries up to the log's commit index count. A later one ranks between that version and the next, by its term. A bank's next write carries the commit index of
its previous one, so only the last can be confirmed and still rank so.

**Cost.** One more pass over the log's last file.

**A second case,** which a model found in the code: an entry that a later leader had overwritten counted as committed once the commit index passed it. The file keeps both entries.
The reader now replays the log as etcd does: an entry replaces all earlier ones from its index on, and a snapshot those of earlier terms. It decodes every entry's index for that,
but checks the CRC only of an entry that puts a value or replaces one.

**Test.** `tests/coordinator/api/test_directives.py::test_write_in_the_log_of_a_deposed_leader_does_not_outrank_a_later_one`
and `tests/coordinator/etcd/test_wal.py::test_replaced_entry_proposes_no_value`. Both append the later leader's records to a real log themselves. The second case has not been produced by real elections.
