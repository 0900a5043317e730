# A reissued list of overrides lost to the export before it (open in part)

`bank13/reissued_overrides_lose_to_export`, found by a model testing the rules for exports. Release 0.2 was right.

- **Symptom.** Each night an export and then a cumulative list of overrides replaced their predecessors. If the list had one more row,
  at its end, its other rows lost to the export.
- **Cause.** The last row of a file was ignored as possibly truncated if the file was shorter than all replaced files together, which
  include the previous export for an hour. The list was then a copy.
- **Fix.** A file that equals one replaced file except for its last row is not truncated.
- **Cost.** One more comparison with each replaced file of that size.
- **Open,** expected failures. In a later ingest than the export, an unchanged list has the files of a copy under a new name, and one that grows by over a third has those of a
  compaction with an unread part. Both keep their earlier position, or the second is refused. `labelled_at` decides them.
- **Test.** `tests/graph/test_delivery_histories.py::test_reissued_overrides_with_one_more_row_win_over_the_export`, and for the open
  cases `test_unchanged_or_doubled_overrides_win_over_the_export`.
