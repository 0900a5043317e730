# The baselines of the feature counts flag healthy banks (open)

`pilot/filled_column_flags_healthy_bank` and `pilot/removed_faulty_column_keeps_bank_flagged`. Found by a model testing release 0.4.

| Symptom | Cause | Planned fix |
|---|---|---|
| A bank that fills an empty column with flags or categories gets a `features` incident | `binary_features` omits empty columns, so it rises | Raise the expected count by the fall of `constant_features` |
| The incident stays after the operator removes the faulty feature | The new schema shifts the alarmed baseline to -1 | Shift no alarmed baseline down, and none below 0 |

Both change the weighting rules, after which `verify` no longer recomputes the suspicions of 0.4's versions. They wait for the other changes of the detector's rules, so that this cost is paid once.
`accept-baseline` ends both incidents.

**Expected failures.** `tests/detection/test_account_baselines.py`
