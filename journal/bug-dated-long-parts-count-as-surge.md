# With dates only, parts of 15 minutes hid scaled amounts

Found in process by a model fixing the trust of banks with dates only.

- **How it showed.** Two hours of amounts times 100 opened no incident, where 5-minute parts do. A closed incident cost a third of its trust.
- **Cause.** Deliveries of under 4 mean slots were one slot, and so a surge, which widens the error.
- **Fix.** They are divided from a geometric mean of 1.5 slots, or of 2.5 until that mean covers a day's rows.
- **Cost.** On its first day, a bank with 5-minute parts and busy hours of over 2.5 times its mean counts them as several slots.
  The mean is lower than the true period, so such a part can still be a surge in the busiest hours.
- **Test.** `test_fault_in_parts_of_15_minutes_lowers_trust_as_in_parts_of_5`.
