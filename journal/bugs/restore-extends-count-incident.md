# After a restore, an incident of counts ends at the restore

Found by a model that tested the operator's tools, in 3 of 3 runs. **Open, and not attempted.**

**Symptom.** A backup had an open `missing_rows` incident, which closed three steps after its drop. Ten healthy hours later the backup was restored. The incident then ended at step 129, not 12,
the bank's trust fell from 0.99 to 0.76, and it deleted 2,476 of its 4,572 examples.

**Cause.** `create_slot_interval` reports only the last three slots, however old the cursor is. The detector dates the recovery from that interval, and the bank deletes the examples of the whole period.

**Left to try.** While its incident is open, the bank could score the slots after the cursor from its four days of counts, and send them as several intervals, as the stream does.
Moving only the interval's start would call slots healthy that were never scored.

**Test.** The expected failure in `tests/reconciliation/test_restored_cursor.py`. It shows the cause, and not the deletion.
