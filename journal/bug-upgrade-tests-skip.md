# The upgrade tests skipped without the released commit

K48, found by a model reviewing the code.

- **Symptom.** In a shallow clone they passed without running, and none covered release 0.2.
- **Cause.** `pytest.skip` in the fixture.
- **Fix.** It fails and names `git fetch --unshallow`. The live upgrade, the banks' upgrade, the backup and
  the way back run for both releases.
- **Cost.** About 4 more minutes of one test worker.
- **Tests.** `tests/upgrade/`.

## An upgraded consortium's suspicions

- **Symptom.** The checker accepted any suspicion, flag and trust after a version of earlier rules.
- **Fix.** It decodes the first detector state of the current rules into its own records, and continues from there. It still trusts
  the versions of the earlier releases, and the one that migrates their state.
- **Tests.** `tests/faults/test_documented_weights.py::test_suspicions_are_recomputed_from_the_first_state_after_earlier_rules`, and the
  rolling upgrades in `tests/upgrade/test_replicas.py`.

## Still open

The checker accepts altered reconciliation scores (`tests/faults/test_checker_limits.py`, expected to fail). An independent recomputation
is a second implementation of reconciliation, which has 2,400 lines of float32 statistics that no specification fixes to the bit. It was not
attempted. The harness runs the product's `verify` instead, which catches a replica with a wrong state, but not a wrong rule.

No test shows that local crashes keep the page cache.
