# The gate passes a diverged version at a bank with few labels

Fixed in part. A model saw it once while it tested restores, and another reproduced it on a replica and a client as separate processes. The loss test is the same in release 0.4.

**Symptom.** The only bank had 3,000 accounts, and 186 held-out examples with 3 frauds. `set-policy` set a learning rate of 1.0 for about five rounds, and then 0.02 again.
The gate held the first diverged versions back, and then passed one. `predict` had an AUPRC of 0.94 to 0.98 before.

| Case | AUPRC | Loss | Best loss | Margin | Alerts |
|---|---|---|---|---|---|
| After a restore that kept the rate; second attempt | 0.024 | 4,281 | 10.1 | 5,449 | 135 |
| Without a restore; sixth attempt | 0.15 | 607 | 4.0 | 724 | 109 |

A `rollback` separated the attempts. Two more runs without a restore gave 0.027 and 0.035, each at the third attempt. The second was on c6dee05b, before the gate's changes for restores.
Two restores that kept a rate of 0.019 gave 0.98 and 0.99.

**Cause.** The margin in `_is_loss_higher` in `learning/assessment.py` was three times the norm of the differences. The sum of k differences is at most √k times their norm, so nine never exceed it, whatever their size.
A diverged model has a few very large errors. Only the alert test remains, and the number of alerts drifts through its range. The version then becomes the reference for the volume.

**Fix.** Each difference is capped at 7 nats in the margin, and not in the sum. Negative differences have no cap, so the test is unchanged unless one example's loss rises by more than 7.
The same function decides whether a candidate is clearly better than the reference for the volume, so a healthy version can now replace a diverged reference.
[The gate's tuning](../version-gate.md#the-cap-in-the-margin) has the measurements. The stored states of the four failures above now fail the loss test.

**Test.** `test_diverged_version_is_held_if_its_loss_is_in_few_examples` and `test_healthy_version_replaces_a_diverged_reference_for_the_volume` in `tests/client/scoring/test_gate.py` fail without the fix.
`test_confident_version_passes_despite_mislabelled_examples` bounds the cap from below.

**Cost.** A healthy version is held if the loss of one mislabelled example rises by more than 21 nats, or that of three by more than 12 each. The largest healthy rise was 9.2.

**What is open.** A diverged version passes the loss test if its loss has risen by only a few tens of nats, as by 10 in each of three examples or by 7 in each of six.
One with an AUPRC of 0.01 had a loss of 18 against 4. Only the alert test remains, and it compares the number of alerts, not their accounts.
`test_diverged_version_is_held_if_its_loss_has_risen_by_tens_of_nats` is the expected failure.
