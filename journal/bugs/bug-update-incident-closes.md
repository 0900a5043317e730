# An `update` incident closed while the fault continued

`clients/update_incident_closes_during_fault`. Found by a model testing the first commits of this round.

**Symptom.** Among three banks, a sender of oversized updates had full trust in 3 of every 7 rounds.

**Cause.** An alarmed bank is no reference, and under three references the tests were off, which counted as healthy evidence.

**Fix.** An alarm's end is tested against any unalarmed banks, and without one it stays. This is in `weighting_rules` 5.

**Test.** `tests/detection/test_updates.py`
