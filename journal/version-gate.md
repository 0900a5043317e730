# The gate for new model versions

## Problem

A learning rate of 0.2 for 0.02 took a bank's alerts to 0 within a few versions, unnoticed.

## Method

Four banks of 800 to 9,600 accounts train for 180 rounds in one process, with late or static labels. A fifth is the largest
without its labels. Each version's epoch is assessed at each bank, and `judge_candidate` is replayed over those records. Two
branches per run take the wrong rate for 20 rounds, from versions 25 and 60. The graphs do not change meanwhile.

## Options

The held-out loss alone is too weak: with the wrong rate it rose by 0 to 30% at most banks, and healthy training moves it by 15%.
The count above the top percentile's score is too sharp, since that score is near 1. On tuning seeds:

| Rule | Healthy versions held | Least share of alerts kept |
|---|---|---|
| One reference, replaced if better in both; a loss two standard errors lower excuses any volume | 2.8 to 19% | 0 |
| One reference, soft counts at 0.1 and 0.5 | 2.9 to 3.5% | 0 |
| The same with 0.9 too | 17 to 22% | 0.57 |
| Two references, hard counts, floor of 60%, at least 5 alerts | 2.9% | 0.67 |
| Floor of 55% | 1.8% | 0.59 |
| **At least 10 alerts** | 1.5% | 0.59 |
| At least 20 | 3.7% | 0 |

One reference fails because a version seldom wins on both, so it stays an early one with few alerts. Of the last 54 holds,
38 were at one bank position. Comparing from version 10 and not 15 held 15 more.

On seeds 20 to 23, with the shared parameters smoothed: 2 of 3,600 held. In 3 of 40 branches a bank lost over half of its
alerts; those had 3, 4 and 7. With 10 or more, the least share kept was 0.57.

## Banks with few alerts

A few alerts halve by chance, so that counts only if the version is *suspect*. The evidence for that is the published validation AUPRC of the whole
consortium, which the wrong rate takes from 0.37 to between 0.02 and 0.3. Each row is `python -m benchmarks.model_safety gate --banks 5 --rounds 100 --seed N`,
and its misses led to the next:

| Rule | Seeds | Healthy versions held | Cases halved |
|---|---|---|---|
| As above, with the slower smoothing | 1 | 1 of 1,000 | 3 of 20 |
| Suspect under 60% of the AUPRC of the references, and for 5 versions after other settings, since the AUPRC lags | 30 to 34 | 4 of 2,500 | 1 of 50 (22 to 10) |
| A lower loss is then no excuse, and the reference for the volume can still rise | 40, 41 | 6 of 1,000 | 1 of 20 (3 to 0) |
| **Also compared with the serving version** | 50, 52, 56; `late` 51, 54; `amlsim_fanin` 53 | 11 of 3,000, all with seed 51 | 0 of 60 |

That rule did not change seed 40: 19 versions after the wrong rate, the suspicion lapsed at a bank whose references had a low AUPRC themselves.
So new settings now stay suspect until a version with them has as many alerts as the reference, which also removes the constant of 5 versions. By itself, that
took seed 40 from 3 to 0 alerts to 3 to 2. On the unused seeds 60 to 62, 0 of 30 cases halved, and 0 of 1,500 healthy versions were held (seed 40: 9 of 500). I had feared that
sound changes would then be held: after a rate of 0.015 for 0.02, 0 of 400 versions were.

Healthy versions of a small streaming consortium range from 0.08 to 0.48, so the alert to the operator compares with the lower quartile.

## The cap in the margin

Without a cap, [a diverged version passed](bugs/gate-passes-a-diverged-version-with-few-labels.md). The arguments of `judge_candidate` were recorded in ten runs of the benchmark's consortium,
and replayed with each cap. The runs had 1 to 3 banks of up to 20,000 accounts (`economy`, `late`, `amlsim_fanin` and the product's generator) and 147 to 1,530 rounds, with every fifth version tested from 150 on.
In seven, 2 to 10% of the fraud labels were swapped with legitimate ones. Five had a branch from version 60, with a rate of 1.0 for 4 rounds and 0.02 for 20. All runs served to choose the cap; none was held out.

| Cap in nats | Healthy verdicts changed, of 6,359 | Runs whose worst healthy version came closer to a hold | A version with AUPRC 0.04 and loss 35 against 4 |
|---|---|---|---|
| None | | | passes |
| 10 | 0 | 0 | passes |
| **7** | 0 | 0 | held |
| 5 | 0 | 1 | held |
| 3 | 0 | 3 | held |

A cap of 10 came first. On separate processes, nine attempts with it and six with 7 all ended with an AUPRC of 0.93 or more.

No cap helps early in a divergence: a version with AUPRC 0.01 had a loss of only 18 against 4, and only the alert test held it.

## Found by tests and by reading

- A reference without alerts made every good version a flood. So does a constant score near the threshold.
- `set-policy` commits a version whose origin is `rollback`. Correcting the rate would have passed the bad model, so a
  rollback counts only if its model differs from its parent's.

## Open

The reference for the volume is a maximum. If a bank without labels rightly loses half of its alerts, it holds until it pins.
