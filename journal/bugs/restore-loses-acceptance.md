# A lost `accept-baseline` kept a healthy bank flagged

Suspected by a model testing the operator's tools. A restore of a backup from before an `accept-baseline` opens that incident again, but the bank has already acted on the acceptance.

**Symptom.** On real processes, an accepted drop of 50% had ended before the restore. The reopened incident was still open 110 healthy steps later, at a trust of 0.01.

**Cause.** The stream's monitor was fitted again after a new acceptance, but not after a lost one. Its history began at the onset, so the open incident excluded all of it.

**Fix.** The monitor records the acceptance that it was fitted with, and is fitted again if that disappears. The incident can then close, which [must not delete examples](lost-acceptance-deleted-examples.md).

**Cost.** One scan of the window after such a restore. The reopened incident ends at the restore at the earliest, because the slots before it were scored against the accepted baseline.

**Test.** `tests/signature/stream/test_lost_acceptance.py`.
