# Inference and repair beside rounds, in bounded memory

## Problem

At 40M accounts and 600M transfers, inference and a repair took 212 s in 32 GiB against a target of
120 s. Run at the same time, they once did not finish.

## Why it thrashed

The store is mapped with `MADV_HUGEPAGE`, so a miss on 4 bytes reads 2 to 4 MB. A round makes millions
of random reads over 22.7 GB of columns, index and features, and the guard of a repair about ten
times as many. Inference held 9.4 GiB, a repair 7.9 GiB and the client 3.9 GiB, which leaves half of
that working set. A repair also occupied every worker thread, so a round ran on one.

`python -m benchmarks.repair.scale` reproduces it: one process repairs and runs a round every 15 s,
another predicts. At 10M / 150M on 8 cores, in 9 GiB, with a trusted snapshot (one run each; the disk
reads about 1 GB/s):

| Version | Repair | Slowest round |
|---|---|---|
| No memory limit (commit 01a2808) | 61 s | 3 s |
| 9 GiB | Stopped after 160 s | 20 s |
| `MADV_RANDOM`, so that a miss reads 4 KB | Stopped after 200 s | 40 s |
| A round and the guard read in one batch (48081eb) | About 210 s | 30 s |
| Every change below, with a quarter of the limit on added rows (another machine) | 113 s | 36 s |

I expected `MADV_RANDOM` to be the fix. It read half the bytes, but 8 threads have only 8 small reads
in flight, and a round with a cold cache took 18 s instead of 1.5 s. Large reads stay. The design
instead bounds the number of passes, and the memory that competes with the page cache:

| Change | Effect at 40M / 600M |
|---|---|
| Inference keeps one cache line per node in memory, and its states in a temporary file | 9.4 to 6.1 GiB |
| That file is dropped from the page cache | 5 GB less cache, for about 3 s of disk reads |
| One repair or inference at a time, by a file lock | The larger of the two peaks, not their sum |
| `malloc_trim` after a repair | 5.1 to 4.0 GiB |
| At most 2^26 added rows, not 2^27 | About 2 GB in the worst case, by calculation |
| A repair has its own thread pool | A round keeps its 8 threads |
| A round samples with 4 calls per direction, not about 35 | A call reads a page at most once |

Before the second, fourth and fifth of these (154e94c), the benchmark gave at 40M / 600M in 32 GiB:

| History | Repair | Inference | Rounds: idle, slowest | Read from disk |
|---|---|---|---|---|
| None; 112M rows hidden (2 runs) | 64 s, 57 s | 77 s, 85 s | 1.1 s, 12.5 s | 62 GB, 54 GB |
| A full trusted export; 30% of the payees shuffled | About 245 s, 14.3 GiB | Stopped after 200 s | 1.1 s, 80 s | 512 GB |

The second row needs two stores, 42 GB, so no schedule keeps it in the cache. The final version was
run only at a quarter of that size, in 9 GiB. There the second case finished, in 171 s with
inference, and read 105 GB; the first took 54 s, read 17 GB, and its slowest round took 7.6 s.

## Roofline

Per transfer, inference makes about 12 random accesses (1.7 samples, three columns, two passes, and a
table row per edge and pass) and a repair about 8. At 590M accesses per second that is 13 s and 8 s.
Inference also needs 3.8 TFLOP, or 8 s. Its temporary arrays, about 1 KB per edge, are another 10 s of
memory bandwidth.

## Speed

CPU-seconds at 40M / 600M on a shared machine, where they vary by about 10%.

| Change | Before | After |
|---|---|---|
| Read a million rows at once, grouped by block of the column; inference | 255 | 85 |
| The same in the repair's row analysis | 73 | 41 |
| Typed gather loops without a prefetch, ns per row of three columns | 39 | 31 |
| Prefetches in bursts of 256 or 512, ns per table row | 20 | 12 |
| Row inputs: one cache line per node, vectorized arithmetic | 31 | 22 |
| Hide rows by scanning the index against a bitmap (two evaluations at 6M) | 8.1 | 4.5 |
| Reuse freed memory during a repair, with one malloc arena | 277 | 240 |
| Publish the graph that the guard has built | 21 for the second adjacency | not rebuilt |
| All of inference | 500 | 335 |

What did not work:

- **One table row per partner, in place of five reads, gained nothing by itself** (24 + 18 s before,
  35 s after). A random read costs 9 ns in a short loop and 20 to 45 ns in a long one, prefetch or not.
  Bursts recovered part of that.
- **Smaller chunks, to stay in the cache.** With 3M values per chunk in place of 8M, inference took
  41 s instead of 22 s at 10M accounts on one virtual machine. Each call hands over the GIL.
- **A branch-free merge** in the transfer statistics: 9.2 s against 8.4 s. The selections form a
  dependency chain that is as slow as the mispredictions.
- **One malloc arena**, which saves a client a third of its memory, raised a repair's CPU time until
  freed memory was kept for reuse.

Not built at the time: storing a transfer's columns in one record, a fused kernel for the default
network's edges, and skipping the rows of a trusted prefix. [repair-passes.md](repair-passes.md) has
the redesign of the repair that followed.

## Is the timed repair real?

On the scale generator the guard rejects the pruning, with a z-score of -31. The benchmark used to
publish an arbitrary overlay in its place, and wrote no report. Now the guard is evaluated but cannot
reject, and the selected rows, about a fifth of all, are hidden, published, scored and reported.

[bank-performance.md](../docs/bank-performance.md) has the current times.
