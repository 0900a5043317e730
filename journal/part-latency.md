# A part in a second

## Problem

At 40M accounts a part took 3.4 s in the median and 17 s at most, and a pass 323 s. At their rates at 4M, the kernels need 0.2 s for a part and 31 s for a pass
on 8 Xeon cores, so the rest was the schedule. **Parts and the peak part meet their targets. The pass and a correction
miss theirs, and 16 GiB is not built.** [The manual](../docs/bank-performance.md#live-scores) has the figures.

## Two suspected wrong answers

- **1.4% from `predict` after a repair** is the stated staleness of kept messages. At 4M accounts, after a repair of 225,000 rows, the affected
  accounts differed by 0.01% in the median, 0.2% at the 99th percentile and 1.1% at most, and by 0 once the messages were refreshed.
- **A part that was not served 13 s after a restart** did not recur. In seven kills 0 to 0.9 s after a delivery, it was served after 5.4 to 7.2 s,
  of which about 5 s are imports. A kernel that had to be compiled would explain 13 s.

## Changes

Most stages were timed on a busy machine, so only large differences mean anything.

| Change | Its own gain |
|---|---|
| The ingest waits up to 1 s while the part is scored, before its examples and signatures | Their 0.45 s at 40M leave the path. So does the competition for the kernel pool, whose workers the signature had occupied |
| A pass yields after a batch of 4,096 accounts, unless it has waited 5 s | The wait of 0.9 to 1.3 s fell to under 0.1 s |
| A graph inherits the degrees, the node table and the labels | Advancing the scorer takes 0.02 to 0.04 s at 40M. `serve` follows an append without any pass over the nodes' keys |
| The overlay index is updated by positions, without reading the rows of hubs | Not isolated: a repair's extension went from 0.25 to 0.21 s |
| Changed nodes of an append come from its rows, without checksums | 0.05 to 0.01 s |
| The record cache held four snapshots, and each ingest read all five or more | 25 ms per snapshot at 8,000 parts |
| The watcher compares inodes, and a correction is scored before its signature | Up to 5 s of polling; then 6.3 to 2.2 s |
| An account update without a new label shares the resolved labels | Its scoring step went from 55 to 25 ms at 4M. Its signature, 0.5 s on one core, still grows with the graph, as does a new label or account |
| Batches of a pass run in parallel, each on one thread | Not isolated. There is no barrier within a file |
| Prefetches into L2, and one lookup of the index ranges | A random read 15.7 to 11 ns; sampling about 10% |
| Sparse segments are searched in lockstep | About 150 ns per node and segment before; the new search alone takes 7 to 17 |
| Tiles of 16 columns without AVX-512 | The three layers 1.38 to 0.79 microseconds per node under AVX2 |
| Vectors of 16 lanes for segments of up to 16 transfers | The statistics 1.34 to 1.13 under AVX2, 0.63 to 0.53 under AVX-512 |

The sample and the inputs are unchanged, except for the order of a sum, so the AUPRC was not measured again.

## A new epoch

Without messages a part encodes 2M partners, which took 3 to 7 s at 40M.

| Design | At 40M, with a version every 60 s |
|---|---|
| Fill the table lazily, at once (last at 49e9490a) | Not run at 40M. At 4M the part after a version took 1.1 to 2.3 s, against 0.5 s |
| Prepare a second table in ascending order, but apply a version at once if it comes too soon (42a4e755) | A pass 212 and 223 s; parts 2.3 and 1.9 s in the median, 7.1 s at most |
| **Prepare, and let a version wait for the running pass** | A pass 92 and 89 s; parts 1.0 and 1.1 s, 2.2 s at most |

The last row also has the AVX2 changes. In the second, every other version discarded the messages, so the fallback that was meant to
guarantee progress took most of the time. The price is a second table, and versions that are skipped.

At first the present table gave its partner records to the next one. Keeping them where they fit raised the peak memory from 14 to 16 GiB:

| One run each, seconds | Part: median; slowest | Pass | Correction | Peak part |
|---|---|---|---|---|
| Freed (b60d82e8), 14 parts 1 s apart | 1.0; 2.2 | 92 | | |
| Freed, 14 parts 3 s apart, under a repair | 1.1; 1.5 | 89 | 2.2 | 24.9 |
| Kept (d7e1be6f), 24 parts 1 s apart | 0.89; 2.3 | 82 | 5.4 | 19.7 |

The change does not touch the pass, so its 10% show the noise. The slower correction was not traced. Parts 3 s apart slowed a pass to 17 minutes.

## Roofline of the pass

A node is sampled twice, with 73 random reads each, encoded twice with 17, and scored with 34: about 9 billion reads, or 18 s at the measured 500 million
a second. A Xeon core under AVX2 computes about 5 microseconds per node, or 26 s on eight. Measured on Zen 3: 30 s to prepare, 56 s to score,
and 3 s to select and write. I had predicted 40 s from the Xeon, not knowing that the large machine lacks AVX-512.

[Built later](#scoring-in-ascending-order), each estimated at 15 to 20% of a pass: storing the accounts' states during the preparation (4.2 GB), and scoring in ascending order before
publishing by shard. Node-major storage would remove most random reads and is what 16 GiB needs, but training, repair and the signatures read by row too.

## Wrong guesses

- Reusing a table's memory for the next epoch gained nothing, and neither did keeping freed memory in `malloc`.
- L2 prefetches of partner records and messages seemed to make encoding and scoring slower, in two noisy runs.
- A scalar branch-free search was turned into AVX-512 gathers, and took 44 ns against 11 ns under AVX2.
- A stride of 1,024 nodes overstated the cost of the shard order by half, probably through cache conflicts. It costs about 20%.

## Scoring in ascending order

Both ideas above are now built as one. The preparation keeps each node's state, 100 bytes. The accounts are then scored in ascending order into a table,
and the pass only publishes. A changed account loses its entry, so a file of the pass never has a score from before that account's last part.
Without the memory for the states, the earlier schedule applies.

| CPU seconds of a version at 4M accounts, three alternating runs on a busy Zen 5 | Encode | Score | Publish | Sum |
|---|---|---|---|---|
| By shard | 11.1, 14.6, 13.1 | | 25.8, 26.1, 25.8 | 36.9, 40.7, 39.0 |
| **Ascending, from states** | 13.7, 13.3, 13.5 | 14.1, 13.0, 12.9 | 1.0 | 28.8, 27.4, 27.4 |

The order alone gives 4.2 to 3.3 microseconds per account, and the states the rest. Shards of consecutive nodes would need no table, but a renumbering
would then let a pass delete files whose accounts it has missed.

The timelines of a run at 40M accounts showed two causes of slow parts, whose gains were not isolated. Building the next epoch's partner table was one
step of 2.6 s, and is now interruptible. And after its wait of 1 s, the ingest's signatures competed with a correction's scores for 2 s; it now waits 3 s.
That run was disturbed, with 90 s of waiting for the host's cores: parts took 1.7 to 8.4 s, and a pass 130 s.

The final run at 40M accounts had a pass of 78 s, against 82 and 92 s on other days. I had predicted 59 s from the 30% at 4M, so most of that gain did not carry over to Zen 3 and 40M; the
two schedules were not alternated there, and the phases were not timed apart. The peak memory rose from 16 to 20 GiB. The slowest part fell from 2.3 to 1.6 s.
The correction took 9.0 s: its ingest started 2.5 s late and took 4.4 s, beside the fit of an epoch and of a repair, and its scores then took 0.5 s.

## Figures of earlier releases

On 0.2 at 4M accounts, the first update took 4.7 to 5.2 s against PyG's 17.4 to 19.6, and a round 0.49 to 0.64 s against 3.1 to 3.4. A cold start from 8,064 parts
took 7.1 s as Parquet and 10.2 s as CSV, against 3.8 and 6.2 s from one file. They were not measured again at that size.

## An account update

One update takes 0.37 CPU-seconds at 4M accounts, and its score 0.03. It writes 30 kB to the graph store. Most of the time is bounded: resolving the
row order, and samples. What still grows is a few sequential passes over the nodes (the degrees' statistic, the label counts, the choice of the samples),
the log of fraud labels, and the listing of the parts. The label statistic reads features, so it cannot be carried over. None of this was changed.

## 16 GiB

Not built. What is resident at 40M accounts and 44M nodes, in GB, from the store's files and the tables' sizes:

| Read at random by live scores | | Anonymous | |
|---|---|---|---|
| Transfer columns without the banks | 12.0 | Messages and their revisions, two tables | 5.9 |
| Indexes | 5.2 | Partner records, two tables | 5.6 |
| Features, keys and ids | 6.0 | States and scores during a preparation | 4.7 |
| | | The rest of the client | 4.4 |

A part reads about 20M scattered values of the first 17 GB. A table of each node's sample on disk, about 7 GB written per version, would make that 140,000
reads. It would have to be built by a partitioned scan of the columns, and training and the signatures would still read by row. No run of this release
had a memory limit. With 0.3 in 16 GiB, see [the bug](bugs/bug-memory-stalls-at-40m-accounts.md#at-40m-accounts).
