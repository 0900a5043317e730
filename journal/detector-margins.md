# Fitting the detector's margins

This is the design of release 0.1. [window-tests.md](window-tests.md) replaced it.

## Problem

The first detector had about 110 constants that were set by hand on six generators, and it flagged
2.6% of the healthy appends of a seventh. [detector.md](detector.md) has its design.

## Method

A test's score is its size over a root sum of squares of causes. With each cause recorded per test,
bank and round, the coefficients can be fitted by gradient descent on a smoothed recall less a multiple
of the smoothed false flags. The record depends on the coefficients through the baselines, so replay
and fit alternated five times.

The data were 13 generators and 4 public graphs: 64 consortia of 160 banks and 6 snapshots, 5 of
100 banks and 24 snapshots, and 32 partitions into 20 banks. Each was replayed with one and two rounds
per snapshot, and in consortia of 10. Six generators were written for this without reading the
detector; commit b69a46c has them. `benchmarks.detection.tuning` is the same fit in a shorter
form, on the generators that the repository keeps, so it does not return the same table.

Figures are percent false flags / recall in the first affected snapshot, on windows with two rounds
per snapshot, one run each. "Cross-validated" means three folds of whole generators.

## Steps

On 10 generators:

| Detector | Windows | Appends | 10 banks |
|---|---|---|---|
| Hand-set, before 2f31052 | 0.97 / 73.9 | 1.95 / 58.0 | 1.96 / 66.9 |
| Plus the new statistics, hand-set | 2.10 / 79.3 | 3.44 / 65.7 | 3.13 / 72.4 |
| Fitted, 12 causes, in sample | 0.24 / 84.4 | 0.39 / 70.4 | 0.68 / 78.9 |
| The same, cross-validated | 0.60 / 83.2 | 0.57 / 69.7 | 1.77 / 77.9 |
| 8 causes, fewer coefficients, cross-validated | 0.55 / 81.8 | 0.49 / 67.4 | 1.41 / 77.0 |
| Monotone boosted trees over those scores, cross-validated | 0.76 / 83.7 | 0.69 / 70.9 | 1.75 / 79.2 |

The fit's own figures use a threshold of 4 throughout and omit banks after a fault, so a replay has
more false flags (0.86% against 0.62% in one step). At equal false flags the trees gained one point, so
a maximum over tests loses little, and it can be written down.

Three further generators were harder, mostly through erratic volumes and large paydays. On all 13,
cross-validated, as the objective's weighted recall at 0.5% and 1% false flags over all settings:

| Change | At 0.5% | At 1% |
|---|---|---|
| Every candidate test | 66.3 | 72.3 |
| Without the tests that caught almost nothing alone | 68.9 | 74.1 |
| Plus a cost on healthy scores near the threshold, and on small margins | 69.8 | 74.1 |
| That, without the peers' size as a cause | 68.9 | 73.7 |
| That, without the bank's own volatility | 69.1 | 73.9 |
| That, without a rise in volume as a cause | 69.7 | 74.1 |
| That, without requiring a drop to lower the volume | 70.1 | 74.4 |

The last two causes were removed. I had expected the volume requirement to matter, and shares of a
statistic's level too; neither did. The detector at this point had 0.70 / 80.1 on windows, 1.02 / 63.4 on
appends and 1.25 / 75.8 among 10 banks when cross-validated. Its replay in sample had 0.53 / 81.3,
0.60 / 64.3 and 0.85 / 76.2.

Left alone, the fit shrinks every margin that no generator tests. The allowances for an unreported
payday therefore have lower limits: without them, 11-18% of the banks of five consortia were flagged in
one first round. With them the worst is 15%, then 10%.

## Structure

| Change, by itself | Windows | Kept |
|---|---|---|
| None | 0.80 / 82.0 | |
| Release threshold 3.9 instead of 3 | 0.67 / 82.0 | as 3.5, which keeps some hysteresis |
| A snapshot moves the baseline up to a suspicion of 3.9 instead of 2.5 | 0.75 / 82.0 | as 3; ramps in appends lose 2 points at 3.9 |
| At most 11 peers instead of 17 | 0.77 / 82.0 | as 13 |
| Least baseline gain 0.4; outliers from 5; tail degrees 4; shift gain 0.1 | within 0.02 / 0.1 | no |

- **First appends.** A payday in a bank's first append became its baseline, and every later append was a
  drop. The consortium now stands in for the absent baseline. That also replaced the consortium test
  of `new.growth`, which would have locked out a bank with a longer window than the others.
- **Discarding the baseline of a bank that only its peers flag,** since it probably has the same fault,
  raised restored trust on the public graphs from 96.7% to 98.3%, and lowered it on generated windows
  from 98.7% to 98.5%. Not kept.

## Statistics that changed

| Statistic | Result |
|---|---|
| Silent excess in the most active quarter | 1.5 to 5 times the signal over noise where activity is predictable, and a half to 1.3 times elsewhere |
| Silent id ranges and residue classes | 0 at nearly every healthy bank, and 0.2 for a partition of 20%. A review found that closed accounts in their own range triggered it, so ranges now count only accounts that are active in the other direction |
| A pile-up within 25% of the largest degree | Flagged equal-sized employers on a payday, and missed soft limits. Replaced by `flat_hubs` |
| Share of rows at hubs; silenced receivers; silent ids and time span of appends | Removed: their false flags cost more than they caught alone |

## The second held-out generator

Commit fc4dca8 has a generator that was written without reading the detector. It was run once, on
c848e4b, with 6 consortia of windows and 3 of appends, 400 banks each and two rounds per snapshot. (An
earlier run was stopped unread, to fix a review's findings.)

| | False flags | With history, 10% or more | From the start, 20% or more | All rates | 10 banks, false flags |
|---|---|---|---|---|---|
| Windows | 0.9 | 88.6 | 60.7 | 70.8 | 1.4 |
| Appends of 1.5 to 12 hours | 1.9 | 40.8 | 64.7 | 44.2 | 4.4 |

Its misses were wrong joins without history (0-20%), time windows that are lost in many small batches,
limits that remove an account's latest rows, and every drop in an append, whose size varies by 30-100%
with the bank's daily cycle. I then read it and tried three statistics; commit 1e77977 has them.

| Statistic | By itself | In the fit on 14 generators, without it |
|---|---|---|
| The longest pause of the busiest nodes | Up to 0.23 at healthy banks; 0.06-0.5 for truncated hubs | 81.4 against 81.4 |
| Gaps that are long for the rate on both sides | Finds some batches that the weekly comparison misses: 0.39 against 0.02 in one case | 81.3 against 81.4; appends 63.0 against 63.4, with fewer false flags |
| An append's size against the same hours of earlier weeks | Spread 0.05 instead of 0.14-0.24 on one generator, 0.3-0.9 instead of 0.3-1.0 on this one, unchanged on four | Appends 63.5 against 63.4 |

None was kept, and a refit changed no figure, so the margins stayed. One test was removed: time gaps
within an append gave a third of this generator's false flags on appends. Having been read, the
generator was replaced.

## The third held-out generator

Commit ef79329 has it. It was run once on that commit, in the same way:

| | False flags | With history, 10% or more | From the start, 20% or more | All rates | 10 banks, false flags |
|---|---|---|---|---|---|
| Windows | 2.5 | 92.7 | 72.3 | 77.8 | 1.5 |
| Appends of 0.3-2% of a window | 3.8 | 35.8 | 75.3 | 42.6 | 2.8 |

That misses the false-flag limit, so I read it too. Nearly all of the flags were lasting ones, from
tests against other banks: 2% of its banks have 5% legitimate near copies, which is past the 90th
percentile that calibrates a test. A few had ids from a shared counter with a density of 0.3, and a
suspicion above 20; `id_gaps` now needs a density of 0.45.

Both unseen generators had their false flags in tests between banks. The margins were refitted on all
15 generators, with a higher cost on healthy scores near the threshold in those tests:

| Cost, as a multiple of that in history tests | Windows, cross-validated | Replay in sample | From the start, 20% or more |
|---|---|---|---|
| 1 | 0.82 / 79.6 | 0.72 / 80.3 | 79.2 |
| 7 (chosen) | 0.70 / 78.6 | 0.65 / 79.3 | 76.6 |
| 16 | 0.60 / 77.8 | 0.63 / 78.4 | 74.6 |

The documented figures come from a fourth generator, which
[held-out-generator.md](held-out-generator.md) describes. No change followed its run. The hand-set
detector (56a8eac) ran on the same consortia, with two rounds per snapshot:

| | False flags | In either round | With history | From the start | All rates | 10 banks, false flags |
|---|---|---|---|---|---|---|
| Windows, hand-set | 0.6 | 4.4 | 88.6 | 55.7 | 61.8 | 2.9 |
| Windows, fitted | 0.3 | 0.7 | 89.0 | 61.3 | 65.1 | 0.8 |
| Appends, hand-set | 4.8 | 6.2 | 51.9 | 58.7 | 42.2 | 6.7 |
| Appends, fitted | 0.5 | 1.5 | 45.0 | 61.5 | 39.9 | 1.0 |

On an unseen generator, then, most of the gain is in false flags. The 6 points of recall that the tuning
generators promised became 3 on windows, and appends lost 2.

## Not solved

- Evidence does not accumulate over snapshots.
- A bank's volatility is learned only from unflagged snapshots, so slowly. Generators with erratic
  banks still have 1-2.6% false flags.
- A local holiday, and a range of ids that only receives, are flagged as drops.
