# bank3/in_place_rewrite_reverts_corrections

- **Found by** a model testing this release's fixes.
- **Symptom.** A label part that one poll saw empty came back as the newest, and reverted later corrections.
- **Cause.** Only the rows of the latest full read were saved.
- **Fix.** The rows of a file without rows stay saved for an hour, for that path alone, and its return has the
  table read whole. A file that a poll sees half written still loses the positions of its other half.
- **Cost.** 4 more bytes per row.
- **Test.** `tests/graph/test_row_order.py::test_part_that_is_briefly_without_rows_keeps_its_position`
- **Still open,** expected to fail:
  `tests/graph/test_known_limits.py::test_correction_survives_a_poll_of_a_partially_written_part`
