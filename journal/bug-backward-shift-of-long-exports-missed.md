# A shift back by two export periods was missed

`detector3/backward_shift_of_long_exports_missed`, found by a model testing the stream's rework.

- **How it showed.** With one part per 30 minutes, timestamps that went back an hour opened no incident.
- **Cause.** A jump needed two late deliveries, and the second already reached the feed's end.
- **Fix.** A delivery that continues one or two late ones without a gap confirms the jump. It is reported once
  `latest_time` moves, because the coordinators ignore it otherwise.
- **Cost.** The jump is reported with the third shifted part. No format changes.
- **Test.** In `tests/detection/test_open_regressions.py`: `test_backward_shift_of_two_export_periods_is_a_time_shift`.
- **Open.** In the first run with real processes, the incident closed after 3 of the 6 shifted hours; in one run of 0.2
  it stayed open, as it does in the test. The cause is unconfirmed: `align_clock` ends a shift at one report under 45
  minutes, and a bank that reports a round before the others appears one export period less behind.
  In the second run it opened 3 hours after the shift, and stayed open.
