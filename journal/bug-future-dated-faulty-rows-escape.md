# Faulty future-dated rows are not tested (open)

`detector3/future_dated_faulty_rows_escape`, found by a model testing the stream's rework.

- **How it showed.** Each part had 60% invented or duplicated rows dated 30 days ahead, and the bank kept trust 1.
- **Cause.** `_score_batches` holds any number of future-dated rows untested until the feed reaches their time.
- **Fix.** Not attempted. Scheduled payments are future-dated too, so a fix needs a statistic with its own baseline and
  a measured rate of false incidents. docs/detection.md lists the limit.
- **Cost.** None.
- **Test.** In `tests/detection/test_open_regressions.py`: `test_future_dated_phantom_rows_are_an_incident`, a strict xfail.
