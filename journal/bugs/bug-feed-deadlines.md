# A feed's deadline moved without a delivery, and not with the clock

`matching/account_updates_hide_silent_feed` and `clock_correction_opens_stale_incident`. Found by a model testing release 0.4.

**Symptom.** After a loss of its state, a dead feed was never `stale` while the accounts table changed. Setting a slow clock right opened a `stale` incident.

**Cause.** Before the first append, each snapshot counted as a delivery. Deadlines are wall-clock times, and nothing noticed a step of that clock.

**Fix.** The initial deadline is kept while the transfers are unchanged. The client compares its wall clock with the monotonic one, and reports `observed_at`
without steps of 15 minutes or more, until the feed has new deadlines.

**Cost.** A step while the client is stopped still counts as silence. A restart renews the initial deadline once.

**Tests.** `tests/signature/stream/test_incident_extents.py`, `tests/client/test_report_continuity.py`
