# Rewriting or copying a file reverted later corrections

**Id:** `bank/erasure_reverts_account_updates`, `inputs/delta_delete_reverts_label`, K12

**Found by:** models testing the bank's client and the input files; K12 was reasoned.

**How it showed:** Removing one customer from the first part restored every other account's first values and
labels. So did a Delta DELETE, and a copy without modification times.

**Cause:** The files' present modification times ordered their rows.

**Fix:** `state/row-order` keeps a hash and the first time of each row. A full read matches rows with it, in
their own file first; only unmatched rows take their file's time. Without that history, a Delta table with a
rewritten, conflicting, undated last row is refused. Plain files that were copied before their first ingest,
or after the loss of the whole state, carry no trace of their order, and a new part that repeats an old value
is a correction by definition. Those cases cannot be decided.

**Cost:** 24 bytes per label or updatable account row, and two joins when that table is read whole. Graph
store format 3.

**Test:** `tests/graph/test_row_order.py::test_only_new_parts_and_changed_values_change_an_account` and
`test_delta_delete_keeps_corrections_or_is_refused_without_their_history`.

**Still open,** expected to fail:
`tests/graph/test_known_limits.py::test_correction_survives_a_copy_without_modification_times_and_state`.
