# A partial restore of 0.4's directories dropped an erasure

Found by a model that tested the fix of [the inventory](confirmed-state-outside-inventory.md).

**Symptom.** An erasure that only the replicas without a `--source` had was missing after they had joined.

**Cause.** A joining replica repeats the directives in its checkpoint. Release 0.4 has them only in etcd's database, which the replica gives up first.

**Fix.** When it compares its data with another epoch, it copies those records from the database into its checkpoint, with the code that `restore` uses for its inputs.

**Cost.** One temporary etcd at that start. As in a restore, the database is read without its log, so it can lack the last moments before a kill. **That is still open,**
with an expected failure. The first test raced with etcd's periodic commit and failed once in CI, so it now commits the databases first.

**Test.** `tests/coordinator/api/test_directives.py`.
