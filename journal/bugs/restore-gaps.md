# A restore refused a damaged backup, and mishandled two changes

Found by a model testing release 0.4.

- **One flipped bit made a backup unrestorable.** A backup offered only its head, and allowed no bridge. It is now read like a data directory: an earlier complete version
  or a bridged header continues, and the loss is listed.
- **A withdrawn model returned.** A backup with a proposal kept it, although a later rollback had withdrawn the model. The restore now drops the proposal.
- **Another branch's `set-policy` or `rollback` was neither applied nor reported,** because its version was below the earlier restore's floor. `restore` and `audit` now name
  it as lost. It is not applied: the two branches conflict, and nothing says which the operator expects.

**Test.** `tests/coordinator/restore/test_dropped_versions.py`, `test_replicated_state.py`, `tests/coordinator/test_model_change.py`.
