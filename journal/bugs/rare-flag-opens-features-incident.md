# An empty feature that was filled with a rare flag opened an incident

Found by a model that fixed [the features' baselines](bug-faulty-table-becomes-baseline.md).

**Symptom.** A column that was empty got the value 1 for three accounts and 0 for the others, and the bank was flagged for `binary_features`.

**Cause.** That rise was excused only by a fall of `constant_features`, but a rare flag still counts as constant. The two counts equal those of a number that turns into a flag beside an empty column, which is a fault.
The comparison with the other banks also flagged the first bank to fill a column with any flag.

**Fix.** The signature has `empty_features`. Its fall excuses the rise, and a column that most banks have empty may be a flag. The expected failure had only the two counts, and is replaced by a test on tables, with that fault as its control.

**Cost.** A bank publishes how many features it has no value for. A replica of 0.4 refuses the name, so the replicas must be upgraded first, as documented. A bank of 0.4 still has the false alarm.

**Test.** `tests/detection/test_account_baselines.py`.
