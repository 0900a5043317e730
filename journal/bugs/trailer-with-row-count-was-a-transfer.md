# A CSV trailer with the row count was read as a transfer

Found by a model that tested the clients and connectors, with `inspect`.

**Symptom.** `Record count:,600,,` or `T,600,,` after 600 rows gave 601 transfers. `TRAILER,600,,` was refused.

**Cause.** The row count was compared only after a list of words had matched the caption.

**Fix.** In a last row that has the number of the preceding rows and no time, any id without a digit is a caption. The row is refused like other totals, and `literal_ids` admits it.

That [refused valid files](undated-transfer-was-refused-as-trailer.md), and is narrower now.

**Not covered.** A file without a time column, or with other empty times, still needs a known word.
A transfer that meets all of these conditions is refused.

**Test.** `test_trailer_with_the_row_count_is_refused_under_any_caption` and `test_last_transfer_with_the_row_count_is_read_*` in `tests/tables/test_lookalike_values.py`.
