# A change that outlasted a key replacement could not be accepted, and a shifted clock became the usual one

`detector5/revoked_incident_cannot_be_accepted` and `detector5/readmission_inverts_time_shift`, found by a model testing
[the fix of readmission](bug-readmission-forgets-stream-incidents.md). That fix had caused the first.

- **Symptom.** After `revoke`, `enroll` and `accept-baseline`, trust stayed at 0.36. A time shift went on unflagged after `revoke` and
  `enroll`, and its fix opened an incident.
- **Cause.** Nothing could accept the incident that the revocation had closed, and the next one repeated its period. The revocation deleted the clock.
- **Fix.** An acceptance covers the revoked incidents of its kind directly before it, and their examples are hidden, not deleted. The next
  incident starts where the revoked one ended. The clock is kept.
- **Not adopted.** Keeping the alarms through a revocation is simpler, but a revocation must end the incident.
- **Cost.** An acceptance also covers such an incident if its fault was fixed while the bank was away. If the revocation comes
  within an hour of a shift forward, the gap that the shift left can open and close a `drop` incident in one version.
- **Test.** `tests/weighting/test_readmission.py`, `tests/signature/stream/test_readmission.py`, and `test_revoked_incident_hides_examples_until_it_is_accepted`.
