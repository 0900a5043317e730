# A faulty table became the baseline of the feature columns

`pilot/second_faulty_column_becomes_baseline` and `pilot/lost_state_closes_feature_incident`. Found by a model testing release 0.4.

**Symptom.** The incident closed although a column was wrong, and the corrected table opened a new one that only `accept-baseline` ended.

**Cause.** During an incident, findings in other columns were discarded, because the baseline is then old and they may be drift. Without a profile, the present table counted as healthy.

**Fix.** The monitor also keeps the previous table during an incident. Another column is faulty if it differs from both, which drift does not cause. A client without a profile,
at a bank with an open incident of its columns, keeps reporting the fault until a table reverses a change that would be a fault.

A model that tested this fix showed that a second wrong join passed for the correction of the first, so joins no longer count as one.

**Cost.** After a wrong join, or if the table was corrected while the profile was lost, the incident needs `accept-baseline`, and the message says so. A second fault in that state can look like the correction.

**Test.** `tests/client/test_feature_monitor.py`
