# A repeated `revoke` lost to an earlier readmission

Found by a model that tested the merge of [enrollments](confirmed-state-outside-inventory.md).

**Symptom.** One branch readmitted a revoked bank with a new key. The operator later ran `revoke` on the other branch. After a restore of both, the bank was enrolled.

**Cause.** A command that changed nothing on its branch wrote no record. And a record revoked only its key, so even a first `revoke` lost to the other branch's earlier new key. `suspend` and `resume` had the first defect too.

**Fix.** The three commands always write a record. A revocation covers each key that another branch enrolled before it without knowing of it, in a restore and when a replica that was no input joins.

**Cost.** A repeated command is listed again by `audit`. Between branches, the replicas' clocks decide. A repeated `enroll` still writes nothing, because `enroll-all` would repeat every bank.

The fix caused [another bug](revocation-without-a-time.md).

**Test.** `tests/coordinator/restore/test_merged_enrollments.py`.
