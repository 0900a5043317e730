# `explain` and the repair report named other rows

`serving/explain_names_wrong_row_after_deleted_rows`. Found by a model testing release 0.4.

**Symptom.** In a file with void rows, `part_row` was another customer's transfer.

**Cause.** It was the index among the part's stored rows.

**Fix.** `PartReader` gives each transfer's row in the file. If deletions are declared and the file is gone, `part_row` is null.

**Cost.** With declared deletions, `explain` reads a file beyond its first million rows.

**Test.** `tests/graph/test_file_rows.py`.
