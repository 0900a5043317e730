# The baselines of the feature counts flagged healthy banks

`pilot/filled_column_flags_healthy_bank` and `pilot/removed_faulty_column_keeps_bank_flagged`. Found by a model testing release 0.4.

| Symptom | Cause | Fix, in weighting rules 5 |
|---|---|---|
| A bank that filled an empty column with flags or categories got a `features` incident | `binary_features` omits empty columns, so it rose | Its baseline rises as far as `constant_features` falls at the same time |
| The incident stayed after the operator removed the faulty feature | The new schema shifted the alarmed baseline to -1 | No alarmed baseline is shifted down, and none stays below 0, which also ends 0.4's incidents |

**Cost.** If a healthy constant feature is removed during an incident, the count no longer shows the faulty one. The bank's own test of its columns still reports an emptied column.

**Not covered.** A column that is filled with a very rare flag stays constant, so it still raises `binary_features` alone.

**Test.** `tests/detection/test_account_baselines.py`
