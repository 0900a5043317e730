# A revocation from an empty file later revoked the bank's new key

Found by a model that tested the fix of [a repeated `revoke`](repeated-revocation-is-lost.md), which caused it.

**Symptom.** A restore read an empty or damaged revocation file, as all of release 0.2 are. A later merge with the branch that had the bank's readmission revoked its new key too.

**Cause.** The record for such a file got the time of the restore, and a revocation covers each key that another branch has enrolled before it.

**Fix.** The record has the time 0, which `audit` prints as unknown. It revokes the key in the file's name and no other. The file's modification time was not used, because a copy changes it.

**Cost.** If the only record of a `revoke` is such a file, a key that another branch had enrolled earlier stays valid.

**Test.** `tests/coordinator/restore/test_merged_enrollments.py`.
