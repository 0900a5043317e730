# `missing-rows.parquet` was wrong if the rows were not in time order

Found by a model testing real processes.

- **How it showed.** With a history file sorted newest first, or after a compaction, the report of a drop said "expected 0, observed 1,395", and named no cause.
- **Cause.** Both compared periods came from `locate_period`, which follows the running maximum of the timestamps. That skips all rows after the newest one.
- **Fix.** The range also spans every sampled row whose timestamp is in the period.
- **Cost.** Two more reads of 65,536 timestamps per report. In shuffled rows the range is the whole window, so fewer sampled rows are in the period, and a small gap shows less.
- **Test.** `test_report_does_not_need_rows_in_time_order` in `tests/repair/test_missing_rows.py`.
