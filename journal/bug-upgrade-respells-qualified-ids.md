# bank3/upgrade_respells_qualified_ids (open)

- **Found by** a model testing this release's fixes.
- **Symptom.** With `account_bank` and upper-case UUIDs, the upgrade changes each account's key. The labels and examples
  that 0.2 stored stay as those of deleted accounts, so corrections and `erase` miss them.
- **Cause.** The fix of `account_bank_breaks_joins` gives all spellings one key, which can equal 0.2's for only one of them.
- **Why the fix stays.** Without it, a differently spelled endpoint silently joins no account at all.
- **Left to try.** Map the old keys to the new through the last 0.2 snapshot's ids. Accounts that were deleted before have
  no id left.
- **Test.** `tests/tables/test_undecidable_inputs.py::test_bank_qualified_id_keeps_the_key_of_its_stored_examples`, expected to fail.
