# Evidence that took over a second was discarded

`full_size/slow_mailbox_discards_evidence`. Found by a model testing release 0.4 with 400 complete clients.

**Symptom.** 58% of the updates had no counts or matches, and three banks that dropped half of their rows were never flagged. No log said so.

**Cause.** An update took findings only by its own graph version, for one second. `simulate` turned that timeout off.

**Fix.** `client/evidence_queue.py` keeps the intervals of counts, matching and control totals until a cursor has counted them, and each update
carries all of them. A comparison continues from the last queued interval, so no slot counts twice. The queue drops what a correction, an
acceptance or the bank's other client has outdated. Both comparisons share one second, where each had its own. `simulate` uses that timeout, and
lets a late comparison finish before it advances its clock by 5 minutes.

Taking each interval once, without waiting for a cursor, was rejected on paper: a daily verdict is produced once, so a refused update would have lost it for a day.
Starting the exchange at the ingest was left to the mailbox's redesign.

A bank that replaces its latest part with each export would count as corrected in every round, so a rewrite that follows another drops nothing. Only a unit test shows that.
It concerns daily verdicts and control totals: as in 0.4, such a bank has no slot scores and no matching at any delay.

A replica that could not forward a request answered like an empty mailbox. It now marks that reply, and after three rounds without a complete
exchange the bank's log and `/readyz` report it.

**Cost.** Behind a slow mailbox, a flag comes one round later. The script had evidence in 37 of its last 40 updates, against 0 to 20%.

**Tests.** `tests/client/test_evidence_queue.py`, `tests/client/test_counterparties.py`
