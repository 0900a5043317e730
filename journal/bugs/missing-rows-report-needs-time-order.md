# `missing-rows.parquet` was wrong if the rows were not in time order

Found by a model testing real processes.

- **How it showed.** With a history file sorted newest first, or after a compaction, the report of a drop said "expected 0, observed 1,395", and named no cause.
- **Cause.** Both compared periods came from `locate_period`, which follows the running maximum of the timestamps. That skips all rows after the newest one.
- **Fix.** If a sample shows that the range lacks rows of the period, or mostly has others, the rows are selected by their timestamps.
- **First attempt.** The range also spanned every sampled row of the period. In shuffled rows that is the whole window, so fewer sampled rows were in the period, and a small gap showed less.
- **Cost.** Up to two scans of the timestamps per report, if the rows are out of order.
- **Tests.** `test_report_does_not_need_rows_in_time_order` and `test_report_is_the_same_in_any_row_order` in `tests/repair/test_missing_rows.py`.
