# A compaction of a Delta table undid the repair of a closed incident

Found by a model testing real processes. Release 0.4 has it too.

- **How it showed.** After `OPTIMIZE`, none of 695 duplicates was hidden any more, and `repair-report.parquet` was deleted.
- **Cause.** `locate_period` follows the running maximum of the timestamps. The compaction wrote the newest files first, so the incident's range was empty.
- **First fix.** If that range has no row of the period, the period's own timestamps give the range, provided that over half of that range is in the period. In one rerun with real processes, all 695 stayed hidden.
- **What was rejected.** Always extending the range to every row of the period hid 161 to 164 of 164 copies in process, also in rows sorted by sender. But after a late backfill that range spans healthy rows,
  which the incident's filter would then judge, and can leave no rows as its baseline. That risk was not measured.
- **Second fix.** One range missed rows after a Z-order, a compaction by partition or an `UPDATE` (314 of 695 stayed hidden), and kept only the first of several reversed incidents.
  So an incident also has the rows with its timestamps, wherever they are (`find_displaced_rows`). The range stays, because only it finds a replay of old rows.
  With real processes, all 695 stayed hidden after a compaction, a Z-order and an `UPDATE`, in one run each.
- **Cost.** If a sample shows that over 2% of an incident's rows are outside its range, each fit scans the timestamps, judges all of the incident's
  rows again, and holds their indices. This was not timed at scale.
- **Tests.** `test_copies_stay_hidden_after_a_compaction_has_reordered_the_parts` and `test_copies_of_closed_incidents_are_hidden_in_any_row_order` in `tests/repair/test_stream.py`;
  `test_closed_incident_keeps_its_repair_after_a_compaction` in `tests/client/test_recurring_repair.py`.

**Still open**, the first two with expected failures in `tests/repair/test_stream.py`:

- A closed incident's rows with timestamps from before it are not found once a compaction has scattered its rows: neither position nor time shows their delivery.
- An open incident's range can cover the healthy history. Its copies are hidden, but the unrepaired share is 0.9 instead of 0.2, so the trust
  stays lower. Selecting by timestamps alone would lose the replays of old rows that this range finds.
- Phantoms whose only defect is an id out of order: 163 of 164 are hidden in time order, 161 in two partitions, and 0 in four other orders.
