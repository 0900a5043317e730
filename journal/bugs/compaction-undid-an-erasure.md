# A compaction made an erased account a new customer's

Found by a model that reviewed the fixes, on real processes.

**Symptom.** A customer was removed from the accounts and erased, but a Delta table kept their transfers. After an append and `OPTIMIZE`, 30 new
examples showed the customer. That happened in S3, and on a local disk if the graph store was rebuilt.

**Cause.** A compaction's file had a delivery time after the erasure. Only a later write time made that doubtful, and it came from a local `stat`,
which finds no object. In a rebuilt store, both times were equal.

**Fix.** A snapshot records which parts are compactions, and an erasure takes their rows for old ones.

**Cost.** A new customer with an erased id is not captured once their transfers are compacted. That was already so on a local disk.

Other rewrites [still do](rewritten-file-undoes-an-erasure.md).

**Test.** `test_compaction_makes_no_erased_account_a_new_customer` in `tests/tables/sources/test_objects.py`.
