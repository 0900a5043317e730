# An accepted swap or mapping opened a `drop` at a small offline bank

Found by a model that tested the fix of [the acceptance](acceptance-hides-later-fault.md), which caused it.

**Symptom.** The operator accepted swapped endpoints or a new mapping of accounts at the first flag, and the bank was offline for 8 hours. Its backlog opened a `drop` of `silent_accounts`.
On the tests' `RunningBank`, seed 0, that happened in 6 of 7 flagged cases with 6 to 13 rows per slot, and in none of 4 with 16 or 20.

**Cause.** A side effect was assumed to show in the backlog's first hour. `silent_accounts` rises with the rows that an account has missed, and stayed at 0 for two hours.

**Fix.** After an accepted `swapped` or `phantom`, the backlog loses `silent_accounts`, and `silent_banks`, which is computed alike. None of those cases then opens an incident.

**Cost.** As in 0.4, a drop in such a backlog is accepted too if only these two statistics show it.

**Test.** `tests/detection/test_acceptance.py`.
