# A restart within a declared `allowed_lateness` loses a short drop

Open. It is the cost of [waiting for late files](two-late-files-flag-a-bank.md). A model confirmed it on real processes, one run each.

**Symptom.** A bank with `allowed_lateness = 7200` lost 10% of its rows for 30 minutes, and its client restarted an hour later. It got no incident. Without the restart, matching recorded the drop.
With 3600, a drop of 40 minutes and a restart 10 minutes after it, the counts still recorded it.

**Cause.** The queue of `reconciliation/deferral.py` is not stored, and a restarted bank scores only its latest window. Matching's cursor passes the slots that wait, so a restart takes them for judged.

**Not tried.** After a start, the counts could queue the windows since their cursor, and matching could judge from `allowed_lateness` before its cursor.
The wait stays, because late files within the declaration otherwise open an incident that deletes healthy examples.

**Test.** `test_drop_is_flagged_after_a_restart_within_the_allowed_lateness` in `tests/reconciliation/test_late_files.py` is an expected failure, for the counts.
