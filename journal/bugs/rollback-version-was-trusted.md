# Nothing checked a manifest's `rollback_version`

Found by a model that checked the core's history, from the code. Its own checker recomputed the field and found no wrong value.

**Symptom.** The field lowers the clip bound of earlier updates. `verify` and the fault checker both read it from the manifest, so a wrong value would have excused wrong clipping.

**Cause.** The rule was added to both together with the product's, which publishes its input.

**Fix.** `verify` requires the parent's value, or the version's own number if the operator has amended it. The fault checker requires the value that follows from the recorded requests.

**Not covered.** The first manifest after those of 0.4 has no parent's value to compare with. `verify` cannot tell a change of the policy from a rollback to the same model.

**Tests.** `test_invented_rollback_version_is_detected` in `tests/simulation/results/test_verification.py`, and `invent_rollback_version` in `tests/faults/test_checker.py`.
