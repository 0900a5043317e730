# A bank that labels only fraud was flagged when it cleared one account

`bank14/cleared_label_flags_fraud_only_bank`, found by a model testing labels.

- **Symptom.** One label 0 beside 100 labels 1 and 1,900 empty ones opened a `labels` incident, with trust 0.01.
- **Cause.** Empty labels counted as 0 only while no label was 0. [The test of all-fraud labels](bug-all-fraud-labels.md) then saw 99 to 1.
  Release 0.2 flagged the same bank from 16 cleared accounts.
- **Fix.** Wherever the explicit odds could be taken for an inversion and more labels are empty than 1, the empty ones count as 0. Such a bank
  reports the odds -4, which raise no alarm, also against a baseline or peers that omitted the empty labels.
- **Rejected.** Reporting -3, which would flag an upgraded bank with a stored +2. Reporting no odds, which would end no alarm. A new score name,
  which replicas of 0.2 refuse.
- **Cost.** The inverted labels of a bank that labels a minority of its accounts have the same counts. They are now flagged only because they
  do not separate, which can fail if the labelled accounts are untypical. Weighting rules 3 changed.
- **Open,** an expected failure. The first test also withdrew the cleared accounts again, and failed at 19 beside 77 labels 1: odds that go from
  -2 to +1 are also those of inverted reviews. Counting empty labels from odds of +1 would miss the inversion of any bank that labels only
  its alerts and confirms 18 to 38% of them.
- **Test.** `tests/detection/test_one_class_labels.py`.

**With a third of the alerts cleared,** a model testing that fix still got an incident, as in 0.2: cleared alerts look like fraud, so the
separation fell when the empty labels stopped counting. It is now the better of both comparisons while more labels are empty than 0. That costs such
a bank a second regression, and labels that are shuffled only among its alerts are no longer flagged.
`test_cleared_alerts_that_resemble_fraud_are_no_fault` shows it.

**Open,** an expected failure: `detector13/inverted_alert_labels_missed`, from a model testing the first fix, shows its cost. Inverted labels keep full
trust at a bank that labels only its reviewed alerts. Release 0.2 flagged them. The fix stays, because the false incident needed no fault at all.
One table cannot decide: cleared alerts can separate better than fraud. The bank's past can, and that is left to try. It needs a baseline that
tells explicit odds of -3 from those of a fraud list, which release 0.2 stored alike.
