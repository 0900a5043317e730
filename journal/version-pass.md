# Every account under a new version

## Problem

A pass took 18 s at 10M accounts on 8 cores and 78 s at 40M, where the aims are 10 and 40 s. [At full size](full-size.md), banks of 1M accounts and one thread needed 16 s.
The scorer's 372 bytes per node also kept the 40M bank out of 32 GiB.

Unless noted, figures are from 8 cores of a Zen 5 virtual machine whose other cores were busy, which moved them by 20% or more. "AVX2" is that machine with `NUMBA_CPU_FEATURES`
limited. ARM was not measured.

## Where the time went

| Seconds per version | 1M, one thread | 10M, 8 threads: wall; CPU |
|---|---|---|
| Epoch: adaptation and intercept | 0.9 | 0.9; 3.7 |
| **The gate,** with three epochs | **4.5** | 0.9; 5.9 |
| Partner records | 0.2 | 0.25; 2.0 |
| First sweep: sample and encode each node | 2.1 | 3.6; 26.6 |
| Second sweep: sample again, and score | 1.9 | 3.7; 24.6 |
| Select, look up and write the files | 0.2 | 1.75; 3.4 |

At 1M the gate cost as much as the pass, and no benchmark had timed it. Of the CPU time at 10M, sampling took a third, the node inputs a fifth, and the kernel's zeroing of new pages a tenth.

## Roofline

| Nanoseconds per random access, with prefetches, in a table of 600 MB | One core | Each of 8 |
|---|---|---|
| Huge pages: the store's file; anonymous | 5.7; 7.4 | 6.4; 9.3 |
| 4 kB pages | 9.1 | 8.9 |
| A transfer's three columns, 2.4 GB | 24 to 31 | 21 to 33 |
| The same without prefetches | 36 | 37 |

A node has 22 sampled transfers and 16 edges. One sampling and both kinds of records are 98 accesses, about 0.8 microseconds. The layers have 39,000 multiply-adds, and the two hidden ones run
at 200 GFLOPS, or 100 with AVX2: 0.4 and 0.8 microseconds. That is 1.6 s for 10M accounts on 8 such cores, without the statistics of the inputs.

## Changes

| Change | Its own gain |
|---|---|
| The gate scores its 32,768 accounts with the fused kernels, and its networks share the inputs | 4.5 to 1.2 s at 1M. With the full-size traffic, whose partners are mostly external, 1.0 to 0.6 |
| The first sweep keeps each account's sample with its state | The second sweep 1.9 to 1.1 s at 1M, and 24.6 to 14.2 CPU-seconds at 10M. The first gains the cost of 190 more bytes |
| The pass after a part takes the same two sweeps. It went by shard | About 80 to 45 CPU-seconds at 10M, from the first pass, which still goes by shard |
| A file's accounts are one ascending batch, whose ids and scores are read concurrently | Publishing 1.75 to 0.8 s at 10M |
| Chunks of 16,384 nodes for 4,096 | Beside a thread that holds the GIL 15% of the time: 9.7, 9.5 and 8.5 s to 7.3 and 7.1 s. A chunk hands the GIL over about 20 times. 32,768 gained nothing more |
| A short loop copies the records of a block's partners before they are used; the edge layer is a tiled product | Their functions 35% to 25% of the kernels' time, although partner records now cross cache lines |
| The encoder skips groups of columns that are 0 in a whole block | With two external nodes per account, 18% to 13% of the kernels' time, and 31% to 22% with AVX2 |
| Blocks of 126 nodes for 48 | Encoding 3 to 10% |
| Partner records of 44 bytes for 64, states of 68 for 100, revisions of 2 for 4 | 176 bytes per node for 200, and for 372 without the kept accounts |

The kernels' logits kept every bit at 1M accounts, with both instruction sets. A partner's degree of 65,536 or more now keeps 16 bits, which changed the sum of the logits' magnitudes at 10M by 4 parts in a billion.
The gate now sees the one-byte states that scores have, where it had computed in float32.

## Memory

Three tables are needed at once: the present messages for the parts, the next ones, and the next partner records. All else is a cache, which takes at most half of the remaining memory, chunk by chunk.
That replaces the tiers of 264 and 372 bytes. Alternating runs at 10M:

| | Pass, seconds | Its CPU seconds | Peak anonymous GiB |
|---|---|---|---|
| 180 bytes per node | 9.1, 9.4, 9.1 | 61, 63, 61 | 2.8 |
| No limit (two runs) | 7.6, 7.5 | 50, 49 | 5.9 |
| Before, no limit (one earlier run) | 9.4 | 57 | 4.7 |

So a bank with ample memory now uses more of it during a pass. The two sweeps with states alone are in c2f58632.

Reasoned, and not built:

- A table of one 8-byte record per transfer would save two of three accesses, but takes 120 bytes per account and a scan of all columns per version.
- A sample cannot outlive its epoch, because its codes depend on the window and the median amount.
- Kept accounts in a file would write 10 GB per version at 40M, through the page cache that the store needs.
- One table of messages would need 110 bytes per node, but parts take several seconds until it is full again.
- Partner records of 32 bytes need a sketch of 6 bits, which changes the model's inputs.

## Wrong guesses

- Grouping a chunk's rows by block saves 2 ns per access, less than it costs.
- Vectors of 8 lanes for the statistics of short segments gained under 3%, also with AVX2.
- My first copy of the partner records used masked loads and 32 prefetches in flight. It took 25 ns per record, against 6 to 8 with whole loads and 96.
- A list of the single nonzero columns made the encoder 60% slower with AVX2. Ranges of columns keep the inner loop as it was.

## Result

Three alternating runs of release 0.4 and of 57bfa6c4 on an idle Zen 3 machine, with [the manual's commands](../docs/bank-performance.md#a-new-version). **The aim of 10 s is narrowly missed.**

| Seconds | 0.4 | Now |
|---|---|---|
| The client's pass at 10M, 8 cores | 12.9, 16.9, 17.1 | 14.2, 10.6, 10.2 |
| A part: median of five | 0.62, 0.61, 0.73 | 0.78, 0.52, 0.65 |
| The slowest part | 0.76, 0.77, 1.0 | 0.93, 0.59, 2.3 |
| Peak anonymous GiB | 6.5, 5.7, 5.7 | 6.2, 6.6, 6.5 |
| The gate at 1M, one core | 5.2, 7.2, 5.2 | 1.5, 1.7, 1.5 |
| The pass at 1M | 5.7, 7.1, 5.1 | 3.7, 4.0, 3.8 |

In five of the six passes at 10M, the next version's epoch ran beside the pass, for 2 to 5 s. I did not trace the slow first run, or the part of 2.3 s.
At 40M the two releases were not alternated. One run in 32 GiB, where no account is kept, took 68 s, against 78 s for 0.4 without a limit. **The aim of 40 s is missed there.**

## What stands in the way

The kernels now take 2.0 microseconds per account at 1M, and 2.9 at 10M. No function exceeds a sixth of that. At 1M, random reads are 26%, the layers 17%,
and the statistics and the merging of partners 23%. Fewer reads need a store in node order, as [16 GiB](part-latency.md#16-gib) does, so live scores still stall with less memory than the store.

This machine's host takes freed pages back, so zeroing the 4.5 GB of a pass at 10M took 5 to 12 CPU-seconds. Keeping them between passes would avoid that, but take them from the page cache for good.

The two known wrong answers have other causes. The [order of the rows](transfer-sample.md#a-sample-by-content) decides the sample, which this work left as it was. And `serve`'s kept
messages [lack the scored payment](kept-messages.md#changes-two-hops-away), which only [encoding all of its partners again](bugs/kept-messages-miss-their-bound.md) removes.
