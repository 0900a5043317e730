# After over 36 hours of downtime, an incident of matching ended too late

Left open by [an earlier fix](restore-extends-count-incident.md). A model found the further cases while it reviewed this one, with up to five banks in one process.

**Symptom.** A drop ended in step 25, and the client was down from step 24 to 520. The incident ended 36 hours before the restart, so the bank deleted the healthy examples in between.
After five days, at banks that usually lack 1% to 5% of each other's rows, it did not close within 70 slots, or it closed and reopened.

**Cause.** Only the ledger's 36 hours could date the end. And the rate of an incident of over four days was subtracted from every day of the history, so the usual share became 0.

**Fix.** `fault_ends.py` scores the histories' rows since the last verdict at the incident's rate, and takes the end of the last period with an alarm's evidence, without any one peer.
`estimate_daily_rates` takes the usual share from the best day, if that has under half of the rate.

In eight runs with downtimes of 650 to 1,350 slots and rates of 10% to 30%, six ends were exact, one was 7 slots early at 10%, and a fault that continued stayed open.
Real processes were not run.

**Cost.** The histories' rows since the last verdict stay in memory for an hour, or while the end is unknown. A fault that falls below half of its rate for a whole day can become the baseline at a restart.

**What failed.** The first version ended an incident at its last verdict if the fault outlasted the restart, but its rows had expired over a weekend. A known fault's slot now follows the window.

**Tests.** In `tests/matching/test_recovery.py`: `test_incident_ends_with_the_last_faulty_slot_of_a_downtime`, `test_usual_differences_keep_no_incident_open_after_five_days_of_downtime`
and `test_incident_that_closes_after_a_restart_and_a_weekend_covers_its_fault`.
