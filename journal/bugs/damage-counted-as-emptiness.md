# A damaged index or spool record deleted the intact files

`state/damaged_index_deletes_intact_examples`, `state/flipped_spool_record_deletes_parts`, `state/spool_without_record_loses_rows`. Found by a model testing release 0.4.

**Symptom.** One flipped bit deleted all examples or all spooled parts, or spooled records twice, while `/readyz` answered 200.

**Cause.** A record that could not be read counted as a new store, and cleanup deleted what the new record did not name. `spool.json` had no checksum.

**Fix.** Records have a checksum and a copy, and spooled parts a checksum. Files without a valid record are damage. A damaged file is kept and named, and
is used again once it is repaired. [The design](../bank-state.md) has the costs. Examples are format 4, and spools format 2.

**Test.** `tests/client/state/test_damage.py`, `tests/tables/sources/test_spool.py`.
