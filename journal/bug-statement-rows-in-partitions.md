# inputs/statement_rows_in_partitions

- **Found by** a model testing input files.
- **Symptom.** Debits and credits in separate partitions doubled every transfer.
- **Cause.** The check needed both marks in one batch.
- **Fix.** A file that starts with one mark, or with negative amounts alone, is compared with up to 4 parts
  that have the opposite: those whose paths are nearest once words such as `debit` are removed. A comparison
  with every part was rejected as quadratic. A part of signed credits that arrives in a later ingest than its
  debits is noticed only at the next full read.
- **Cost.** A table that is partitioned by direction reads up to 4 more parts for each.
- **Test.** `tests/tables/test_layout_independence.py::test_statement_rows_are_refused_in_every_layout`
- **Still open,** expected to fail:
  `tests/graph/test_known_limits.py::test_signed_statement_rows_do_not_double_the_transfers[2]`
