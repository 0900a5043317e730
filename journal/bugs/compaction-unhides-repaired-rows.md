# A compaction of a Delta table undid the repair of a closed incident

Fixed if the incident's rows stay adjacent, and otherwise open. Found by a model testing real processes. Release 0.4 has it too.

- **How it showed.** After `OPTIMIZE`, none of 695 duplicates was hidden any more, and `repair-report.parquet` was deleted.
- **Cause.** `locate_period` follows the running maximum of the timestamps. The compaction wrote the newest files first, so the incident's range was empty.
- **Fix.** If that range has no row of the period, the period's own timestamps give the range, provided that over half of that range is in the period. In one rerun with real processes, all 695 stayed hidden.
- **What was rejected.** Always extending the range to every row of the period hid 161 to 164 of 164 copies in process, also in rows sorted by sender. But after a late backfill that range spans healthy rows,
  which the incident's filter would then judge, and can leave no rows as its baseline. That risk was not measured.
- **Open.** An incident is one range of rows, and later incidents have later ranges. So faulty rows become visible again after a Z-order, a compaction by partition or an `UPDATE` that scatters them,
  and a compaction that reverses several incidents keeps the repair of only the first. A fix needs a set of rows per incident.
- **Test.** `test_copies_stay_hidden_after_a_compaction_has_reordered_the_parts` in `tests/repair/test_stream.py`, with an expected failure for scattered rows.
