# Matching opens no incident for a fault that ended during a downtime

Open: a fix was undone. Left open by [judging a downtime's rows](restart-misses-an-append.md).

**Symptom.** A bank lost 30% of its rows in the steps 9 to 17, and was down from step 8 to 30. It got no incident, so those rows counted as healthy.

**Cause.** The scan found the fault and its end, but a verdict described only the present.

**Attempt (4bf06ad7).** In the first hour after a start, an ended alarm that no verdict has reported is reported for one round, with the usual checks of the peers. The next round closes it at its end.
It is skipped if one of the bank's incidents reaches its onset.

**Measured.** Matching alone on ten seeds of `clearing_network` with direct debits (201-204, 206, 208, 214-217), with all 40 banks down three times for 13 to 18 hours, one run each.
It recorded three ended faults, and the first slots of two that continued. It flagged one healthy bank for one round, for 2 slots of rows.

**Left.** Of several faults in one downtime, only the last is recorded. In the same runs, two healthy banks of seed 214 got an open `unrecorded_rows` at a restart, as they do without this change.
Those two are not diagnosed.

**Cost.** Rows of the downtime that are still late at the restart look like an ended fault. A model tested that on real processes: all three counterparties of a stopped bank paused for an hour, and then drained their backlogs at a third of their pace.
The bank got a closed `unmatched_rows` incident for the 8 slots that were outstanding, which deletes their examples. It got none if it kept running, or before this change. In one process, a pause of three of four counterparties opened none.
There, a backlog of the bank's own that had not begun to drain 50 minutes after the restart, and two hours after its pause, opened one for 2 slots.

**Undone.** That cost is [lost data](restart-beside-backlogs-deleted-examples.md) at a healthy bank, which is worse than keeping the examples of a fault that is over. At the restart, late rows and lost rows look alike.

**Test.** `test_fault_that_ends_during_a_downtime_is_recorded` in `tests/matching/test_restarts.py` is its expected failure.
