# A bank that missed a rollback kept the withdrawn model

`pilot/offline_bank_ignores_rollback`, `serving/missed_rollback_keeps_withdrawn_model`, `state/set_policy_hides_rollback`,
`pilot/untrained_network_replaces_scores`, `pilot/rollback_loses_alerts_to_bad_rate`. Found by models testing release 0.4.

**Symptom.** After a downtime, the gate held back every version after a rollback, or blended the withdrawn model into them. An untrained network
scored after a change of `hidden_size` and back. A rollback after a bad learning rate cut one bank's alerts from 39 to 1.

**Cause.** The bank inferred a rollback from the last 8 headers, and a network's age from its own accepted version. It adapted a rollback with the
present `[training]`.

**Fix.** It reads the header's `Lineage`. It downloads a rollback that it has missed, accepts that, and tests the latest version against it. It
does the same with the last version before an untrained network. A republished version is adapted with the settings that trained it.
Where a header has no lineage, `LineageTracker` follows the parents' digests back to the last version that the bank knows.

**Cost.** One more download and epoch after a missed rollback. Under replicas of 0.4, one request per missed version, and 15 at a first start.

**Test.** `tests/client/scoring/test_version_histories.py`, `tests/client/test_averaging.py`.
