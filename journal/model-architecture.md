# The default network and its inputs

## Problem

The bar was boosted trees on two-hop aggregates with all banks' rows pooled, at a cost of well under
0.3 s of one core per bank and round, and inference over 600M transfers in about a minute.

A plain two-layer GraphSAGE does not fit that cost once its nodes need transfer statistics: the
second hop's nodes would need a third hop of transfers. So the first hop is fixed (a Numba kernel
that summarizes a node's sampled transfers and averages its partners' features) and only the second
is learned.

## Tuning data

All figures are AUPRC in percent on withheld labels, from one run each. Changing only the seed moved
a figure by 1 to 2.7 points and the mean of the sets by up to 0.4, so smaller differences mean nothing.

| Set | Content | Trees | Trees with nearby labels |
|---|---|---|---|
| small | The product's generator, 60 banks of 200 to 2,000 accounts, mixed columns | 37.7 | 44.5 |
| latent | A throwaway generator: fraud depends on the payers' features; 20 banks with shifted features | 27.5 | 31.3 |
| tolokers | Public, 20 banks | 57.2 | 57.5 |
| amlsim | Public `amlsim_fanin`, 20 banks | 86.9 | 87.4 |

The public sets were tuned on with other partitions and withheld labels than the reported ones, but
they are the same graphs. The economy generator was never used to choose anything about the model.

## Architectures and inputs, one change at a time

42 rounds, before the bank intercept was added. The first three alternatives are in
`benchmarks/alternatives/networks.py`.

| Variant | small | latent | tolokers | amlsim | Mean | ms per bank-round |
|---|---|---|---|---|---|---|
| **Default** | 46.9 | 37.6 | 57.3 | 87.1 | 57.2 | 35 |
| No learned messages (MLP on fixed aggregates) | 38.0 | 29.6 | 52.9 | 84.3 | 51.2 | 25 |
| Two learned hops | 47.3 | 36.0 | 54.3 | 87.1 | 56.2 | 119 |
| Two GATv2 layers, size 32, untuned | 30.7 | 28.1 | 53.0 | 85.9 | 49.4 | 150 |
| Without nearby labels | 38.1 | 32.8 | 53.1 | 85.8 | 52.4 | 34 |
| Without the bank's class frequencies | 46.2 | 38.1 | 54.4 | 87.2 | 56.5 | 36 |
| Only z-scores of the features | 45.7 | 37.3 | 49.5 | 87.2 | 54.9 | 36 |
| 16 transfers per direction | 45.6 | 37.3 | 55.9 | 87.3 | 56.5 | 36 |
| 64 transfers per direction | 46.2 | 38.7 | 56.8 | 87.6 | 57.3 | 37 |

In earlier rounds of tuning, a layer norm on the states lost 9 points on `small`, and using the
state as the message without a projection lost 1.5 on the mean.

## Feature encoding

The first encoding was a z-score and `log(1 + x) / 8`. It scored 48 on tolokers against the trees'
57. My first guesses, the sample size and federation, were wrong: 120 transfers per direction gave
48.6, and centralized training gave at most 51. Trees on the network's own inputs gave 57, so the
information was there. Their most important inputs were rates whose risk changes sharply between 0,
0.003 and 0.03, a range that both views squeezed into nothing.

| Views of a feature (30 rounds, earlier optimizer) | tolokers | small | latent |
|---|---|---|---|
| z-score, logarithm | 49.8 | 42.7 | 34.5 |
| Rank within the bank | 53.0 | 43.4 | 36.2 |
| z-score, finer logarithm, zero flag | 54.0 | 43.1 | 34.9 |
| z-score, sine and cosine of the logarithm | 54.9 | 43.6 | 35.4 |
| **The same with a zero flag** | 55.9 | 42.7 | 33.8 |
| Two frequencies, no flag | 53.7 | 44.4 | 35.1 |

The periodic views need no statistics, so they mean the same in every bank and have unit range at
any magnitude.

## Labels as inputs without a leak

Nearby labels are worth 5 points, but an account is its own two-hop neighbour. Masking folds would
multiply the cost of inference. Subtracting the own label from a partner's counts needs to know
whether the partner's sample included the account. Instead each node keeps its labelled partners as
a 32-bit set per class, and a reader clears its own bit in every class. That is exact under any
sampling and loses a 32nd of the evidence. Labels enter only the last hop's edges, so the guarantee
holds for custom networks too.

## Bank intercept

The first five-seed evaluation gave 52.0 on tolokers against the trees' 58.0: the one tuning
partition had been lucky. On two more partitions, other feature views, a larger sample, a wider
network and training on the held-out tenth each changed the mean by less than a point. Removing the
class frequencies cost 6 points, and 2 local steps with three times the rounds gained 2. Both point
at differences between banks that averaging does not learn.

| Variant | tolokers, 3 partitions | small | latent | amlsim |
|---|---|---|---|---|
| None | 57.3, 53.2, 52.2 | 46.9 | 37.6 | 87.1 |
| **Intercept at prediction, prior deviation 0.5** | 56.6, 55.5, 54.3 | 49.9 | 38.0 | 87.4 |
| Also fitted inside each training step | 55.7, 55.3, 54.5 | 48.6 | 38.2 | 87.6 |

The evaluation then moved to fresh seeds. Tolokers remains below the trees.

## Inference

At 1M accounts and 15M transfers, one core took 8.8 s with float16 states and fused pooling, and
6.8 s with int8 states, gathering only the message columns, and chunks of about 8,000 nodes (both on
a loaded machine). Chunks of 512 nodes fit the cache better and took almost three times the wall time
of 4,096 on six threads, because every call hands over the GIL. What remains is spread out:
reading sampled transfers 25%, matrix products 18%, node and edge statistics 14%, feature means 9%.

At 40M accounts, inference first took 106 s on 8 cores, against a goal of 60 s and about 40 s
extrapolated from 4M. About 30 s of that is reading sampled transfers from the mapped columns, twice.
The partners' features were another random read of a mapped file per edge. Encoding them once into an
int8 table in anonymous memory cut that step from 53-65 ns to 13 ns per edge at 4M accounts, for 1 s
of one core to build the table. Keeping the first pass's samples would avoid the second read, but
costs about 10 GB at that size, and was not built. [background-work.md](background-work.md) and
[inference.md](inference.md) continue from here.
