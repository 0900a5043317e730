# A lost `accept-baseline` kept a healthy bank flagged, or deleted its examples

Suspected by a model testing the operator's tools. A restore of a backup from before an `accept-baseline` opens that incident again, but the bank has already acted on the acceptance.

**Symptom.** On real processes, an accepted drop of 50% had ended before the restore. The reopened incident was still open 110 healthy steps later, at a trust of 0.01.
If such an incident does close, it counts as fixed, and the bank deletes the examples of the accepted period. Only a unit test showed that.
If the drop went on, the incident stayed open and nothing was deleted, for the stream and for counts (one run each).

**Cause.** The stream's monitor was fitted again after a new acceptance, but not after a lost one. Its history began at the onset, so the open incident excluded all of it.
`record_examples` knew only the incidents of the latest version.

**Fix.** The monitor records the acceptance that it was fitted with, and is fitted again if that disappears. The examples' origin keeps the last 16 accepted incidents.
One that repeats them after a restore deletes nothing, like a revoked one. Training still skips its period while the bank's entry lists it.

**Cost.** One scan of the window after such a restore. The reopened incident ends at the restore at the earliest, because the slots before it were scored against the accepted baseline.

**Tests.** `tests/signature/stream/test_lost_acceptance.py`, and `test_incident_whose_acceptance_a_restore_has_lost_deletes_nothing` in `tests/client/test_example_retention.py`.
