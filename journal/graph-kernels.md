# Graph kernels and threads

## Problem

Training, inference, the signature and repair all read neighbourhoods, from several Python threads
at once, across appended segments and an overlay. Cold compilation counts against a two-minute demo.

Figures are single runs on 8 threads of a shared 32-core EPYC machine, at 4M accounts and 60M
transfers.

## Threads

Numba's `parallel=True` was not used: it compiles slowly, and its fallback thread layer is not safe
for concurrent callers. Kernels are serial, release the GIL and run on one pool. The caller works on
its own chunks, so a background ingest cannot starve a round, and nested calls cannot deadlock. All
graph kernels compile in about 4 s.

The pool first had a thread per machine core. Each thread keeps a malloc arena, and a client
confined to 8 of 32 cores grew to 1.35 GiB in nine rounds. With 8 threads it stays at 0.94 GiB.
The client process now limits glibc to one arena, which took 1.0 GiB to 0.66 GiB at 1M accounts and
1.2 GiB to 0.91 GiB at 4M. One arena for Polars' jemalloc changed nothing.

## Sampling every node, fanout 32

| Design | Wall | User | System |
|---|---|---|---|
| NumPy for ranges and offsets, one kernel per segment and per column (commit 2cfcc90) | 5.1 s | 7.0 s | 4.9 s |
| The same, with malloc's trimming and `mmap` threshold raised | 5.2 s | 7.3 s | 4.8 s |
| **One kernel for the rows and one for all columns**, on huge-page mappings | 0.5 s | 3.0 s | 0.1 s |

I took the system time for page faults, hence the second row. `perf` showed futex calls: about 25
short calls per chunk each handed the GIL over. The fused kernel receives segments as a table of
addresses, because a tuple's length is part of a Numba type and a typed list compiles in every
process. The same cause made the first repair take 40 s with fewer than two busy cores.

## Overlays

An overlay must not cost a second index (4.8 GB at 600M), and sampling a hub must not scan its
rows. Rejection sampling fails when most of a hub's rows are hidden. Instead each hidden row stores
the number of kept rows before it in its node's list, and a binary search maps a position among the
kept rows to a stored position. Preparing that for 10% hidden rows takes 0.2 to 0.4 s.

## Adjacency

| Design | User time, both directions | Temporary memory |
|---|---|---|
| Each thread scans all rows and sorts those of its own node range (before commit 806ee45) | 1.2 to 1.9 s | None, but both directions' results while they are written |
| **Blocks of 2^18 rows are grouped by ranges of 2^14 nodes, then each range is sorted** | 0.5 s | 4 bytes per row; the result is written in pieces |

I had ruled out a radix partition because it needs 8 bytes per row. But within a block and a range,
the row and the node fit one word. Both passes work in a core's cache, so the old bound of six random
accesses per transfer was no bound.

The sort now runs in place in the index's file: a first pass counts the rows of each block and range,
so the second can write them to their final range. That removed the temporary 4 bytes per row.

## The steady round

| Change | Effect |
|---|---|
| Independent parts of the signature on several threads | 0.85 s to 0.45 s, same values |
| Training beside the signature instead of after it | No gain in a first trial on a loaded machine. On a slow machine without other work, 0.87 to 1.13 s against 1.33 to 1.35 s at 1M accounts, and 0.99 to 1.35 s against 1.20 to 1.28 s at 4M. Adopted: the result is used only if that same graph is then published with its scores |

Training beside the signature was removed again once both had become short (commit d1d27dd has it).
At 1M accounts the signature took 100 ms alone and training 78 ms; medians of 15 alternating calls:

| Schedule | Wall | CPU |
|---|---|---|
| **One after the other** | 174 ms | 0.60 s |
| At the same time | 193 ms | 0.67 s |
| The same with a GIL switch interval of 0.1 ms | 200 ms | 0.74 s |
| The same with 2, 4 or 8 threads reserved for the signature | 168, 189, 199 ms | 0.59, 0.64, 0.66 s |

The signature holds the GIL for only 23 ms, but it makes about 3,400 context switches, and each of
training's small operations then sleeps before it gets the GIL back. In the real client, on a loaded
machine, steady rounds took 0.23, 0.25, 0.26 and 1.69 s one after the other, and 0.28, 0.30, 0.31 and
0.42 s at the same time. I attribute the 1.69 s to other load: the next run was as slow.

The limit of one malloc arena came too late: the imports had already created four more. Set before
them, it took a client at 1M accounts from 0.55-0.58 GiB to 0.45-0.49 GiB.

A kernel for the mean over all neighbours was written first and removed: inference samples its
neighbours as training does.

## The PyG peer

The peer was tuned before any comparison. `NeighborLoader` was skipped for direct calls of pyg-lib's
sampler. Replacing one-dimensional `index_select`, which is serial, with `take` and indexing cut its
steady round from 2.6 s to 2.0 s. Its AUPRC was 0.206 with one hop, 0.224 with fanouts (32, 8) and
0.229 with (32, 4), and never reached the client's, so the comparison gives it less work than equal
quality would. Most of its steady round is sorting all edges again, as PyG has no incremental index.
A hand-written merge of the new edges would narrow that gap; it was not built.

## Inference and repair at 40M

The first run did both at once under a 32 GiB limit. It had not finished after 640 s and left no
log, so the cause is unknown. One after the other they page little and keep 8 cores busy.

## Side by side with PyG

Medians of three alternating runs, as PyG's time over the client's:

| Commit | Machine | First update | Steady round |
|---|---|---|---|
| 9c1f7bd, before the signature and training used threads | Idle | 3.5x | 3.0x |
| 4b93f66 | Contended host, no bytecode cache | 2.5x | 3.9x |
| 890335c | Shared | 2.6x | 5.8x |

[The first update](first-update.md) has the work that followed.
