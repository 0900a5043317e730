# A suspended bank got a false drop

Open. Seen once, in the live upgrade of 2791cd29, which ran beside the test suite. The run of 13de7c9a did not show it, so it may be a regression.

**Symptom.** The healthy `bank-002` was suspended for four parts. Its second update after `resume` had an interval of matching from the start of the suspension, with `unrecorded_rows` at 6.0 and a rate of 0.42.
That opened a `drop`, which the same version closed, with its end at its start. The bank's trust stayed 1.0, but the incident remains as `rows_missing`. Every true row was there.

**Cause.** Unknown. The interval ends at the midnight of the bank's data. Whether the suspension or that date matters was not tested.

**Test.** No expected failure, because it was not reproduced. The check "only the three faults were incidents" of `python -m tests.upgrade.scenario` showed it.
