# Sub-account 0 missed its account in three more notations

`bank13/sub_accounts_still_detach`, found by a model testing [the earlier fix](bug-loose-matching-drops-subaccount-suffix.md).

- **Symptom.** Under loose matching, `47110.0`, `47110,00` and a decimal column did not join `47110-0` or `47110-00`, without an error.
- **Cause.** Suffixes were recorded after the conversion had removed these, and only from two digits.
- **Fix.** They are recorded from the file's values.
- **Cost.** Under loose matching, one more pattern runs over ids that a CSV file writes as integers.
- **Test.** `tests/graph/test_misspelled_ids.py::test_sub_account_0_in_another_notation_is_refused`.
