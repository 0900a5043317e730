# An accepted change that recurs each day deleted examples

A regression of b48045b8, in no release. Found on real processes by a model that tested that commit.

**Symptom.** Amounts were scaled for 5 hours a day, and accepted while the client was stopped. The next day's hours opened and closed an incident, which deleted over 40% of the examples.

**Cause.** The commit ended an acceptance after 36 healthy slots. [The bug that it addressed](acceptance-hides-later-fault.md) has the runs.

**Fix.** 124ca54e reverted it.

**Test.** That commit added one to `tests/detection/test_acceptance.py`, which fails with b48045b8.
