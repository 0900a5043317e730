# Learning from late labels

## Problem

6a1ceb8 paired every label with the current graph. A fraud label arrives weeks late and its account
is then closed, so the model learned that quiet accounts are fraud, while its validation AUPRC rose.
One label 0 at a bank that labelled only fraud also removed all of its implied negatives.

Tuning used `benchmarks/quality/late_labels/tuning_ledger.py`: 6 banks, 17,500 accounts, weekly
28-day windows up to day 98, 25 rounds, seeds 0 to 2. The figure is the AUPRC over unlabelled accounts,
with those whose ring has started as positives. Differences below 0.01 are noise. docs/labels.md
reports on `generate --append`.

## Which examples

| Design | Label 14-42 days after the ring starts | After it ends |
|---|---|---|
| Pooled trees on four earlier windows (seed 0 only, where the store has 0.65) | 0.51 | |
| Capture when the label arrives, with cohorts cut to 200 accounts | 0.652 | 0.496 |
| **That, and a weekly cohort whose labels follow** | 0.674 | 0.589 |
| The same without `labelled_at` | 0.640 | |

The other design, one window that lags by 42 days, is `--measure lagged_window`. On the reported data it
reached 0.451 against the store's 0.567 and the trees' 0.414, with a fraction of the examples. It also needs
70 days of rows, 2.5 times the store, and learns a new pattern six weeks late.

A cohort holds a small bank whole, but only a few thousand accounts of a large one, so a bank of
millions is in the second row. Capturing the accounts that the model scores highest would help there.
It needs whole-bank scores and sampling weights, and was not built.

Examples are the network's inputs and not raw rows. Inputs already summarize a hop, so they are
bounded by the fanout, and training reads no graph. The costs: invented transfers cannot be added to
them for robustness, and a change of the inputs invalidates the store. An overlay that hides later
rows would have given exact cutoffs for free, but costs a pass over all rows for each new label, so the
sampler filters by time and estimates the degrees of only the nodes that it reads. A test against a
graph that really ends at the cutoff found that partners' degrees first leaked the future.

## One change at a time

| Variant | Day 98 | First snapshot only |
|---|---|---|
| **Default** (before new labels weighed more) | 0.674 | 0.414 |
| Recent unlabelled examples count fully as legitimate | 0.671 | 0.400 |
| Nearby fraud labels hidden for half of the examples | 0.676 | 0.419 |
| Weight falls with the cube of the time to the label, not linearly | 0.671 | |
| Dropout 0.15 | 0.685 | |
| Undated labels treated as static | | 0.125 |
| Undated labels dated by the last transfer if the accounts stop early | | 0.428 |

I expected hiding nearby labels to matter, as it does without a store. Point-in-time examples already
lack most of them, so it is not in the product. The delayed-feedback likelihood gains little here,
because cohorts mature; it stays for large banks, whose controls are mostly fresh. Dropout stays at
0.3 for static labels. Undated labels in a first snapshot were the worst case: validation showed 0.51
against a true 0.125.

## Empty labels

Counts cannot tell a random sample of labels from fraud plus cleared alerts. The rule assumes that
fraud is rare, and interpolates. It is wrong in two cases: a balanced two-class task with under 30% of
its accounts labelled gets implied negatives, and a bank with 20 cleared alerts per fraud gets none
until its labels arrive late. Estimating the share from the model's scores would feed back on itself.

## Validation

Bias against the AUPRC of the withheld accounts, from resampled scores of trained models:

| Estimator | Small banks: economy; tolokers | One large bank with 0.4% fraud (economy) |
|---|---|---|
| 512 accounts (6a1ceb8) | +0.01 to +0.04; +0.08 | +0.04 to +0.06 |
| 1,536 accounts | +0.02 to +0.05; +0.07 | 0.00 to +0.01 |
| That, with labels smoothed by a logistic fit | -0.07 to -0.21; -0.06 | -0.04 to -0.26 |
| That, smoothing only above the third negative | 0.00 to -0.05; +0.02 | -0.06 to -0.10 |
| **1,536, and a positive counts a tenth toward its own precision** | -0.01 to +0.03; +0.02 | 0.00 to +0.01 |

Smoothing was my favourite and failed: fraud that looks ordinary flattens the fit. With late labels
(6 seeds), the bias was -0.09 with the training weights, -0.02 with their cube, and +0.01 after
subtracting the fraud expected among recent controls. Preferring old cohorts added nothing. The
standard deviation of 0.06 remains: these banks hold out about a hundred fraud accounts in all. On a
first snapshot every variant was 0.2 to 0.3 too low, because its examples have short windows.

Later I split the gap of 0.08 to 0.13. About 0.03 of it was no bias: the benchmark compared the validation of one shared version
with the AUPRC of averaged and adapted scores. The table has the rest: the estimator on all held-out examples of a trained model,
minus that model's AUPRC on later labels, averaged over the banks as a header does.

| Weights of the cases | Weekly snapshots: 8 tuning seeds; seeds 10 to 29 | First snapshot: the same |
|---|---|---|
| Onset probability cubed | -0.082; -0.039 | -0.122; -0.127 |
| Its sixth power | -0.066; -0.014 | -0.118; -0.132 |
| Cubed, with only mature controls | -0.069; -0.029 | -0.099; -0.092 |
| **Cubed, times the share of a window that the example shows to the fourth** | -0.056; -0.020 | -0.099; -0.096 |
| That, told which controls are unlabelled fraud, and how much there is | -0.031; -0.001 | -0.049; +0.001 |

The standard error over 20 seeds is 0.02. The last row uses labels that have not arrived, and leaves no bias. That locates the
rest, but does not prove that no estimator could do better: mature controls were not tried together with whole windows.

## Drift and changing alerts

Economy generator, 5 banks, round 300, 3 seeds.

| Variant | AUPRC | Predicted over actual | Top 1% changed per version |
|---|---|---|---|
| 6a1ceb8's settings | 0.636 | 0.83 | 11% |
| Weight decay 0.15 | 0.655 | 0.80 | 7% |
| Mean of 16 versions | 0.617 | 0.78 | 1% |
| Both | 0.658 | 0.79 | 1% |
| No intercept | 0.622 | 0.97 | |
| Intercept from held-out labels | 0.629 | 0.96 | |
| Intercept that gives unlabelled accounts the labelled rate | 0.636 | 0.98 | |

I had blamed the weights' growth, but the intercept caused the drift: it was fitted on memorized labels.
The product uses the last row, limited to two standard errors around the one before it. Weight decay
0.15 cost amlsim_fanin 0.005 at round 40, so the default is 0.1; the link head gets 0.05.

A moving average at the coordinators would need a second model in every version, backup and `verify`,
and one inside the parameters would double each upload. All versions are kept anyway, so the bank
averages the last eight, which is still a function of the chain. It delays a new pattern by 3.5 versions.

## A new pattern

Labels arrive at the 5 smallest of 20 banks, which have 5.5% of the accounts. Recall at other banks
after 16 rounds, by seed:

| Weights | Recall |
|---|---|
| By accounts | 0.15, 0.05, 0.28 |
| The same, tripled at the five banks | 0.39, 0.32, 0.44 |
| Equal | 0.39, 0.59, 0.68 |
| Pooled training, best round | 0.57, 0.45, 0.80 |

On an earlier version of the probe, square roots gave 0.14, 0.17, 0.29, between 0.12, 0.06, 0.10 by
accounts and 0.19, 0.39, 0.33 for equal weights. They multiply the five banks' weight by 2.3, leave
three large banks of 40 twice their equal share, need no self-reported number, and changed the static
AUPRC by +0.003, 0.000 and +0.001 (economy, tolokers, amlsim_fanin). Weighing new labels more mattered
as much: without it pooled training never passed 0.09, and with it 0.56 to 0.76.

Other banks pull against a pattern that they lack, so the server's step matters too. Mean recall over
rounds 3 to 24, 4 seeds:

| Local rate, server rate, momentum | From 5 small banks | From the largest | AUPRC before the pattern |
|---|---|---|---|
| 0.02, 1, 0.6 (6a1ceb8) | 0.28 | 0.51 | 0.639 |
| 0.01, 2, 0.6 | 0.31 | 0.57 | 0.644 |
| **0.02, 1, 0.8** | 0.36 | 0.60 | 0.650 |
| 0.007, 3, 0.8 | Oscillates between 0 and 0.9 | Likewise | 0.645 |

With momentum 0.6 the reported benchmark had missed its target for large banks, which prompted this
comparison. Amplifying the updates of surprised banks would be faster still, but wrong labels surprise
a model just as much, so it was not built.

## Targets that are missed

| Measure | Target | Result |
|---|---|---|
| Rounds to 50% recall from 3 large banks | Twice pooled training's 6 to 15 | 8, 19, and three seeds at 31% to 39% recall after 40 |
| Validation AUPRC against later labels | Within 0.05 | 0.08 too low; 0.13 on a first snapshot |
| Static labels, against 6a1ceb8's figures | No worse | Economy 0.777 (0.784), amlsim_fanin 0.868 (0.872), tolokers 0.561 (0.560), PubMed 85.9% (86.6%) |

From small banks the federation is no slower than pooled training, but neither reaches 50% in most seeds.
The static differences are within the intervals, except on PubMed. There the new intercept costs 0.2
points, and the detector now flags one of the ten clients (two other seeds).

## Further checks

`python -m benchmarks.quality.late_labels` at 02a6057, with the set-up of docs/labels.md:

- With six closed, undated fraud accounts per active one, the AUPRC is 1.00 (0.99 to 1.01) times that without.
- With static labels, the validation AUPRC is 0.68 against a true 0.67 over 24 seeds; one run is off by 0.12.
- Three replicas and six client processes, which are killed after every snapshot and lose their graph stores
  once, reach 0.52 where the same three seeds give 0.53 in one process.

## Results on release 0.2
The manual had these tables. Except in the first row, they have the simulation of phantoms of commit 02a6057.

| Method | AUPRC |
|---|---|
| **fedspectra,** also without labels 0 or `labelled_at` | 0.56 (0.40–0.67) |
| On its first snapshot | 0.51 (0.37–0.63) |
| One bank with the uncut graph | 0.56 (0.41–0.67) |
| Pooled boosted trees | 0.41 (0.27–0.61) |
| At 0.1% fraud: fedspectra; trees | 0.29 (0.15–0.51); 0.06 (0.05–0.08) |

| Measure | Result |
|---|---|
| Rounds until other banks of 40 recall 50% of a pattern from the 10 smallest | 8, 12, and three times over 40 (pooled: 33 or more) |
| The same from the 3 largest | 8, 19, and three times over 40 (pooled: 6–15) |
| Recall of a pattern 288 rounds after it expired | 90% of its peak (84–99%) |
| Predicted over actual fraud after 1,000 rounds | 0.91 (0.77–1.04) |
| Change of the top 1% of scores per version | 1.2% (0.7–1.8%) |
