# After a long downtime, an incident of lost credits ends before its fault

Found by a model that reviewed [the fix for a restarted client's incident](restore-extends-count-incident.md), with four banks in one process.

**Symptom.** A flagged bank loses 30% of its credits until step 500, and is down from step 30 to 530. Its incident is dated to end at step 136, so 30 hours of faulty rows count as healthy.
Before that fix, it ended at step 530. Downtimes of up to 420 steps were dated right, as were lost debits, lost rows of both directions, altered rows and extra rows after 500.
A fault that continued after the restart stayed open.
On real processes, which also compare counts, losses of 30% and 6% were dated right. Both incidents had `missing_credits` too, which is the likely reason.

**Cause.** After a downtime of over 36 hours, the peers' debits of that period have no likelihood ratios. The search from the last verdict finds no evidence of the fault in them, and takes the window's first slot for its end.

The peers' statuses had no rows of those ages, which reads as all debits in flight. A restart at a closed bank had a like effect: its history ended earlier than its peers', so every debit counted as delayed.
And an incident that closed in a slot without rows ended too early by the idle slots, which the data clock lacks.

**Fix.** The search for the end uses the pair's baseline at ages without rows. A pair's offset no longer makes its rows delayed. The end is counted from the data clock's own slot.

**What failed.** Removing the offset before `_has_originator_times` cost three healthy banks of `clearing_network:215` their tolerance for hidden direct debits, and a restart flagged them.
That test depends on lagging pairs by accident, so it still gets the uncorrected counts. No unit test shows this.

**Cost.** One more match of a shifted pair's history.

**Tests.** In `tests/matching/test_recovery.py`: `test_incident_of_lost_credits_does_not_end_before_its_fault`, `test_restart_while_closed_neither_closes_nor_backdates_lost_credits`
and `test_incident_that_closes_after_a_restart_and_a_weekend_covers_its_fault`.
