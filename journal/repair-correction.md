# Correcting the model for what repair leaves

## Problem

[Hiding rows](repair-streams.md) recovered 3% of the loss from phantoms without a defect, and nothing of drops.
The measurement had an error of up to 49% of the loss, mostly from adapting the model to each graph separately.

## Result

`python -m benchmarks.repair` at 65dd4e5, on the unused seeds 302 and 303. The bound hides exactly the injected
rows. It is far below 100% because a wrong join also removes a true row.

| Share of the loss recovered | Target | Overlay | With the correction | Bound of any hiding |
|---|---|---|---|---|
| Duplicates | 95% | 104 ± 5% | 123 ± 32% | 100% |
| Phantoms | 60% | 21% | **35 ± 16%** | 51% |
| Drops | 50% | 0% | **16 ± 5%** | 0% |
| No clean history: phantoms | 30% | 13% | **24 ± 10%** | 46% |
| No clean history: mixtures | 30% | 12% | **16 ± 7%** | 25% |

Four targets are missed. Duplicates exceed 100% because a quiet week sometimes counts as a drop, whose
correction helps any graph. A healthy bank lost at most 0.0011 in 30 mistaken flags, against a limit of 0.002.

## Designs

These ran in a prototype on seed 1: 4 to 6 banks of 16,000 accounts, a fault of 40% in the last 7 of 28 days, and
the true kind, rate and onset. Each cell has the percentage of the loss that was recovered on the product's
generator, then on the ledger. `python -m benchmarks.alternatives.stream_repair` has most of the rejected designs.
Row probabilities come from trees trained on the true phantoms (AUROC 0.91 to 0.94), so they flatter any estimate.

| Design | Uniform phantoms | Join fan-out | Wrong join | Random drop | Lost shard |
|---|---|---|---|---|---|
| *AUPRC lost* | *0.072, 0.030* | *0.018, 0.020* | *0.056, 0.073* | *0.062, 0.071* | *0.060, 0.066* |
| Hidden from a probability of 0.7 | 30, -16 | -11, -11 | | | |
| From 0.9 | 20, 20 | 7, 11 | | | |
| From 0.5, except the largest 30% of the amounts | 11, 6 | 17, 23 | | | |
| Mean over 8 sampled graphs | 37, -22 | -15, -33 | | | |
| The same mean of the odds | 39, -13 | -7, -20 | | | |
| That mean times the unrepaired score | 47, 23 | 11, 5 | | | |
| A shared model trained throughout on exactly this fault | 51, 38 | -44, -57 | -12, 12 | 4, 14 | -2, 10 |
| Blended with the score at the onset | | | -12, -3 | -16, -8 | -15, -6 |
| The best offset for the affected accounts' logits | | | | | 0, -2 |
| Bound: every row of a known pair restored | | | -5, 34 | 5, 32 | 0, 10 |
| **Distillation** | 60, 32 | 28, 31 | 31, 23 | 23, 19 | 22, 15 |

- **A model per fault** stands for the best case of a diagnosis as an input. It needs labelled examples of each
  fault and period, and two trainings differ by about 0.008, which is most of the fan-out column. An input would
  also change the shape of released models.
- **Sampled graphs** cost nine inferences, and remove the payments of victims too.
- **Drops are bounded far below 50%.** The evidence against a new mule is one-off payments. Even an oracle that
  restores every row whose pair the bank has seen recovers 0 to 35%, over six kinds of drop.
- **Most of the gain on drops is not specific to them.** On the benchmark's model, the same correction raised a
  faulty graph by 0.010 and 0.007, and a clean one by 0.009 and 0.003. It probably teaches the model to act on less
  evidence of new fraud. Giving it to every bank is untested.
- Inputs that separate recurring from one-off pairs were not tried, because the model already has them.

## Chosen: distillation at the bank

The teacher is the shared model on the transfers before the onset, and the student sees the same accounts with
a simulated fault. That needs no label and no change to the model, and scoring costs nothing more.

| Question | Measured | Choice |
|---|---|---|
| Simulate in the whole graph, or only in sampled transfers? | Uniform phantoms: 72, 38 against 60, 32 | Samples, whose cost is bounded |
| No clean history: add a second fault, and learn to undo that? | Uniform phantoms: 40, 37. A teacher on clean rows gives 72, 51 | Yes, for phantoms. For drops it gave 15, 0 |
| More steps, other learning rates | Within 0.004 from 240 to 800 steps, and from 0.0015 to 0.012 | 160 steps |
| Trust the diagnosed rate? | A healthy bank lost 0.008 to 0.010 | Rates are measured in the rows; without a baseline, the labels must confirm the gain |
| Full exports with static labels? | About 3% recovered without a history, and a healthy bank lost 0.015 | No |
| Fit it in each scorer? | 44 CPU-seconds at 4M accounts. One correction still scored 0.359 after 196 rounds, against 0.361 when new | Hourly, in the background |
| Estimate the degrees at the onset per batch, or count them once? | 153 against 44 CPU-seconds | Once |
| Add it before or after adaptation? | After gains 0.002 more | After |
| Keep the incident's examples out of adaptation? | Gains a faulty bank 0.001, but cost one healthy bank 0.025 | No. Updates still skip them |

The last two rows follow a first run on seeds 300 and 301, which I stopped after a fifth of its cases. It had
recovered 7% of phantoms and 11% of drops, and 46% and 31% without a clean history. The spread between the two
runs is larger than the intervals, which treat the banks of one model as independent.

## Release 0.4

docs/repair.md has the run of the final source. It was stopped for lack of CPU time, before wrong keys, duplicates, drops and mistaken flags with a clean history.
The two faults that all 10 banks finished recovered 39 ± 18%, at a precision of 93%. Hiding exactly their injected rows recovers 50%, so the target of 60% needs
more than finding rows. The benchmark has no counterparties, so the gain from unmatched rows is still not measured.

- **With dates only, the incomplete last day counted as a drop** of up to 90%, and moved a duplicating bank's scores. The latest timestamp is now left out of that comparison.
- **Twelve true repeats were hidden as copies** in a phantom incident. Copies must now explain 5% of the diagnosed rows.
- **A significance test of the labels' gain was not adopted.** It was meant to stop harmful corrections after a mistaken flag without a clean history. Of 10 healthy banks,
  the one that lost 0.008 had a z-score of 5.0, and 10 faulty banks had -1.9 to 16. No threshold removes it and keeps those with 1.9 and 4.1, which gained 0.015 to 0.037.

### Figures of 0.2 that left the docs
The row of phantoms is from [the run before unmatched rows](row-evidence.md#repair).

`python -m benchmarks.repair` runs 19 faults of 20–50%, lasting 1–7 days, at 20 banks of 16,000 accounts from
two generators. Labels are late, the clean AUPRC is 0.55, and intervals are 95%.

| Fault | AUPRC lost | Recovered | Only if the bank's own evidence flags it | Wrong rows reported |
|---|---|---|---|---|
| Duplicates (by hiding alone) | 0.002 | 104±5% | 104% | 99.9% |
| Phantoms | 0.028 | 34±16% | 31% | 26% |
| Drops | 0.033 | 16±5% | 7% | |
| Mixtures | 0.021 | 18±8% | 18% | 76% |
| Phantoms, no clean history | 0.094 | 19±7% | | 5% |
| Mixtures, no clean history | 0.074 | 16±7% | | 57% |

Phantoms were [five faults at 10 banks](row-evidence.md#repair). 97% of their reported rows were faulty, and 79% for the
worst fault. A mistaken flag cost nothing with a clean history, and 0.002 on average without one.

`python -m benchmarks.repair windows --first-seed 200 --seeds 3` has faults of 10–50%, static labels and a
given diagnosis. Gains beyond the loss come from `imputed`.

| Earlier export | Duplicates | Phantoms | Drops | Mixtures |
|---|---|---|---|---|
| Trusted, sliding | 105±15% | 63±10% | 103±14% | 62±7% |
| Trusted, disjoint | 67±28% | 57±19% | 97±52% | 45±17% |
| None | 95±23% | 11±15% | 0% | 0% |

Repair runs beside the rounds. `python -m benchmarks.repair.appends` times 288 appends with 30% copies, and
one `predict`. At 4M accounts on 4 busy AMD EPYC cores, the median round took 1.2 s and the slowest 3.3 s.
At 40M, only [an earlier version](repair-streams.md#cost) was timed: up to 17 s, and 60 s beside
`predict`.

A correction takes 44 CPU-seconds at 4M accounts, about hourly. A full export takes 0.5–1.1 CPU-seconds per
million rows (`python -m benchmarks.repair.scale`). At 40M accounts, it needs about 38 GiB beside `predict`.
