# Repair on a stream

## Problem

On appends, the released repair recovered 0% of the loss from phantoms and drops, and every append
discarded it. The targets were 95% for duplicates, 60% for phantoms, 50% for drops, and 30% for phantoms and
mixtures without a clean history. This entry is about hiding rows. [repair-correction.md](repair-correction.md)
is about what remains after that, and compares the results with the targets.

## Designs that did not work

`python -m benchmarks.alternatives.stream_repair` at 02a6057: 2 seeds of 4 banks with 30,000 accounts, late labels, a
fault of 40% in the last 7 of 28 days, no ids or bank codes. Each design knows the true kind, rate and onset,
and its row probabilities come from trees trained on the true phantoms (AUROC 0.89 to 0.94 in a prototype).
The clean AUPRC is 0.509.

| Design | Uniform phantoms | Join fan-out | Wrong join | Random drop | Dropped partition |
|---|---|---|---|---|---|
| No repair | 0.433 | 0.486 | 0.462 | 0.462 | 0.458 |
| Rows hidden from a probability of 0.5 | 0.427 | 0.458 | 0.425 | | |
| From 0.9 (the product's threshold) | 0.447 | 0.484 | 0.462 | | |
| Row weights, as the mean of 8 sampled graphs | 0.452 | 0.473 | 0.441 | | |
| Scores with and without the suspects, averaged | 0.455 | 0.475 | 0.447 | | |
| Exactly the phantoms hidden | 0.509 | 0.509 | 0.462 | | |
| Expired rows kept | 0.425 | 0.471 | 0.449 | 0.443 | 0.440 |
| Expired rows moved into the gap | | | | 0.451 | 0.446 |
| The same for recurring pairs only | | | | 0.461 | 0.458 |
| Remaining rows weighted up, by repeating them | | | | 0.447 | 0.443 |
| Degrees rescaled by the known rate | 0.434 | 0.486 | 0.462 | 0.461 | 0.457 |
| A model fine-tuned on exactly this fault | 0.430 | 0.475 | 0.458 | 0.461 | 0.457 |

- **Wrong guess: old rows would stand in for dropped ones,** as they do for full exports with static labels.
  With late labels the fraud that matters is new. Even a clean 35-day window scored 0.014 below a 28-day one.
- **A drop loses information.** The evidence against a new mule is a few payments, and nothing at the bank
  implies the ones that it never saw. A wrong join is a drop too: hiding exactly its rows gains nothing.
- **Phantoms without a trace resemble victims' payments.** The best design recovers 29% of one fault and
  harms the other two. Weights would also need a column per row and a weighted sampler.
- **The fine-tuned model stands for a model with the diagnosis as an input.** A prototype
  with six banks and more examples gained 0.000 to 0.010, at most 18% of the loss.
- Reconciliation names counterparties and hours, but no row. It is only used in the report of missing rows.

## Chosen: the excess of a class of rows

What can be recovered is what leaves a trace in the row. So rows fall into a few discrete classes: the delay
since an equal row, three defects, or else similarity and degrees. A class is hidden when the incident has far
more of it than the bank's other rows, or than its recurring pairs. That needs no training, gives each row a
reason, and applies unchanged to the next append. It replaces a neural density ratio of 600 lines.

The gain on phantoms therefore depends on the fault. The product's injector continues an id sequence and leaves
the old bank code, and without those two columns the recovery is 3%.

Change in AUPRC for full exports, released and new steps on the same graphs and model (one seed, 6 banks):

| Phantoms; mixtures | Trusted overlap | No history |
|---|---|---|
| Economy generator | 0.168 to 0.193; 0.223 to 0.241 | 0.001 to 0.061; 0.000 to 0.033 |
| The product's generator | 0.076 to 0.083; 0.040 to 0.041 | -0.001 to 0.016; 0.006 to 0.013 |
| AMLSim fan-in | 0.020 to 0.021; 0.014 to 0.019 | 0.001 to 0.001; 0.003 to 0.010 |
| Tolokers | **0.007 to 0.002**; 0.010 to 0.013 | **0.002 to 0.000; 0.004 to 0.002** |

The losses on Tolokers are about one standard error, and the gains on the economy generator 1 to 1.5. Drops are
the same to 0.002, and duplicates too, except for disjoint windows of the product's generator (0.012 to 0.007,
of a loss of 0.006).

## What the real detector showed

| Finding | Effect | Change |
|---|---|---|
| At a small bank an incident closed each night, and reopened under another kind | No row hidden | Incidents within a day are joined, and any kind of row fault is examined |
| An intermittent replay opened more than the 16 incidents that a bank learns | 20% of the copies hidden, the rest in the baseline | The onset of copies is found in the rows: 100% in that case |
| With dates for most timestamps, the stream's clock stands still for a day | The incident had no rows | It starts where the clock stopped |

The last two changes followed the run on seeds 200 to 202, where duplicates recovered 94% with 83% of the copies
hidden. Duplicates were then measured again on seeds 203 to 205; the other faults were not.

## Cost

- An append is judged through the index of its senders. The overlay's own index was first built anew for each
  append, which took 0.68 s at 30M rows on one thread. Updating it takes 0.03 s at 60M rows, and the whole
  extension 0.07 s of a round of 1.8 s. Copying, hashing and writing the hidden rows still costs 4 bytes per
  hidden row, and the index 4 bytes per node.
- One generic partitioning replaced the specialized passes for full exports. At 15M rows on one thread,
  alternately: duplicates 4.6, 4.8, 4.5 s before and 7.3, 6.8, 7.2 s after; phantoms against a trusted export
  11.0, 12.9, 11.5 s and 16.0, 16.7, 15.4 s. That is the price of the smaller code; 1c54b07 has the faster one.
  It was not measured at 40M accounts.
- A first run of 288 appends at 40M accounts in 32 GiB (f0450c6) did not finish within 15 minutes, including the
  generation of its data, and left no output.
- A second run (4c764ce) delivered 168 of the appends at once and timed the other 120 rounds: 2.0 s at the
  median, but 10.2, 10.9 and 16.6 s alone, and 59.9 s once beside `predict`, against a target of 10 s.

## The slow rounds

My guess was that background work evicts the store from the page cache. A profile showed a lock first:
publishing a refit built the overlay's index from the whole row index, while it held the lock that an ingest
needs. These are seconds on one thread of a busy machine, at 4M accounts after 280 appends with 30% copies,
one run before and two after:

| Step of a refit | Before | After | Change |
|---|---|---|---|
| Publishing, under the lock | 2.1 | Under 0.7 | The index is built before, and only for the endpoints of rows that changed |
| Judging the rows | 4.9 | 1.2 | A sample is judged, and rows only up to where it last disagrees with the current repair |
| Writing the report | 5.1 | 4.6 to 4.9 | None. It holds no lock, and gets at most 5% of the time |

Over 288 appends at 4M accounts on 4 busy cores (ece8d53), the slowest round took 3.3 s, and 2.4 s beside
`predict`. Before, on 3 busy cores, they took 5.1 and 4.7 s. Each is one run without a memory limit. **The target is
unverified:** the 40M bank was not run again, and the lock explains its 17 s but hardly its 60 s.

An append still copies, hashes and writes all hidden rows, and copies the index's offsets. For arrays of the
size of a 40M bank's, that takes 0.4 s after a day with 30% copies, and 1.8 s after a week. I left it: an
overlay in segments would need its own compaction and garbage collection.

## Why duplicates were not at 100%

| Cause | Evidence | Change |
|---|---|---|
| The measurement. Each graph was adapted separately | The AUPRC of one clean graph varied by 0.02 with the examples, and duplicates cost 0.005 | A case's graphs share their adapted parameters |
| A fault that began with the first append was taken to span the history, so it had no baseline and was never fitted again | 3% of the copies stayed | The rows show whether the history differs |
| A class with 97% copies lost a random 97% of its rows | Some copies stayed, and other ones after each refit | The whole class is hidden |

## Other findings

- With whole classes hidden, full exports recover 95% of the loss from duplicates without a history (69% before),
  but 67% against a disjoint export (85% before), on the same three seeds. After a flagged export they recover 95%
  of duplicates, 15% of phantoms, 44% of drops and 13% of mixtures. Healthy banks gain 0.000 to 0.050.
- A job that numbered its rows in order, at a bank with random ids, made rows without a defect look far too
  many: 8,120 true rows were hidden, and the AUPRC fell from 0.356 to 0.305. The expected count of such rows now
  follows that of the recurring pairs.
- In a live consortium, the report listed all 4,447 copies and one true row, but only 14 of the 4,423 rows of a
  leaked load test. It now lists groups from 25% of phantoms in place of 50%.
- Hidden rows restored the trust of a bank with swapped columns. Only duplicates and phantoms count as repaired.
