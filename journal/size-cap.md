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

## Clipping

Storing the clipped norm in place of the real one lets the bound double each round with two banks. The
lower median stays at the healthy bank's norm for good, and differs little with many banks.
