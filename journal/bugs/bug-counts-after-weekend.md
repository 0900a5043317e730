# Counts flagged what a bank books early or late on every banking day

A model testing release 0.4 on unseen traffic reported false `extra_rows` and `missing_credits` at large banks.

**Symptom.** On synthetic counts of a large bank, three hours of early bookings or late credits opened an incident, although two earlier days had the same.
Whether the reported alarms have this cause is unknown.

**Cause.** The baseline is the last two days, which on a Monday are the weekend. With the routine on all days, 0.4 flagged none of 6 cases. Without it on the
last two, it flagged 7 of 8.

**Fix.** `reconciliation/routines.py` keeps, by time of day, the significant excess and one-sided deficit of all four days of healthy slots, and tolerates twice that.
`missing_rows` is unchanged.

**Cost.** A fault that recurs at the same time of day, and was not flagged before, is tolerated by those three statistics. Recall on streams was not measured again.
A routine that none of the four days had is still flagged. Its counts equal those of a fault in those hours, so no test of counts can flag only one of the two:
the test below requires the incident for that input.

**Test.** `tests/reconciliation/test_banking_days.py`
