# A clock that was corrected during a restart looked like a silent feed

Found by a model that reviewed the fix for steps of a running client's clock.

**Symptom.** A real client's clock was two hours slow, and was corrected while it was stopped. Its trust fell to 0.25 until the next part, and a later part would have opened `stale`.

**Cause.** The feed's deadlines are on the wall clock and are stored. The offset from the monotonic clock, and the steps found so far, were not.

**Fix.** `clock-steps.json` stores both, with the boot id. Across a reboot the monotonic clock says nothing, so the offset from the time in the replicas' latest signed header takes its place.
The same run keeps trust 1.

**Cost.** One small file is written per delivery. After a reboot and until the next delivery, a version that is over 15 minutes old defers `stale` by its age.

**Left.** A step of the bank's and the replicas' clocks together, across a reboot, is a downtime.

**Tests.** `tests/client/test_report_continuity.py`
