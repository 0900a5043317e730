# Repair in sequential passes

## Problem

A phantom repair at 40M accounts and 600M transfers took 85 to 101 s in 32 GiB, and about 245 s with
a trusted export. Without a memory limit the same code took 35 s and 59 s. The row analysis gathered
each sender's rows, so every batch read four columns and both indexes at random, 17 GB per store,
beside 8.5 GiB of anonymous memory. A flagged bank repeated all of it after each append.

All figures are from 8 cores of a shared 32-core Zen 5 machine, **without a memory limit**. Times
vary by about 30% with the other load. [bank-performance.md](../docs/bank-performance.md) has those
in 32 GiB.

## Wrong answers that a review found first

| Fault | Effect | Fix |
|---|---|---|
| A window that slid by under 0.25% looked cumulative | Expired rows were restored, without a guard | The overlap starts no earlier than the snapshot. That costs 0.1% of the overlap |
| With expiry, the trusted row count stood for the first untrusted row | After three appends, 810 phantoms were expected in place of 2,154 | The count of shared rows |
| A pair's reverse counted only in the current snapshot | A reply to a trusted payment could be pruned | Pairs are undirected in both |
| Placeholder timestamps on over 0.1% of the rows set the time range (found in a later review) | With 2% of them in a healthy window of 7,210 rows, and no guard: 1,535 expired rows restored (0), 1,455 new rows hidden (9999-12-31), or 942 standing orders hidden as copies | The signature's rule for placeholders |
| Node totals were float32 counters | They stall at 2^24 rows of a hub | Integer sums |

## Design

A random read of a table of 75 MB or more takes 3.2 to 4.4 ns with a prefetch and 4.7 to 5.5 ns
without. That is cheap only while the table is in memory. So columns are now read in order, and only
anonymous tables at random.

1. **Rows are compared by radix partitioning** (`partitions.py`), with one routine for uniqueness,
   matching, repeated ids and delays. The buffer has 0.6 words per row, so there are 2 to 4 passes.
2. **Each fact is computed on demand.** A phantom repair without history needs no delays, and a
   repair of duplicates or drops no one-offs.
3. **Node totals come from the index and one byte per row**, which has the one-off flag and the amount
   in quarter octaves. Each record is written once, and a subset of the nodes costs only its rows.
4. **Rows shared with the trusted snapshot are not compared.** A Bloom filter of the appended pairs
   finds the earlier rows that matter. The trusted snapshot's repeated ids are kept between repairs.

Phantom repair without history, in CPU-seconds, each change by itself:

| Change | Before | After |
|---|---|---|
| Partitioning in place of gathers by sender, and no delays (6148f5f) | 60 | 13 |
| Totals from the index; no list of candidates is held | 38, at 8.2 GiB | 31, at 6.5 GiB |
| The classifier in a kernel, in place of PyTorch | 19 | 6 |
| Hiding rows: copy runs of the index, prefetch the bitmap, no loop per node | 15 | 9 |
| Node records in tasks of 1/256 of the nodes, and the link head in kernels | 27 | 14 |
| `inspect` at 4M: suspect rows in groups of senders, on all threads (seconds) | 1.7 | 0.2 |

Writing the overlay with `save_file` also saves a copy of up to 2 GB. Serializing 0.8 GB to bytes held
the GIL for 0.4 s, which stalled a round.

## Results

| 40M / 600M | Before (8afc1e6) | After | Peak anonymous GiB |
|---|---|---|---|
| Phantoms, alternating runs under load | 46.4, 43.5, 42.8 s | 19.9, 19.0, 20.0 s | 8.1 to 6.2 |
| The same at quieter times | 34.5 s | 14.1, 14.1, 15.6, 17.0 s | |
| Duplicates | 25.8 s | 10.7, 11.7 s | 6.2 to 5.5 |
| Drops, trusted export | 25.4 s | 13.4, 15.2 s | 8.4 to 7.4 |
| Phantoms, trusted export | 59.4 s | 37.8, 41.1 s | 11.7 to 10.7 |
| Phantoms in ten appends of 0.1% | 48.0 s | 5.8, 6.5, 7.3 s | 7.7 to 3.5 |
| One append of 0.1%, too small for any change | | 1.6 s | 2.2 |

The stores of all rows but the first two were in tmpfs. For duplicates and drops, the old and the new
overlay have the same digest. With NumPy's BLAS threads spinning, the old code took 54 to 59 s for the
first row, and its 48 s for appends include that effect.

Recovery on the economy generator, before and after: phantoms with a sliding window 62% and 62%, drops
101% and 100%, duplicates 98% and 96%, mixtures 64% and 62%. No case differs by more than its
interval. The network's input kernels changed between the two runs as well.

At 500,000 accounts, a bank without optional columns, one sender or one pair with half of the rows,
and 90% external payees are each faster than before, and so are banks of 1,000 accounts and code
compiled for AVX2 or a generic CPU. The first compilation of the repair's kernels rose from 3.5 to 7 s.

## Roofline

With 60 GB/s, 2,000M random accesses per second and 1.8 TFLOPS, in seconds:

| Phase of the phantom repair | Bound | Measured |
|---|---|---|
| One-offs: 2 reads of the endpoints, 4 transfers of the entries | 0.5 | 1.7 |
| Node records: 2 random accesses per row, and the link head | 1.0 | 2.1 |
| Fitting | | 0.6 |
| Scoring: 2 random accesses and 1,300 FLOP per one-off row | Under 1.1 | 4.3 |
| Hiding: 2 random accesses per row | 0.6 | 3.0 |
| The guard's two evaluations | | 0.8 |
| Publishing, signature and report | 0.3 | 3.0 |

## What did not work, or was not kept

- **Bucket sizes** from 20,000 to 160,000 rows are within 12% of each other.
- **Explicit vectors** (cc147f3) halved the row inputs in the cache, from 11.6 to 5.8 ns, and gained
  nothing measurable in the whole repair, where that kernel waits for memory. The code is shorter.
- **Shellsort** of each unsorted group of delays took 3.2 s for a pair with 3.4M shuffled rows, twice
  the old code. One radix sort of a bucket's unsorted rows takes that repair to 0.9 s.
- **Leaving matched trusted rows out of the one-off comparison** gained 2 s of 40, and was removed in
  ae734a2.

## Still open

- An append's repair is not strictly proportional to its rows. It scans the endpoints, the amounts and
  a status byte of all rows, for about 1 s at 600M, and hubs among the endpoints bring their index. I
  estimated that the index would find the related rows no faster than the filter, because the senders
  and payees of 0.1% of the rows have about a fifth of all rows. That was not measured.
- A compaction that drops expired rows ends the sharing, and the repair compares two stores again.
- With an export that is in memory, every pass translates the trusted endpoints again, about 22 of 200 CPU-seconds.
- Fusing the row inputs with the classifier would save an estimated 1 s.

## A trusted export in 32 GiB

One run of `phantom_export` at 40M under the memory limit, at commit 7414144, with a round every 15 s
and `predict` waiting for the repair: the repair took 171 s and 10.7 GiB, inference 71 s, and rounds
26 s at the median and 48 s at most, against 0.7 s when idle. Before the sequential passes, the repair
took about 245 s, inference was stopped after 200 s, and the slowest round took 80 s. With both stores
in memory the repair takes 38 to 41 s, so the rest is reading from disk. [trusted-export.md](trusted-export.md)
has what followed.
