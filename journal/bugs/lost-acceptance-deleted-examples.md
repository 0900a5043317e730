# A lost `accept-baseline` deleted the examples of the accepted period

Suspected by a model testing the operator's tools, together with [a flag that stayed](restore-loses-acceptance.md). Only a unit test showed it.

**Symptom.** A restore opened an accepted incident again. When it closed, it counted as fixed, and the bank deleted the examples of that period.
On real processes whose drop went on, the incident stayed open and nothing was deleted, for the stream and for counts (one run each).

**Cause.** `record_examples` knew only the incidents of the latest version.

**Fix.** Since d4ce91c9, the examples' origin keeps the last 16 accepted incidents. One that repeats them after a restore deletes nothing, like a revoked one.

**Cost.** Training still skips its period while the bank's entry lists it.

**Test.** `test_incident_whose_acceptance_a_restore_has_lost_deletes_nothing` in `tests/client/test_example_retention.py`.
