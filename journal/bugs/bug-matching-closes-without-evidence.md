# Matching closed incidents without healthy evidence

`matching/weekend_closes_matching_incident`, `peer_restarts_close_matching_incident`, `restart_closes_incident_of_lost_credits`,
`takeover_closes_matching_incident` and `second_takeover_reopens_matching_incident`. Found by a model testing release 0.4.

**Symptom.** An incident closed as fixed after a weekend, a restart of the bank or of its peers, or a takeover. A second takeover opened an old one again.

**Cause.** The sums are computed again in each round, and no alarm in them was reported as healthy, also if their rows had expired or been discarded.
A restart resumed every fault as one of credits, which the healthy direction then refuted. A client kept its exchange while the other one reported.

**Fix.** An alarm that vanishes without an end is assumed from its onset, until the remaining rows refute it. The verdict's token records the direction, so a
restart resumes it. A client starts a new session after any update of the other client.

**Cost.** An alarm that late rows take back lasts until 7 slots after its onset. A takeover exchanges the histories again.

**Tests.** `tests/matching/test_recovery.py`, `tests/client/test_counterparties.py`
