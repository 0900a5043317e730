# The upgrade tests skipped without the released commit

K48, found by a model reviewing the code.

- **Symptom.** In a shallow clone they passed without running, and none covered release 0.2.
- **Cause.** `pytest.skip` in the fixture.
- **Fix.** It fails and names `git fetch --unshallow`. The live upgrade, the banks' upgrade, the backup and
  the way back run for both releases.
- **Cost.** About 4 more minutes of one test worker.
- **Tests.** `tests/upgrade/`.
- **Still open,** expected to fail: the checker accepts altered reconciliation scores, and altered suspicions after
  an upgrade (`tests/faults/test_checker_limits.py`). No test shows that local crashes keep the page cache.
- **Why it stays open.** An independent recomputation is a second implementation of reconciliation, which has 2,400 lines of
  float32 statistics that no specification fixes to the bit, and a second one of the detectors of rules 1 and 2. It was not attempted. The
  harness runs the product's `verify` instead, which catches a replica with a wrong state, but not a wrong rule.
- **Left to try.** After an upgrade, the checker needs no earlier detector if it starts its own from the first detector state of rules 3,
  which is published. That needs a decoder from that state to the checker's records, and would still trust the migration. It was not written.
