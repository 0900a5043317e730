# A daily incident on a stream keeps its first rate (open)

`daily_incident_keeps_first_rate`, found by a model fixing incidents.

- **Symptom.** A 40% drop that only the daily totals show has the rate 0.25, 0.15 or 0.09 if it begins at 10:00, 14:00
  or 17:20, and still has it five days later. From midnight, it has 0.42.
- **Cause.** The first estimate averages over a partly healthy day. Why later days do not revise it was not traced.
- **Fix.** None.
- **Test.** `tests/detection/reconciliation/test_daily_rate.py`, expected to fail.
