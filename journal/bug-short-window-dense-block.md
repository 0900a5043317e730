# Open: a short window opens a false phantom incident on Monday

`detector17/short_window_dense_block`, found by a model testing opening hours.

- **How it showed.** A weekday bank with a window of 77 hours and parts of 5 minutes had 13 of 336 parts flagged, with one seed of four.
- **Likely cause.** `Panel.rows_per_slot` averages over closed slots. Monday's refit lowered it from 35.6 to 11.6.
- **Open.** No fix has been attempted. Left to try: average over the slots that the calendar expects to have rows.
- **Test.** `test_monday_is_no_dense_block`, an expected failure.
