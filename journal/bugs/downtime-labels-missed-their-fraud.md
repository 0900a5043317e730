# Labels of a downtime got no example of their fraud

`clients/downtime_labels_miss_their_fraud`. Found by a model testing release 0.4.

**Symptom.** After 9 days down, 0 of 320 labelled accounts had an example that showed the fraud, and the scores found 0 of 40 new frauds.

**Cause.** A label was captured from the previous snapshot, however long before the label that ended.

**Fix.** Dated labels of more than a day after it are also captured from the new snapshot, day by day, in about 16 captures at most. Now 320 of 320, and 40 of 40.

**Cost.** A bank with weekly deliveries captures as often as one with daily ones. The benchmark `late_labels`, `fraud_only`, has AUPRCs of 0.590, 0.430 and 0.580,
against 0.588, 0.429 and 0.570 in 0.4, and took 111 s of CPU against 99 s (one run each).

**Undated labels** were fixed later. Such a label has no time to cut at, and an example of the new window's end would show that the account was closed. So it is cut at the end of the day of the account's
last transfer, and at least a day before the window's end. AUPRCs of the benchmark's consortium with undated labels, for the seeds 10, 11 and 12:

| Banks | Before | Cut after that day (chosen) | Cut before it |
|---|---|---|---|
| Labels after 3 to 10 days, and downtimes of 11 to 14 days | 0.182, 0.428, 0.307 | 0.263, 0.486, 0.305 | 0.234, 0.471, 0.300 |
| Weekly deliveries (the measure `undated`) | 0.598, 0.453, 0.583 | 0.589, 0.444, 0.582 | 0.585, 0.437, 0.585 |
| The same on the tuning generator, with accounts that stay open | 0.726, 0.615, 0.617 | 0.720, 0.612, 0.602 | 0.701, 0.613, 0.584 |

So it gains 0.05 on average where the fraud begins in the gap, and costs 0.007 where labels take weeks. Daily deliveries are not affected.

**Test.** `tests/learning/examples/test_history.py`.
