# With dates only, a fault cost no trust, or that of a whole day

`detector8/dated_fault_costs_no_trust` and `detector8/dated_fault_at_midnight_costs_whole_day`, found by a model testing banks with dates only.

- **How it showed.** 16 hours of swapped rows within one date left trust 1. 45 minutes across midnight cost a day's share.
- **Cause.** The faulty share came from the incident's times, which are midnights.
- **Fix.** The detector counts the incident's faulty slots, and spreads them over its dates. A correction is measured on the worst
  4 consecutive slots of those dates, since their mean includes healthy hours.
- **Cost.** A field of detector state 4; weighting rules 3 changed. Parts of 10 or 15 minutes can count as one slot, so their share is too low by
  that factor, within a day of the dates' span. A partial correction restores no trust. The pairs' lookback still uses the incident's times.
- **Test.** `tests/signature/stream/test_dated_trust.py`.
- **Open.** At such a bank with 15-minute parts, two hours of amounts times 100 opened no incident in process, where 5-minute parts do. The scores
  were 1.5 in place of 4. The likely cause is that a delivery of under 4 mean slots is one slot, and so a surge. No fix was attempted; dividing
  deliveries by their rate per date is left to try. `test_fault_in_parts_of_15_minutes_lowers_trust_as_in_parts_of_5` is a strict xfail.
