# Repairing a corrupted graph

## Problem
A corrupted bank loses much of its own AUPRC, and no weighting gives that back. The published
repair (FedSDR) prunes the least similar 30% of the edges and adds the most similar non-edges.
Payments to fraud accounts are dissimilar by nature, so that rule removes the signal. The goal was
to recover at least half of the loss, and never to be worse than no repair.

Designs were chosen on the product's generator. Unless a section says otherwise, figures are from
`python -m benchmarks.repair alternatives --dataset tuning --first-seed 10` at commit 737c984:
5 seeds, 12 banks each, fault rates of 10, 30 and 50%, AUPRC on withheld labels, 95% intervals.
The clean AUPRC is 0.616. [docs/repair.md](../docs/repair.md) has the current results.

## Pruning phantoms without any history
Change in AUPRC. The losses are 0.100 (uniform phantoms) and 0.135 (wrong join).

| Design | Uniform phantoms | Wrong join |
|---|---|---|
| FedSDR's rule | -0.250 ± 0.038 | -0.251 ± 0.026 |
| Cosine of the classifier's embeddings, true phantom count | -0.180 ± 0.044 | -0.226 ± 0.025 |
| Link head, true phantom count | -0.156 ± 0.026 | -0.162 ± 0.020 |
| + recurrence: only one-off rows | -0.116 ± 0.024 | -0.140 ± 0.014 |
| + amount and endpoint statistics in a density ratio, hard pruning above 0.5 | -0.052 ± 0.023 | -0.102 ± 0.019 |
| The same probabilities as soft weights | -0.017 ± 0.021 | -0.077 ± 0.018 |
| Hard, sparing rows that resemble payments to known fraud | +0.002 ± 0.012 | -0.019 ± 0.007 |
| ... without amount | -0.017 ± 0.011 | -0.021 ± 0.011 |
| ... with time of day in place of amount | -0.012 ± 0.013 | -0.021 ± 0.009 |
| ... without the link head | +0.007 ± 0.012 | -0.016 ± 0.005 |
| Hard, sparing, and guarded (chosen) | +0.008 ± 0.023 | +0.001 ± 0.004 |
| Oracle: hide exactly the injected rows | +0.100 ± 0.026 | +0.041 ± 0.010 |

- **Without history, pruning recovers next to nothing.** Each refinement removes harm, and none
  yields a clear gain. That is a miss, and probably a limit of the data: a boosted-tree classifier
  trained on the *true* phantom flags, with common neighbours, fraud scores and all features,
  recovered at most 31% for uniform phantoms and nothing for a wrong join (one seed, an earlier
  model). A victim's payment to a mule is a one-off row between strangers, like a phantom.
- **The link head beats the classifier's embeddings, but adds nothing measurable** once recurrence
  and amount are known. It stays as an input for banks whose features predict who pays whom better
  than the generator's do. That benefit is unproven.
- **Soft weights beat plain hard pruning, and lose to sparing.** The model reads sampled rows, so a
  weight was measured as a probability of being sampled, averaged over 8 draws. Real weights would
  also cost a column per row and a weighted sampler.
- With the first, smaller model, sparing was worth more: from 9% to 32-38% of the loss, by 3 seeds.
  Without a floor of 0.5 on the probability it hid 29% of the rows at a precision of 0.56; with
  the floor, 15% at 0.76, for the same AUPRC. Estimates above 0.99 were right 59-90% of the time,
  hence the cap of 0.85.

## Training with injected edge noise
On the first model, training on graphs with degree-preserving phantoms raised the AUPRC under
uniform phantoms from 0.438 to 0.493 and did not lower the clean one (one seed). Training with
dropped rows lowered every figure. Phantom noise became the default. With the tuned model, which
also has dropout, its effect here is within noise: +0.002 ± 0.008 under uniform phantoms and
+0.012 ± 0.014 under a wrong join.

## History is what works
In the period that two snapshots share, a fault is a set difference and needs no model. Change in
AUPRC after random drops, whose loss is 0.093:

| Design | Sliding window | Disjoint window | Disjoint, and all unlabelled fraud is new |
|---|---|---|---|
| FedSDR's rule | -0.289 ± 0.068 | the same | the same |
| Nearest neighbours by the link head | -0.049 ± 0.050 | the same | the same |
| Roll back to the trusted snapshot | +0.083 ± 0.023 | +0.068 ± 0.054 | **-0.423** ± 0.044 |
| Restore the overlap | +0.072 ± 0.006 | 0 | 0 |
| + impute older rows, guarded | +0.090 ± 0.010 (an earlier commit) | +0.098 ± 0.019 | **-0.023** ± 0.021 |
| + persistence test (chosen) | 0.001 less than the row above | +0.091 ± 0.023 | -0.001 ± 0.001 |

**Imputation first looked free.** It even raised a healthy bank's AUPRC by 0.04, which was the
warning: in the generator a fraud account is active for ever, so any old row is extra evidence.
Real undetected fraud is new, while labelled fraud is old, so the guard approves a change that
harms exactly the accounts that matter. The last column models that. Four label-free statistics
were tried to tell the two cases apart; three that compare scores before and after the change
overlapped widely. The fourth, the score of today's unlabelled suspects on their old rows over that
of the labelled ones, had medians of 0.94-1.01 against 0.17-0.26, for overlaps of 0, 50 and 75%.
It must see only the imputable rows: on the whole trusted snapshot it gave 1.00 against 0.93 for
sliding windows. Part of every reported gain of imputation is still a longer history, not repair.

Choosing the imputed rows by each account's and each day's loss, cubed, against uniformly (share of
the loss recovered, 3 seeds, first model): random drops 70% against 55%, a dropped partition 67%
against 47%, a dropped time window 81% against 50%.

**Finding the overlap without timestamps.** The first method looked for the range of rows with a
high share of matches. Standing orders recur in the same order every 28 days, so it found an overlap
in 10 of 24 healthy disjoint windows and proposed to replace 62% of their rows. Anchoring on the
first and last matched rows, with checks for order, match share and a step, found none.

**A bank that was never trusted** compares with its previous, flagged snapshot. On the product's
injector, which draws a fault anew for each export, that raised the recovery of uniform phantoms
from 8% to 67% and of random drops from 0 to 64%. A deterministic fault gains nothing from it.

## Phantoms in appended rows
An append has a trusted history but no overlap with it. The last third of each bank's rows was
appended with a fault (2 seeds, shared model, AUPRC):

| Design | Tuning, uniform | Tuning, wrong join | AMLSim, uniform | AMLSim, wrong join |
|---|---|---|---|---|
| *Clean; corrupted* | *0.575; 0.528* | *0.575; 0.522* | *0.729; 0.715* | *0.729; 0.701* |
| The product: density ratio, sparing, guarded | 0.531 | 0.524 | 0.724 | 0.701 |
| The same without the guard | 0.529 | 0.521 | 0.726 | 0.686 |
| Hide every appended one-off row that is not fraud-like | 0.531 | 0.527 | 0.743 | 0.692 |
| Hide every appended one-off row | 0.510 | 0.504 | 0.709 | 0.673 |
| Average the log-scores with and without those rows | 0.540 | 0.525 | 0.726 | 0.696 |
| Roll back to the trusted snapshot | 0.496 | 0.496 | 0.512 | 0.512 |
| Average the log-scores with those of the trusted snapshot | 0.538 | 0.524 | 0.651 | 0.638 |
| Oracle: hide exactly the injected rows | 0.575 | 0.545 | 0.729 | 0.695 |
| No repair, model adapted to the bank (clean: 0.600, 0.751) | 0.569 | 0.550 | 0.741 | 0.718 |

No way of choosing rows gains in all four columns. Averaging comes closest, but recovers a quarter at
best on the generator and doubles inference. After a wrong join even the oracle recovers less than
half, because the real rows are gone. Adapting the model helps everywhere, and is now part of
prediction ([adaptation.md](adaptation.md)). It lifts the clean figure too, so this remains a miss.

## Duplicates
Equal ids are exact. Otherwise a copy is a row that follows an equal row sooner than legitimate
repeats do. With a trusted snapshot, each class of delay loses only its excess, and repair hid
23.1% of the rows where 23.1% were copies. Without one it hid 24.9%: a customer's two identical
payments cannot be told from a copy, so the diagnosed rate and the guard limit the damage.

## The guard
| Guard | Healthy bank, diagnosed with phantoms | Wrong join, sliding window |
|---|---|---|
| None | -0.025 ± 0.009 | +0.093 ± 0.010 |
| Held-out labels only | -0.001 ± 0.003 | +0.072 ± 0.003 |
| All labels if the held-out ones are few (chosen) | 0.000 ± 0.002 | +0.091 ± 0.007 |

A bank of 5,000 accounts has about 6 held-out fraud labels, too few for any decision. Training
labels are usable because a score never depends on the account's own label. They are slightly
optimistic for `phantom`, whose sparing is fitted on them, which is why that step needs z ≥ 1.
Restoration is guarded too: after the fix of an undetected fault, the trusted snapshot is the wrong
one.

## What the economy generator showed, which was held out
It was run twice. The first run (commit 737c984, seeds 100-104) recovered 100% of duplicates, 81% of
drops and **46% of phantoms** with a sliding window. A healthy bank whose trusted snapshot had an
undetected fault lost 0.012 ± 0.010. Two changes followed, so the reported run (commit 047680f,
seeds 200-204: 98%, 100%, 59% and 0.000 ± 0.012) is not fully blind, although the generator's source
and rows were never looked at and both changes were fitted on the product's generator:

- Phantoms are learned from the backdated rows. With a 50% overlap, that changed the AUPRC by
  +0.017 for phantoms among accounts only, +0.024 for phantoms with larger amounts, and -0.004 and
  +0.001 for the two kinds that the null models already described.
- Imputation applies to sliding windows, once the persistence test could judge them.

On that generator the guard matters more: unguarded pruning of uniform phantoms cost 0.080 ± 0.023,
and guarded pruning 0.000.

## Speed
| Version | 4M accounts, 60M rows, no history, 8 threads of a busy machine |
|---|---|
| NumPy sorts on chunks of 32k rows | 37-44 s, 78 CPU-s; threads waited for the GIL |
| Hash-table kernels, chunks of 128k rows, row inputs in one kernel | 9.5-10.2 s, 31 CPU-s |
| Per-node sums from a sequential scan instead of two gathers | 8.1-8.2 s, 29 CPU-s |

The first row has the first, smaller model. The report took 21.7 s for 27M changed rows while it
formatted every id, and 1.1 s with details for only the first million rows of a step.

At ten times the size I expected about 50 s, and the second version took 121-129 s at about 850
CPU-seconds: 1.4 µs per row, against about 0.35 µs at 4M. It was not profiled at that size. The
likely cause is that each of about 14 random accesses per row then misses the TLB as well as the
cache. [background-work.md](background-work.md) has the profile at that size and what followed.

## Results of the released repair (6a1ceb8)

[repair-streams.md](repair-streams.md) has what replaced its phantom step. These were its documented figures.

```
python -m benchmarks.repair --data DIRECTORY_OF_PUBLIC_DATASETS
```

The share of a corrupted bank's lost AUPRC that repair recovers, on labels that the bank does not
have. Each figure is a mean over 5 seeds with its 95% interval, at fault rates of 10, 30 and 50%.
The diagnosis has the right kind and a rate that is typically off by 40%; the detector is not
part of this benchmark. The target is 50%.

All scores are those of `predict`, which [adapts the model](../docs/model.md#adaptation) to the graph, clean,
corrupted or repaired. What adaptation wins back is therefore not counted as repair.

### Economy generator

12 banks of 4,000 to 12,000 accounts, with mixed optional columns. No parameter was fitted on it.

| History | Duplicates | Phantoms | Drops | Mixtures |
|---|---|---|---|---|
| *Clean AUPRC, and without repair (sliding)* | *0.769, 0.742* | *0.769, 0.573* | *0.769, 0.653* | *0.769, 0.488* |
| Trusted, sliding window | 96 ± 11% | 62 ± 8% | 100 ± 10% | 62 ± 8% |
| The same, with a wrong diagnosis | 152 ± 41% | 57 ± 12% | 94 ± 8% | 57 ± 11% |
| Trusted, disjoint window | 94 ± 6% | 58 ± 11% | 115 ± 10% | 49 ± 14% |
| Trusted, fault in appended rows | 83 ± 29% | **0 ± 2%** | **-1 ± 3%** | **5 ± 1%** |
| Only a flagged snapshot | 91 ± 19% | 8 ± 10% | 45 ± 11% | 15 ± 5% |
| None | 91 ± 19% | **-1 ± 3%** | 0% | 0% |

Where repair does not help, adaptation makes the loss smaller:

| AUPRC, clean and corrupted | Shared model | Adapted model | Loss |
|---|---|---|---|
| Phantoms in appended rows | 0.845, 0.739 | 0.859, 0.779 | 0.106 to 0.080 |
| Phantoms without history | 0.752, 0.529 | 0.769, 0.573 | 0.223 to 0.196 |

| Healthy bank, flagged by mistake | Change in AUPRC |
|---|---|
| No history | -0.001 ± 0.002 |
| Appended rows | 0.000 ± 0.002 |
| Sliding window; disjoint window | +0.024 ± 0.013; +0.052 ± 0.013 |
| The trusted snapshot had an undetected fault | -0.003 ± 0.006 |

Gains for a healthy bank, and recoveries above 100%, come from `imputed`: in this generator old
rows are extra evidence of the same fraud. If all undetected fraud is new, that step is withheld,
and a disjoint window recovers no phantoms or drops.

FedSDR's rule lowers the shared model's AUPRC by 0.20 to 0.25 in every case tried, for a healthy bank too
(`python -m benchmarks.repair alternatives`). [The journal](repair.md) has the other
designs.

### Public data

Each dataset is split into 6 banks. The trusted snapshot has 60% of the rows and the current one
all of them, so about 40% of the damage is outside the overlap.

| Dataset (clean AUPRC) | History | Duplicates | Phantoms | Drops | Healthy, change in AUPRC |
|---|---|---|---|---|---|
| AMLSim fan-in (0.782) | Trusted | 74 ± 16% | 39 ± 16% | 45 ± 5% | 0.000 ± 0.000 |
| | None | 47 ± 31% | 2 ± 6% | 0% | 0.000 ± 0.000 |
| Tolokers (0.497) | Trusted | no loss | 38 ± 23% | 70 ± 81% | 0.000 ± 0.000 |
| | None | no loss | 18 ± 21% | 0% | 0.000 ± 0.001 |

"No loss" is a loss of at most 0.005.

AMLSim is by Suzumura and Kanezashi (IBM). Tolokers is by Toloka and Platonov et al.

### Time and memory

A repair reads the columns in order, 2 to 4 times for each comparison that its steps need. If only
appends and expiries have followed the trusted snapshot, it compares just the appended rows and the
earlier rows between the same endpoints, until a compaction drops the expired rows. It logs each
decision, and the progress of any step that takes more than 5 s.

| 40M accounts, 600M transfers, 30% of the rows faulty | `--cases` | Time | Peak anonymous memory |
|---|---|---|---|
| Duplicates, no history | `duplicate` | 11 to 12 s | 5.5 GiB |
| Drops, with a trusted export | `drop_export` | 13 to 15 s | 7.4 GiB |
| Phantoms, with a trusted export | `phantom_export` | 38 to 41 s | 9.9 GiB |
| Phantoms in ten appends of 0.1% | `phantom_appends` | 6 to 7 s | 3.5 GiB |

These are two or three runs of the benchmark's repair alone, published, scored and reported, on 8 cores
of a shared AMD EPYC (Zen 5) machine with the whole store in memory.
[Bank performance](../docs/bank-performance.md) has phantoms without history, in 32 GiB.

- A repair has its own worker threads, so a round keeps its own, and never waits for a repair.
- A bank runs one repair or one `predict` at a time, across processes. The second waits.
- A round reads its samples in a few large batches, in the order of the store. If background work
  has evicted part of the store from the page cache, the round is slower by the time to read it.

`python -m benchmarks.repair.scale [--accounts N] [--cases NAME ...] [--memory-gib N]` times each kind
of repair, with rounds and `predict` beside it.

### A trusted export that does not fit

A trusted snapshot that was a full export of its own is a second store. If the columns of both are not
in the page cache, the repair streams the trusted rows from the disk and evicts them as it goes (Linux 5.4
or later). The current store stays cached, and the result is the same.

| `phantom_export` at 40M accounts, `--memory-gib 32` | Three runs on an idle machine | Target |
|---|---|---|
| Repair, which reads 64 to 75 GB | 81, 104, 89 s | |
| Inference | 66, 83, 77 s | |
| Both | **147, 187, 165 s** | 120 s |
| Median round beside them | 4.5, 3.5, 8.0 s | 20 s |
| Slowest round, beside inference | **53, 73, 44 s** | 20 s |

Rounds are slow beside inference because the current store, the client's overlay and inference need
38 GiB together.

