# Deleting the oldest account export holds the table (open)

`expired_export_holds_accounts`, found by a model testing the order of exports.

- **Symptom.** With `account_updates` and two kept full exports, a poll between the write of the next and the deletion of the oldest gives
  "shrank from 360 to 240 rows". The stored rows stay, and the problem is reported, until `confirm-input`.
- **Cause.** The check counts the files' rows, where a lost shard also means one file and a third of the rows less.
- **Fix.** None was tried. It would have to compare the accounts that remain, which are known only after the whole table is built.
- **Test.** `tests/graph/test_known_limits.py`, expected to fail.
