# The ninth restore since a rollback can pass a faulty version

Open. Found by a model. It remains after the fix of [the withdrawal of discarded versions](restore-keeps-discarded-version.md).

**Symptom.** A bank's accepted version lies between the first two of nine restores. The bank then accepts the second restore untested, whether it has missed that version or held it back.

**Cause.** `Lineage.add_restore` keeps 8 ranges, and merges the two oldest. The merged range includes the versions between them, which no restore has dropped. So the gate takes its accepted version for a lost one, and the second restore for a rollback.

**Test.** `test_many_restores_pass_no_faulty_version_if_the_accepted_one_remains` in `tests/client/scoring/test_version_histories.py`. It passes with 8 restores, and is an expected failure with 9.
