# Phantoms without history: a bound instead of a mean

## Problem

An affinity is a mean, and healthy banks' means differ by more than a 20% fault changes them. Without
history, 59-65% of the uniform phantoms of 20% or more were caught, and a third of those of 10%.

## Idea

Phantoms are draws from a null model. If real rows avoid some region in which null rows fall, the real
rows in that region bound the phantom share, and a healthy bank's bound is near 0 whatever its kind.
A classifier of real against null rows finds the region.

## What the classifier needs

The bound -ln(1 - share) at healthy banks: median and standard deviation of 12 banks, one run. A fault of
20% raises it by about 0.2. The null rows of this prototype were drawn from one-off rows.

| Generator | Uniform null: embedding only | Plus degrees, logistic | Boosted trees, every input | Degree-preserving null: logistic | Trees, with triangles and 3-paths |
|---|---|---|---|---|---|
| economy | 0.02 ± 0.02 | 0.01 ± 0.01 | 0.01 ± 0.01 | 0.08 ± 0.07 | 0.07 ± 0.06 |
| product | 0.10 ± 0.07 | 0.02 ± 0.01 | 0.02 ± 0.01 | 0.33 ± 0.11 | 0.21 ± 0.11 |
| segments | 0.19 ± 0.11 | 0.10 ± 0.07 | 0.07 ± 0.06 | 0.27 ± 0.21 | 0.26 ± 0.17 |
| urn | 1.10 ± 0.94 | 0.09 ± 0.05 | 0.10 ± 0.05 | 0.72 ± 0.46 | 0.58 ± 0.30 |
| amlsim_fanin | 0.28 ± 0.05 | 0.14 ± 0.02 | 0.01 ± 0.01 | 2.69 ± 0.44 | 1.55 ± 0.27 |
| tolokers | 0.10 ± 0.08 | 0.00 ± 0.00 | 0.00 ± 0.00 | 0.90 ± 0.15 | 0.35 ± 0.11 |
| pubmed | 0.13 ± 0.06 | 0.01 ± 0.01 | 0.00 ± 0.00 | 0.19 ± 0.10 | 0.12 ± 0.07 |

Trees add little to a logistic regression. Triangles and paths lower the bound on the public graphs, but
their banks still differ by about as much as the fault, and paths cannot be sampled cheaply, so they
were left out. Drawing the degree-preserving null from all rows, and telling the classifier how often
an endpoint's partners repeat, took `product` from 0.33 to 0.05: a wrong join gives a biller one-off
partners, which it otherwise never has.

Signal over noise for uniform phantoms, as the geometric mean over 14 generators and graphs:

| Variant | Result |
|---|---|
| Tail power 4, 4 Newton steps, features and own-account interactions as covariates | 6.3 |
| Without the features as covariates | 6.3 |
| Without the interactions | 6.3 |
| Tail power 2; 7 | 5.1; 6.6 |
| 1 Newton step; 2 | 6.1; 6.3 |

The product has neither kind of covariate, a power of 6 and 2 steps.

## What each statistic gains

Recall on the tuning windows with one statistic removed, and the margins not refitted:

| Without | From the start, 20% or more | All rates | All rates, appends |
|---|---|---|---|
| Nothing | 81.1 | 82.0 | 66.6 |
| `partner_affinity` | 76.8 | 80.4 | 64.7 |
| `account_affinity` | 79.1 | 80.4 | 63.8 |
| `two_hop_affinity` | 80.9 | 81.8 | 66.7 |

The embedding contains the two-hop energy, so that statistic was removed. A signature after an append
at 1M accounts and 15M rows took 0.76 CPU-seconds before, and 0.9 with both bounds.

## Limits

- Phantoms that keep their cross-bank side and draw only the own endpoint uniformly raise the uniform
  bound by about half of their size.
- Where true one-off rows are as random as a wrong join, as in block models with a uniform
  background, the degree-preserving bound varies between banks as the means do.
