# Weak faults at two counterparties flagged a healthy bank

Found by a model in [the replays of matching](../matching-false-alarms.md).

**Symptom.** Two banks that trade mostly with a hub dropped 6% of their rows, and the hub was flagged for phantoms of 2%.

**Cause.** A peer reports no episode unless most of its own peers show it. An alarm had to remain only without one peer, and summed over all of them.

**Fix.** No alarm opens while all but the two most discordant peers have a log likelihood ratio of 5 against it. A lost partition is exempt: over half of those two pairs' rows are unmatched.

**Cost.** A fault that is confined to two pairs, and to under half of their rows, opens no incident by matching. If the other peers have too few rows to refute it, the bank is still flagged.

**Test.** `tests/matching/test_timing.py`
