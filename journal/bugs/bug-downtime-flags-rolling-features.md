# A downtime flagged rolling sums as misjoined

Found by a model testing release 0.4, with two sums over 7 days and a client that missed 7 exports.

**Cause.** The test of wrong joins expected the rank correlation of consecutive tables, however many lay between the two. The baseline then froze, so no later table ended the incident.

**Fix.** The first ingest after a start may follow any number of tables, so only columns that never change count as stable in it, and it teaches no stability. The gap cannot be
measured: a replaced file leaves no trace of its earlier revisions.

**Cost.** A wrong join of only changing columns is missed if it begins with that table.

**Lead, not tested.** The baseline also ages during a real wrong join. If that outlasts the window of most columns, the corrected table may need `accept-baseline`.

**Test.** `test_rolling_sums_lose_their_order_during_a_downtime` in `tests/client/test_feature_monitor.py`
