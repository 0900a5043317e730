# After a long downtime, an incident of lost credits ends before its fault

Found by a model that reviewed [the fix for a restarted client's incident](restore-extends-count-incident.md), with four banks in one process. Open; no fix was attempted.

**Symptom.** A flagged bank loses 30% of its credits until step 500, and is down from step 30 to 530. Its incident is dated to end at step 136, so 30 hours of faulty rows count as healthy.
Before that fix, it ended at step 530. Downtimes of up to 420 steps were dated right, as were lost debits, lost rows of both directions, altered rows and extra rows after 500.
A fault that continued after the restart stayed open.
On real processes, which also compare counts, losses of 30% and 6% were dated right. Both incidents had `missing_credits` too, which is the likely reason.

**Cause.** After a downtime of over 36 hours, the peers' debits of that period have no likelihood ratios. The search from the last verdict finds no evidence of the fault in them, and takes the window's first slot for its end.

**Test.** `test_incident_of_lost_credits_does_not_end_before_its_fault` in `tests/matching/test_recovery.py`, an expected failure.
