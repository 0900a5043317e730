# A large CSV file's trailer is sometimes read as a transfer

Open. Found with `inspect` by a model that tested [the fix for trailers](trailer-with-row-count-was-a-transfer.md).

**Symptom.** A file of 1.5M rows that ended with `EOF,1500000,750,` was accepted in 1 of 5 runs.

**Cause.** `_convert_chunk` converts a chunk before the earlier ones are counted, and repeats that only after an error or a change of format. `reject_trailer_row` then compares the trailer with too low a count.

**Why it is open.** It was found after the last full check of the release had begun, and no fix was tried.

**Test.** `test_trailer_is_refused_while_earlier_chunks_are_being_converted` in `tests/tables/test_lookalike_values.py` is its expected failure.
