# After a restore or an outage, an incident ended with that gap

Found by a model that tested the operator's tools, in 3 of 3 runs.

**Symptom.** A backup had an open `missing_rows` incident, which closed three steps after its drop. Ten healthy hours later the backup was restored. The incident then ended at step 129, not 12,
the bank's trust fell from 0.99 to 0.76, and it deleted 2,476 of its 4,572 examples. An outage of the flagged client did the same, and so did a restore with an incident of matching.

**Cause.** The counts reported only the last three slots, however old the cursor was. Matching reported a fault's end for only three hours. The detector dates the recovery from those intervals.

**Fix.** A flagged bank whose cursor is over 15 slots behind scores the gap from its four days of counts. It searches backward for the last window with a fault, so that a pause does not pass for the end,
and sends up to 12 intervals from there in each round. Matching reports the end of its latest fault for as long as its session lasts.
With real processes, the incident now ends at step 13 after the restore, with all 4,569 examples, and at step 10 after the outage.

A restarted client had assumed that its fault lasted until the restart, although its ledger has the rows since the last verdict. It still closes the incident only on rows after the restart,
because the first histories may be those of the healthy pairs. It then searches again from the last verdict, and reports that end. With real processes and a downtime of 60 slots, the incident ends with its fault, at step 11.

**Cost.** One comparison per 15 minutes of the gap, up to 360, in each round until the incident has closed or the cursor has caught up. A gap of 992 slots with 29 references took 0.7 s, once.

**What failed.** Moving the known fault back to the last verdict, and nothing else, lost the end: the alarm closed in its first round, and only an open one recorded its end.

**Left.** A gap of over 36 hours in an incident of matching was [fixed later](long-downtime-ends-matching-incident-late.md).
The client queues only its last 24 intervals of a source. It compares once per update, so only 24 uncounted updates in a row can move an end. That was not tested.

**Tests.** `tests/reconciliation/test_restored_cursor.py`, `test_restored_incident_ends_with_its_fault`, and `test_incident_ends_with_the_last_faulty_slot_of_a_downtime`.
