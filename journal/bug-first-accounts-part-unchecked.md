# Misspelled updates in the first part of the accounts add accounts (open)

`first_accounts_part_unchecked`, found by a model testing label deliveries and input files. Release 0.2 has it too.

- **Symptom.** Under `account_updates`, one file had 500,000 accounts and then their updates without leading zeros. It loaded as 1,000,000 accounts.
- **Cause.** Updates are compared with the accounts that the builder already has, and it has none before the first part.
- **Not fixed.** A check of the later chunks alone would miss files of one chunk. A check within a chunk would also refuse a single export that has both
  `7` and `007` as accounts, which loads now. Neither was attempted. `id_matching = "loose"` joins the ids.
- **Test.** An expected failure in `tests/graph/test_misspelled_ids.py::test_misspelled_updates_in_the_first_accounts_part_are_refused`.
