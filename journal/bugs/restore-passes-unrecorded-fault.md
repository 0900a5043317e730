# A restore passes a faulty version whose hold the bank has not stored

Open. Found by a model. It remains after the fix of [the restore of a held-back version](restore-passes-held-version.md).

**Symptom.** Training recovers from a fault without a rollback, and a restore then returns to a faulty version. It passes the gate untested at a bank that was offline or pinned throughout the fault, or that restarted at its end.

**Cause.** `VersionGate` keeps its latest held-back version in memory, and stores the range only when the same instance accepts a later version. Without that range, a restore that has lost the accepted version counts as a rollback.

**Test.** `test_restore_of_a_faulty_version_is_tested_although_no_rollback_followed_the_fault` in `tests/client/scoring/test_version_histories.py`. Those three cases are expected failures, and a bank that stayed online passes.
