# After a restore or an outage, an incident ended with that gap

Found by a model that tested the operator's tools, in 3 of 3 runs.

**Symptom.** A backup had an open `missing_rows` incident, which closed three steps after its drop. Ten healthy hours later the backup was restored. The incident then ended at step 129, not 12,
the bank's trust fell from 0.99 to 0.76, and it deleted 2,476 of its 4,572 examples. An outage of the flagged client did the same, and so did a restore with an incident of matching.

**Cause.** The counts reported only the last three slots, however old the cursor was. Matching reported a fault's end for only three hours. The detector dates the recovery from those intervals.

**Fix.** A flagged bank whose cursor is over 15 slots behind scores the gap from its four days of counts. It searches backward for the last window with a fault, so that a pause does not pass for the end,
and sends up to 12 intervals from there in each round. Matching reports the end of its latest fault for as long as its session lasts.
With real processes, the incident now ends at step 13 after the restore, with all 4,569 examples, and at step 10 after the outage.

**Cost.** One comparison per 15 minutes of the gap, up to 360, in each round until the incident has closed or the cursor has caught up. That was not timed.

**Open.** If the client also restarts, an incident of matching still ends with the gap, because a new session searches its history only by whole days. That was not attempted.
The client queues only its last 24 intervals of a source, so rounds that stall for longer while the bank keeps comparing may move an end too. That was not tested.

**Tests.** `tests/reconciliation/test_restored_cursor.py`, and `test_restored_incident_ends_with_its_fault`, whose restart is an expected failure.
