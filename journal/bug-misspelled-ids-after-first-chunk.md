# Misspelled ids were accepted after the first chunk of a part

`detector16/misspelled_ids_after_first_chunk`, found by a model testing input files. Release 0.2 has it too.

- **Symptom.** The last 40% of a part's 1.5M transfers lacked their leading zeros. The accounts appeared again as counterparties, without an error.
- **Cause.** The spelling of transfers and account updates was checked in the first chunk only.
- **Fix.** Every chunk is checked. The first part of the accounts is still no update, and the checks for an empty column and for statements stay with the first chunk.
- **Cost.** A sample of 128 ids per column and chunk. Not timed.
- **Test.** `tests/graph/test_misspelled_ids.py::test_misspelled_ids_at_the_end_of_a_large_part_are_refused`.
