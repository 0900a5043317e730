# Limits on one bank's influence

**Problem.** A mistyped `--account-count` gave one bank 98% of the weight, a sole contributor's update
could be read from the published model, and with two banks a second extreme update escaped clipping.

## The cap

| Reading of "cap each share at 20%" | Weight of a bank with 98% of the accounts, among 21 |
|---|---|
| `min(share, 0.2)`, then normalize | 0.2 / 0.22 = 91% |
| The largest cap under which no capped share is above 0.2 | 20% |

We use the second. It depends on every enrolled size, so the manifest lists the absent banks' sizes,
without names; `verify` needs their number for the minimum of contributors anyway. With five banks or
fewer all sizes become equal.

Its cost, on top of square-root sizes, with one bank of 100,000 accounts among seven of 2,000:

| Three seeds | Large bank's weight | Its AUPRC | The small banks' |
|---|---|---|---|
| No cap | 0.50 | 0.783, 0.749, 0.738 | 0.594, 0.629, 0.634 |
| 20% | 0.20 | 0.762, 0.706, 0.717 | 0.577, 0.642, 0.615 |

## Clipping

Storing the clipped norm in place of the real one lets the bound double each round with two banks. The
lower median stays at the healthy bank's norm for good, and differs little with many banks.
