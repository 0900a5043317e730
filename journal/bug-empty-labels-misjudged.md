# Empty labels are misjudged at two kinds of bank (open)

**Id:** K18

**Found by:** a model measuring late labels.

**How it showed:** A balanced task with under 30% of its accounts labelled gets implied negatives, and a bank
with 20 cleared alerts per fraud gets none. Validation AUPRC is 0.08 to 0.13 too low.

**Cause:** The meaning of an empty label is inferred from counts. 100 fraud and 100 legitimate labels among
2,000 accounts are both a sample of a balanced task and fraud with as many cleared alerts. 10 and 200 are both
a sample at 5% fraud and fraud with 20 cleared alerts each. Each pair needs opposite treatment.

**Fix:** None: no rule on these tables is right for both members of a pair. A bank can decide it by labelling
its legitimate accounts 0. The validation's bias was not worked on; journal/late-labels.md has the estimators
that were tried.

**Cost:** None.

**Test:** `tests/learning/test_label_limits.py`, expected to fail.

So is `tests/learning/test_validation_bias.py`, on a first snapshot with the benchmark's first three seeds. The
validation's errors for its five seeds were +0.03, -0.19, -0.11, -0.15 and -0.29.
