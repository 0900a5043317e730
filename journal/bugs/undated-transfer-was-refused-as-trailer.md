# An undated last transfer was refused as a trailer

A regression of [the fix for trailers](trailer-with-row-count-was-a-transfer.md), in no release. Found with `inspect` by a model that tested that fix.

**Symptom.** Valid files were refused, such as one without any times whose 101st row is `alice,bob,100,`.

**Cause.** Only the last row was tested for a missing time.

**Fix.** The row must be the only one of its batch without a time, and no other row there may have the caption.

**Test.** `test_last_transfer_with_the_row_count_is_read_*` in `tests/tables/test_lookalike_values.py`.
