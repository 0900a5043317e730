# The ninth restore since a rollback can pass a faulty version

Found by a model. It remains after the fix of [the withdrawal of discarded versions](restore-keeps-discarded-version.md).

**Symptom.** A bank's accepted version lies between the first two of nine restores. The bank then accepts the second restore untested, whether it has missed that version or held it back.

**Cause.** `Lineage.add_restore` keeps 8 ranges, and merges the two oldest. The merged range includes the versions between them, which no restore has dropped. So the gate takes its accepted version for a lost one, and the second restore for a rollback.

**Fix.** A merged range ends at a restore whose own header still has that range apart. `LineageTracker` follows those headers, so a bank has one range per restore. No format changes.

**Rejected.** Dropping the oldest range would let a bank that was offline for 8 restores keep a discarded version. More ranges only move the limit, which the header's size sets.

**Cost.** From the eighth restore or skip since a rollback, a process requests one header, and one more for each 7. If the replicas have given up that header, the range stays merged.

**Rerun** on real processes, with a learning rate of 1.0 before 8 of the 9 restores (one run each): the AUPRC on the bank's own labels fell from 0.977 to 0.064 before, and stays at 0.961.

**Test.** `test_many_restores_pass_no_faulty_version_if_the_accepted_one_remains` and `test_bank_knows_the_range_of_every_restore` in `tests/client/scoring/test_version_histories.py`.
