# `restore-bank --replace` deleted the rows of a set-aside part

Found by a model testing the candidate of release 0.5.

**Symptom.** An invalid file had replaced a part of transfers. After `restore-bank --replace`, the graph had 129,405 of 132,362 transfers.

**Cause.** `_must_keep_graph` kept the graph store for a held table, but not for a set-aside part, whose only rows it also has.

**Fix.** `GraphStore.has_held_rows` covers both. An invalid part without stored rows does not count. The same case now has all 132,362.

**Cost.** As with a held table, the backup's row order is then not restored. A part that becomes invalid while the client is stopped is not
yet known to be set aside, so its rows are still deleted (129,405 of 132,362 transfers again; all without the restore).

**Test.** `test_replace_keeps_the_stored_rows_of_a_set_aside_part` in `tests/client/state/test_backup.py`.
`test_replace_keeps_the_rows_of_a_part_that_became_invalid_after_the_last_ingest` is the expected failure.
