# A daily incident kept its first rate

`daily_incident_keeps_first_rate`, found by a model fixing incidents.

- **Symptom.** A 40% drop that only the daily totals show had the rate 0.25, 0.15 or 0.09 if it began at 10:00, 14:00
  or 17:20, and still had it five days later. From midnight, it had 0.42. With full windows, the drop from 14:00
  reached 0.30 after six days.
- **Cause.** The first estimate averages over a partly healthy day. On a stream, a fault that an incident explains was
  not published again, even if that incident was its own. With full windows, every later estimate included the first day.
- **Fix.** While an incident of the same sign is open, the fault is published at a level of 1, which adds no evidence
  but carries the rate. Later estimates leave out the day of the onset. The incident's rate is the mean over its days:
  0.15, 0.28, 0.33 and 0.35 for the drop from 14:00.
- **Cost.** The incident's mean deviation falls from 9 toward 4.8 on a stream.
- **Test.** `tests/reconciliation/test_rates.py`.
