# Which statistics the signature has

[mixture-bound.md](mixture-bound.md) and [detector-margins.md](detector-margins.md) have the later
additions and removals.

## Problem

FedSDR's score d'Ld / d'd mostly measures a bank's largest hubs. Among unlike banks it says little
about faults: truncating the hubs, the fault that should suit it best, moved it by 0.1 to 2.4
standard deviations of the healthy banks at a rate of 20%.

## Method

Each bank of a consortium was generated healthy and with one fault, so every candidate had a measured
slope per unit of fault. The slope over the healthy banks' spread gives a z-score without history; over
the spread between two snapshots, one with history. The study used 11 consortia: 7 generated ones of
288 banks, and amlsim_fanin, tolokers, pubmed and actor, each cut into 20 banks 7 times. All numbers
here come from tuning seeds, one run each.

The principle that survived: scale a statistic so that theory gives its slope. The logarithm of an
excess over a null model falls by ln(1 + rate) at any bank. The measured slopes were -1.0 to -1.1 for
one-row affinities, -1.9 to -2.2 for the pair-of-rows collision and 1.0 for the shares of copies.

## Candidates

Absolute z without history at a rate of 20%, and with history at 10%; the range over the consortia.

| Candidate | Fault | Without | With | Kept |
|---|---|---|---|---|
| Copies within a delay window, less the next window | duplicate | 9-50 | 13-32 | yes |
| Equal pair and amount | duplicate | 2.6-50 | 10-31 | yes; standing orders weaken it |
| Excess of doubles over the neighbouring multiplicities | duplicate | 1.4-42 | 4 and up | yes; the only one for `src` and `dst` alone |
| Rows per pair | duplicate | | | no: never the only test to catch a fault |
| Feature Dirichlet energy, all rows over repeated pairs | wrong join | 0.1-6.2 | 0-7 | yes; strong only where both kinds of pair mix alike |
| Two-hop Dirichlet energy | wrong join | 0.1-3.2 | 0-31 | yes; it sees rows with an external endpoint |
| Collision of a sender's rows | wrong join | 0.9-2.8 | 3-19 | yes (generated consortia; simple graphs have none) |
| Triangles over the null | wrong join | 0.3-2.0 | 1-9 | no, see below |
| Amount predicted by the receiver's other rows | wrong join | | | no, see below |
| Degree assortativity; mean features of the endpoints | phantom | | | no: not among the best 22, or good on one generator only |
| Endpoint's activity over a uniform account's | uniform phantom | 1.0-10.7 | 4-56 | yes |
| Poisson floor, from the share of silent accounts | uniform phantom | 0.9-3.9 | 2-21 | no: it also moves with the volume, and cut the recall of wrong joins from 55% to 3% in a joint fit |
| Pairs that the previous window had | phantom | 0.2-73 | 2-31 | yes; decisive only where windows overlap |
| Ties at the largest degree | truncated hubs | 16-68 | 8-36 | yes |
| Silent senders beyond the Poisson bound | dropped partition | 1.5-21 | 2-12 | yes, among receivers only |
| Silent share among accounts that a regression predicts to be active | dropped partition | 0.9-42 | 2-17 | no: similar, and it needs a fitted model |
| Gaps in a counter of ids | any drop | over 70 | 37 | yes |
| Rows per account | random drop | 0.3-2.6 | 3-23 | with history only |
| Pairs of four rows over pairs of three | random drop | 0-7 | 0-4 | no: it found one generator's weekly standing orders |

Nothing general saw a random drop without history, as expected: a thinned Poisson process is another
Poisson process. Link-head similarities were not tried, because a statistic that depends on the model
changes between rounds while the graph does not. Heat traces were not tried either.

## Ablation

Recall in the first affected snapshot on the full-window tuning consortia was 72.7% with everything.

| Without | Recall | Decision |
|---|---|---|
| Amount affinity | 72.7 | removed |
| Triangles | 72.6 | removed |
| Two-hop contrast | 72.8 | removed |
| Reciprocity contrast | 72.5 | kept |
| Activity contrasts | 72.2 | kept |

Commit f05a060 has the three that were removed. I expected triangles to carry the public graphs, but
their communities differ more in clustering than a 20% fault changes it.

## Mistakes

- **Dormant accounts** look like a dropped partition. In consortia of 48, up to 7.3% of the healthy
  snapshots were flagged, nearly all for silent or isolated accounts. Counting silent senders among
  receivers only, and isolated accounts relative to those of degree 1, brought that consortium to 0.4%.
- **Covered time** was compared across banks, which flagged banks that close at night. It is now
  compared with history, and only the span across banks.
- **One statistic for overlapping and disjoint windows** made the banks with and without timestamps two
  populations, and caused 0.7% false flags by itself. They now have separate names.
- **Gaps in the ids** first caught duplicates too, because the injector numbered new rows after a jump.
  The injector was fixed, and a second one was written with other conventions.
- **Placeholder timestamps and empty amounts** flagged healthy banks for good. No generator had them;
  an audit found both.
- **Doubles per pair** flagged a bank whose amounts all differed, where no row can be a copy. Groups
  now need equal amounts too.

## Cost

A mean over the rows of key-sampled senders has a bounded cost, and equals a
rebuild by construction, so nothing is maintained incrementally. Statistics that depend on which other
senders are in the sample were rewritten to sample each node's own neighbours: otherwise a growing bank
would see them drift. At 4M accounts and 40M rows a signature takes 0.17 s of one core, and 0.34 s after
an append. It has about 47 values, or 74 after an append. That is longer than planned; the errors
are a quarter of it, and without them a noisy affinity of a small bank would weigh like a precise one.

### With the mixture scores

They raised the cost to 0.6 CPU-seconds after an append and put the signature on the round's critical
path. At 4M accounts and 60M rows, on 8 cores of a machine whose other cores were busy (medians of 12
calls; figures of one function are from a profile on one thread):

| Change | Alone |
|---|---|
| NumPy's BLAS on one thread | A steady round at 1M took 0.32 s instead of 0.53 s, and 1.0 CPU-seconds instead of 3.5 |
| Degrees in one pass over each segment, not through the general range lookup | 64 ms to 6 ms |
| One kernel gathers, standardizes and sums the features. The distinct accounts are no longer numbered | 70 ms to 25 ms |
| One kernel for the mean of a row score and its error | 30 ms to 6 ms |
| Reverse pairs are sorted once and searched, not grouped with each query | 25 ms to 6 ms |
| The append's sample is drawn beside its other statistics, not after them | It starts at 1 ms instead of 38 ms |
| Passes over the degrees in parallel chunks | 1.2 to 0.9 CPU-seconds at 40M, with all the others; no gain in wall time |
| All of them, without BLAS's threads | At 1M, 0.18 s to 0.11 s, and 0.61 to 0.41 CPU-seconds |

On 240 graphs with 0 to 200 features, missing values, appends and overlays, none of 16,230 values
moved by more than its rounding step.

The BLAS threads were the unexplained difference between two machines in [the steady
round](first-update.md#side-by-side-with-pyg): the faster one had `OPENBLAS_NUM_THREADS=1` in its
environment. Importing NumPy also starts one spinning thread per core, 2.5 CPU-seconds on 32 cores,
so the commands set that variable for themselves and their children.

Keeping freed memory (`M_TRIM_THRESHOLD`) and using 4 threads made no difference beyond the noise. One
thread needs 0.25 s and eight need 0.11 s, so the rest is bound by the GIL's handovers and by the
chain of sample, endpoints, classifier and summary.

### Fewer handovers of the GIL

Each NumPy operation on more than 500 elements releases the GIL, and waking a thread takes about 46 µs
on this virtual machine. Alone, the whole-graph rows took 101 ms and the appended rows 99 ms, but the
signature, which runs them side by side, took 213 ms with 3,700 context switches. The two largest
clusters of small operations were the 32 tests of id classes and the 47 errors of means. Commit bb345f1
makes each of them one kernel call. At 1M accounts, alternating medians of 20 calls on a machine at a load of about 45:

| | Wall | Context switches |
|---|---|---|
| Before | 180, 173, 198 ms | 3,200 to 3,500 |
| Both kernels (not measured separately) | 145, 174, 161 ms | 2,500 to 2,600 |

The first version of the kernels called `sum`, and loading it imported SciPy, which added 0.2 s to the
first update. A test now checks a round's imports. All 37,090 values of 540 signatures were unchanged.

**The kernels were removed again**, because the gain did not show in the real client on an idle machine.
In alternating runs at 1M accounts, a steady round took 0.417, 0.405 and 0.443 s without them, and 0.417,
0.427 and 0.406 s with them. One `--quick` comparison with them gave 2.5x for the first update, 2.1x for
the steady round and a memory ratio of 0.32. The NumPy form is easier to read.

| Also tried | Result |
|---|---|
| 24 pool threads in place of 8 | 156 ms, within the noise |
| A malloc arena per thread | The same number of context switches |
| Training beside the signature, again | 384 ms, against 402 ms one after the other |
| Training's node inputs in chunks of 1,024 or 512 in place of 2,048 | 166 and 198 ms against 158 ms |
| The encoder's chunks halved, doubled or unsplit | 152, 163 and 174 ms against 158 ms |
