# Local training and the server optimizer

## Problem

Banks have few fraud labels, unlike rates, and no state between rounds. The first version (8 steps
of plain Adam, plain averaging) overfitted one tuning set from 32 down to 26 within 30 rounds, and
was 9 points below the trees on another. The sets and their noise are described in
[model-architecture.md](model-architecture.md).

## Class balance

Oversampling a bank's one fraud case 64 times adds only variance, and each bank's scores would be
inflated by another factor. A batch therefore takes each account at most once, and the loss adds the
log of each class's sampling rate to the logits. That is the exact likelihood of the sample, and a
bank without fraud still contributes a gradient.

## One change at a time

42 rounds, before the bank intercept was added.

| Variant | small | latent | tolokers | amlsim | Mean |
|---|---|---|---|---|---|
| **Default** | 46.9 | 37.6 | 57.3 | 87.1 | 57.2 |
| No dropout | 46.1 | 33.4 | 54.4 | 87.6 | 55.3 |
| No server momentum | 44.1 | 40.7 | 55.4 | 85.9 | 56.5 |
| Undamped Adam, rate 0.01 | 45.3 | 36.4 | 53.6 | 87.3 | 55.7 |
| 12 local steps | 44.9 | 36.1 | 56.6 | 87.2 | 56.2 |
| Batches of 512 | 46.4 | 39.4 | 57.2 | 87.3 | 57.5 |

Batches of 512 gain no more than the noise and double a large bank's round, so 256 stays.

- Clipped local SGD was 11 points behind Adam on `small` after 30 rounds. Adam with a fixed epsilon
  of 0.01 worked, but stalled on 1,000 sparse features, whose gradients are all below it (41% accuracy
  after 3 rounds, against over 90%). Damping relative to the gradient's own size has no such scale,
  and converged faster on three of the four sets.
- Dropout on the edge inputs was the largest single gain, 1.9 on the mean. Dropout on hidden layers
  added nothing after it.
- More local steps hurt, through client drift, although the time budget allowed them.
- On a small, frozen dataset the model does overfit slowly: from round 40 to round 120, `latent` went
  from 38.9 to 35.2 and tolokers from 57.2 to 55.6, while amlsim rose from 87.2 to 88.1.

## Calibration

Dropout made the mean score 55% to 92% of the true rate. One bias per class, fitted on the held-out
labels without dropout, brought it to 75% to 105%. The bank's intercept corrects the rest.

## Training with invented transfers

In a share of its rounds, a bank adds 0.3 copies of random other transfers per sampled transfer.

| Share of rounds | Clean mean, 5 sets, 2 seeds | amlsim with 30% uniform phantoms | small, the same | amlsim with 30% drops |
|---|---|---|---|---|
| 0 | 59.6, 59.6 | 72.9 | 36.4 | 84.5 |
| **0.25** | 59.5, 59.1 | not run | not run | not run |
| 0.5 | 59.1, 58.7 | 84.8 | 37.9 | 83.6 |

Every bank pays the loss on clean data and only about 5% of them get the gain, so the share is a
quarter.

The phantoms now come from the simulation that [repair](repair-streams.md) uses. On 4 banks of amlsim and
two seeds, the AUPRC with 30% uniform phantoms is 67.5 and 64.6 without them, and 79.5 and 70.5 with them.
On clean data it is 82.6 and 77.7 without, and 82.6 and 77.3 with them.

## Looking for a case that poisons FedAvg

I expected a large corrupted bank to hurt the others. With 34% of the accounts of amlsim and every
row wrong (wrong join, uniform phantoms, duplicates, or 90% dropped), FedAvg was 1 to 2 points
*above* the oracle in one seed: the bank's labels and features still teach something. Harm appeared
only with 5 or 6 banks, and the reported poisoning cases were picked from that search. It is 3 to 4%.

## Removing the fused encoder and the keyed dropout

Stored examples needed one subgraph type for all training, which both would have had to follow.
Commit 6a1ceb8 has them. CPU time of `train_update` at 200,000 accounts on one thread of a busy
machine, median and range of nine alternating runs:

| Path | Seconds |
|---|---|
| Fused encoder with its own backward pass, and masks from a window of a shared table | 0.33 (0.31 to 0.36) |
| The network's own `encode` | 0.34 (0.29 to 0.39) |
| **That, with masks from NumPy's generator** | 0.42 (0.34 to 0.46) |
| That, with `torch.nn.functional.dropout` | 0.54 (0.51 to 0.58) |

PyTorch's dropout also draws from a generator that all threads share. A batch now numbers its nodes by
first use, so masks are independent of the graph's numbering without keys. The fused encoder also used
all threads; in its place, validation, the link head and the next batch run beside the current step.

Whole rounds of `benchmarks.bank_scale` afterwards, on 8 idle cores without a memory limit: three
alternating runs of ten appends. Commit 2449e65 also has the stream detector and the example store.

| Run | First update, s | Median steady round, s | Slowest, s | Anonymous GiB |
|---|---|---|---|---|
| 4M, 6a1ceb8 | 2.9 to 3.3 | 0.48 to 0.58 | 0.60 | 0.7 to 0.8 |
| 4M, 2449e65 | 4.7 to 5.1 | 0.55 to 0.62 | 1.4 | 1.8 |
| 4M, PyG | 19.2 to 19.8 | 3.4 to 3.8 | 4.6 | 3.5 to 4.0 |
| 40M with `--late-labels`, 2449e65 | 46 to 57 | 1.5 to 1.7 | 3.4, the first append | 5.6 to 5.9 |
