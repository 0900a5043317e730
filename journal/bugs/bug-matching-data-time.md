# Matching took old, moved or future rows for the present

`matching/backfill_of_old_history_flagged_as_phantom`, `merged_old_parts_flagged_by_matching` and `future_dated_rows_disable_matching`.
Found by a model testing release 0.4.

**Symptom.** A backfill or a merge of old parts opened a `phantom` incident that was dated days back. Standing orders turned matching off.

**Cause.** Every appended row counted as live, and the history ended at a fixed quantile of the timestamps.

**Fix.** `matching/clocks.py` follows the live rows. Rows over 36 hours behind them can match, but are no evidence. Rows from before the window's start that
arrive with an expiry have only moved, and are skipped. The history ends before the sparse tail of future dates. The published times are now rounded to
slots, and the rate to two digits: `end_time` had been the second of a real transfer.

**Cost.** Matching no longer sees a replay of rows that are over 36 hours old.

**Tests.** `tests/matching/test_timing.py`
