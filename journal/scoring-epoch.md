# Scoring epochs

## Problem

In 0.3 every snapshot fitted the adaptation, the normalization, the share of implied labels, the class prior and the
intercept again. All come from samples, so one appended row moved every score. Two more leaks showed while reading: an
account's bit in a label set, and whether its label is implied, were hashes of its *row*, which a deletion shifts. Both are
now hashes of its key.

## Design

An `Epoch` holds all of those. `EpochStore` keeps one file per version, named with a digest of its parameters and policy.

- Any process may fit a missing epoch, without a lock, and the first to store it wins. A lock around the fit would let a
  paused `predict` stop the client.
- An epoch cannot last for ever: time codes saturate a quarter of a window after its end, and a pinned version may stay
  for weeks. `is_valid_for` ends it on drift. It compares z-scores and not the feature statistics, because the scale of a
  sparse column jumps with the sample while hardly any input changes. The row that crosses a limit does move all scores.
- A moving average never forgets, so `erase` deletes all epochs. A token discards a fit that was running, and a client
  that still holds erased examples in memory reads the store again before it fits.
- The class prior no longer leaves out an account's own label. With fixed counts that would make a score depend on it.

## Smoothing

Share of the top 1% of unlabelled accounts that a version replaces, mean (most) of 30 versions. Late labels, the largest
of six banks of 7,000 to 28,000 accounts. Tuning seeds; seed 1 starts at version 45, and the others at 100.

| Rate of the shared parameters; of the adaptation | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| 1; 1/16 | 1.2% (2.3) | 2.5% (3.7) | 1.6% (4.1) |
| 1; 1/32 | 1.2% (3.2) | 2.4% (4.1) | 1.9% (4.1) |
| 1/2; 1/16 | 0.9% (1.8) | 1.9% (3.3) | 1.1% (2.1) |
| **1/4; 1/16** | 0.7% (1.8) | 1.4% (2.1) | 0.9% (1.7) |

Without any smoothing, seed 0 at up to 40,000 accounts had 4.1% (8.5), and with the first row 1.0% (2.2).

- I expected the adaptation to be the only noise. After it, the mean of 8 versions is: it moves by 4% of its norm per version.
- Smoothing the shared parameters *after* adapting the unsmoothed ones changed the last AUPRC by -0.011, -0.008 and +0.002.
  Adapting the smoothed ones changed the mean of the last 20 by +0.000, +0.001 and +0.001.
- The price is three more rounds until a new pattern reaches the scores. That was reasoned, not measured.

With those rates, one unused seed still reached 2.6%. The top 1% is 400 accounts, so the most of 30 versions is about twice the
mean, and the mean had to fall. At up to 40,000 accounts, with the mean AUPRC of the last 15 versions:

| Rates | Seed 1 | Seed 2 |
|---|---|---|
| 1/4; 1/16 | 1.3% (2.3), 0.503 | 1.0% (2.0), 0.585 |
| 1/8; 1/16 | 1.0% (1.7), 0.505 | 0.7% (1.7), 0.586 |
| **1/8; 1/32, the present rates** | 0.9% (1.7), 0.512 | 0.6% (1.7), 0.586 |
| About 1/11; 1/32 | 0.7% (1.5), 0.512 | 0.6% (1.4), 0.587 |

The mean lag of the shared parameters is now seven rounds, where labels are weeks late. The late-label AUPRC of a first `predict`
on seeds 10 to 14 is 0.567, against 0.566 for release 0.3; single seeds differ by -0.016 to +0.012.

docs/model.md has the figures for unused seeds. With the first row alone they were 1.5%, 1.7% and 1.7% (3.6% at most).
