# Adapting the shared model to a bank

## Problem

Three results had one cause. Tolokers was 5% below pooled trees, and its banks differ in ways that
averaging does not learn. A corrupted bank scored 0.47 under FedAvg and 0.31 once it was downweighted,
because the model no longer fitted its broken graph. And without an overlap, no repair of phantoms
helped. In each case the shared model does not fit the one bank that uses it.

## Options

Fine-tune a copy at the bank, before prediction. Pooled AUPRC on withheld labels, 3 seeds. `small` is
the product's generator with 40 banks and a median of 5 fraud labels each, `mid` the same with 16
banks and 30 labels. The public sets have other partitions than the reported ones.

| Variant (3 rounds at a rate of 0.003) | small | mid | tolokers | amlsim |
|---|---|---|---|---|
| Shared model | 0.537 | 0.582 | 0.538 | 0.887 |
| The whole change | **0.494** | 0.589 | 0.572 | 0.886 |
| Half of it | 0.537 | 0.594 | 0.566 | 0.889 |
| A quarter of it | 0.542 | 0.590 | 0.556 | 0.889 |
| Only the change of the node encoder's weights | 0.522 | 0.594 | 0.571 | 0.888 |
| Only that of the edge encoder | 0.537 | 0.597 | 0.548 | 0.888 |
| Only that of the classifier | 0.538 | 0.583 | 0.539 | 0.887 |
| Only that of the biases | 0.538 | 0.583 | 0.540 | 0.888 |
| **The share `n / (n + 50)`, for `n` fraud labels** | 0.542 | 0.598 | 0.573 | 0.889 |
| The share `n / (n + 150)` | 0.540 | 0.594 | 0.566 | 0.889 |
| 2 rounds at a rate of `0.006 n / (n + 100)` | 0.537 | 0.595 | 0.574 | 0.890 |

- Plain fine-tuning costs small banks 4 points. Adam's steps have the same size whatever the
  evidence, so the evidence has to scale them.
- I expected the last layer to be enough, as is usual for personalization. It gains nothing; the
  differences between banks are in how inputs are read.
- On corrupted banks, a rate of 0.02 was worse than 0.005 (0.500 against 0.513 after 2 rounds), and 4
  rounds were no better than 2. So a flagged bank gets no special settings.

A cross-validated choice per bank was not built. The shared model has seen every training label,
and the held-out tenth has about 3 fraud cases.

Dropout masks first followed the node numbering, so an appended graph and its rebuild gave different
scores, which a test of the simulation caught. They now follow the node's key.

## Result

On the reported seeds, tolokers rose from 0.537 to 0.560 (trees: 0.567), which is two thirds of the
gain on the tuning partitions. The economy generator, on which nothing was tuned, rose from 0.777 to
0.784. A downweighted bank with 50% phantoms rose from 0.33 to 0.39 there, still below the 0.51 that
it has under FedAvg. The cost is three rounds of training per `predict`.

The share that repair recovers is now measured against the adapted model, whose loss is smaller. On
AMLSim phantoms it fell from 49% to 39%, and the AUPRC without repair rose from 0.735 to 0.748.
