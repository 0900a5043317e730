# A counterparty learns which rows are a collector's (open)

Found by a model that restored 0.4's list of what each party learns, after [the restart's leak](restart-shows-changed-rows.md) was closed.

- **How it showed.** The list in `docs/matching.md` has two more items than in 0.4: the flag of a row that is no evidence also marks collectors' and old rows, and the status has the bank's share of unknown collectors.
- **Cause.** Both sides of a pair must excuse the same direct debits, or [healthy banks are flagged](../who-books-first.md).
- **Fix.** None was attempted. A counterparty is a party to those payments, so it can often infer the flag, but not the share.
- **Test.** `tests/matching/test_privacy.py` has an expected failure for the share.
