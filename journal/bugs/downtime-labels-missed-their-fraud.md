# Labels of a downtime got no example of their fraud

`clients/downtime_labels_miss_their_fraud`. Found by a model testing release 0.4.

**Symptom.** After 9 days down, 0 of 320 labelled accounts had an example that showed the fraud, and the scores found 0 of 40 new frauds.

**Cause.** A label was captured from the previous snapshot, however long before the label that ended.

**Fix.** Dated labels of more than a day after it are also captured from the new snapshot, day by day, in about 16 captures at most. Now 320 of 320, and 40 of 40.
An undated label has no time to cut at, and stays as it was.

**Cost.** A bank with weekly deliveries captures as often as one with daily ones. The benchmark `late_labels`, `fraud_only`, has AUPRCs of 0.590, 0.430 and 0.580,
against 0.588, 0.429 and 0.570 in 0.4, and took 111 s of CPU against 99 s (one run each).

**Test.** `tests/learning/examples/test_history.py`.
