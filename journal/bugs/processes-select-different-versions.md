# The client, `predict` and `serve` selected different versions

`serving/predict_undoes_rollback_in_serve`, `pilot/predict_reinstates_revoked_version`, `state/full_disk_hides_rollback_from_serve`,
`pilot/pin_of_earlier_model_freezes_serve`, `state/damaged_pin_unpins_bank`. Found by models testing release 0.4.

**Symptom.** `serve` returned to a withdrawn version, or stayed on it and was ready. A flipped bit ended a pin. A pin that the bank could not apply
was confirmed, and froze `serve`.

**Cause.** The copies of the versions were also the record of the selection. Any process overwrote them without a lock, and one that was
missing or damaged counted as "none". `select_version` and `load_serving_version` had different rules.

**Fix.** See [version-selection.md](../version-selection.md). `pin-version` refuses a version whose columns or network the bank lacks.

**Cost.** `serve` answers 503, and live scores pause, while a pinned version is missing or its features are being ingested.

**Test.** `tests/client/scoring/test_version_histories.py`, and the tests of pins in `tests/client/scoring/test_gate.py`.

A tester's `clients/standby_misses_accepted_version` had the same cause: the end of a pin named no version, so a client that missed the pin accepted nothing.
The record now has `accepted_version`.
