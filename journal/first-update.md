# From files to the first update

## Problem

At 4M accounts and 60M transfers the first update came 2.6 times as early as PyG's, against a
target of 4. Polars alone decodes those files in 0.27 s, and the ingest took more than 4 s. Half of
its CPU time was in the kernel, and one thread mapped every id and waited for every write.

The figures are from 8 cores of a shared 32-core EPYC virtual machine whose load varied between 5
and 60. CPU times were therefore the guide, and wall times are given only where the load was low.

The virtual machine returns free memory to its host, so the first use of a page costs 2.3 s per GB.
An ingest uses about 5 GB of new pages: the input, the store and its own arrays. That cost cannot be
avoided, only spread over the cores.

## What was kept

| Change | Alone |
|---|---|
| Chunks of all files are decoded, converted and mapped on all cores (commit f8cee97) | No gain in CPU time. Writing became the limit: the first update took 4.4 and 4.8 s |
| Blocks are written in parallel through shared mappings (commit d016323) | 3.1 to 3.9 s, together with the footers below. 512 MB of new pages take 1.3 s with `pwrite` and 0.34 s with four mappings |
| Footers are read in parallel by PyArrow | 0.54 s to 0.11 s, now beside the decoding |
| A cached kernel is loaded without Numba's compiler, which imports SciPy | 0.28 s to 0.03 s in every process |
| The [two-pass index](graph-kernels.md#adjacency) | 1.9 s to 0.5 s of user time, and 0.4 GiB less |
| Training beside the signature | [A shorter round](graph-kernels.md#the-steady-round) |

Readers look ids up while the consumer inserts the missing ones in file order, so node numbers do
not depend on timing. A slot's node is stored last, with release order, which made the table's lock
unnecessary.

## What was dropped

| Option | Finding |
|---|---|
| Eight threads call `pwrite` on one file | 0.9 to 1.3 s for 512 MB against 0.4 s for one: they spin on the inode's lock |
| Fault the file's pages in from several threads, then `pwrite` | 0.75 s against 0.34 s for mappings |
| PyArrow decodes the row groups (commit e5e9054) | Ingest in 2.7 to 4.9 s against 2.8 to 3.9 s. It refuses Polars' 128-bit integers, wraps INT96 dates after 2262, and does not validate UTF-8 |
| Chunks of twice the size | 2.9 to 3.9 s: no difference |
| Drop each input file from the page cache, so that the store reuses its pages | 2.8 to 4.1 s: no difference. Called by the consumer, it cost 9 ms per file. Kept in a thread for inputs of 4 GiB or more, which would displace the store |
| Train before the final fsync | Not built: that fsync now takes 0.08 s, and a version would be used before it is durable |
| Load kernels during the imports | Not built: it would move time out of the measured interval without saving any |

I first blamed decoding and the serial id mapping, and parallelizing them alone made nothing faster.
The first parallel reader also parked its idle threads, so a consumer that abandoned it would have
blocked the exit of the process.

## The second pass over the ingest

At 4M the ingest took 2.3 to 2.9 s with 9 to 15 s of CPU time, so half of the 8 cores were idle.
Warm input or no fsync changed little. The GIL was held for half of the time and handed over 66,000
times, and a woken thread often found its core inside a page fault. Unless a row says otherwise,
the figures are of the ingest alone, on 8 cores of a machine with a load of 4 to 20.

| Bound at 4M | CPU time |
|---|---|
| Decoding: PyArrow alone, mostly Zstandard | 2.0 s |
| 120M lookups at the latency of memory | 1.0 s |
| 2.4 GB of new page cache | 1 s if the host still backs the pages, 5.5 s if not |
| Reading, sorting and checksums | 1.5 s |
| Total, on 8 cores | 0.7 to 1.3 s of wall time; the disk needs 0.8 s for the store |

| Change | Effect |
|---|---|
| Buckets of one cache line in the id table | 14 ns to 9.7 ns per lookup at 4M; 7.7 ns with bursts of prefetches |
| Plain batches: PyArrow decodes on the calling thread and a kernel converts (commit 98d359a) | 66,000 to 39,000 context switches. No gain in wall time by itself |
| Readers and writers share 8 threads (tried as a semaphore) | 2.5 s to 2.1 s |
| Mappings of many blocks, one kernel per endpoint column, and an index sorted in its file (together) | 39,000 to 18,000 switches, and 230 MiB less |
| Row groups of over 3M cells are streamed | PyArrow's default files at 1M: 1,126 MiB to 495 MiB, but 0.67 s to 0.80 s |
| A few columns at a time, in the system's allocator | About 400 MiB to 335 MiB at 1M, at the same speed |
| The next 128 MB of input are prefetched | CSV at 1M: 1.3 s to 0.9 s. Parquet: 0 to 10% |

Before and after, alternately, as ranges of wall time and medians of the rest:

| Input | Before | After | User time | Memory above the imports |
|---|---|---|---|---|
| 1M, 4 runs, before prefetching | 0.78 to 1.08 s | 0.56 to 1.59 s | 1.9 to 1.5 s | 523 to 340 MiB |
| 1M, 5 runs on a busier machine | 0.83 to 1.26 s | 0.67 to 1.13 s | 2.2 to 1.7 s | 480 to 341 MiB |
| 4M, 5 runs | 2.6 to 4.6 s | 1.9 to 3.1 s | 8.0 to 6.2 s | 730 to 547 MiB |
| 20M, 2 runs | 15.4 to 15.5 s | 11.5 s | 41 to 29 s | 2,115 to 1,238 MiB |
| 1M with text ids, 3 runs | 1.11 to 1.31 s | 0.69 to 0.85 s | 3.4 to 2.5 s | 810 to 462 MiB |
| 100K in 4,000 files, 1 run | 15 s | 6.2 to 8.4 s in 4 runs | | |

| Dropped | Finding |
|---|---|
| A Parquet page decoder | Not built: decompressing the account pages alone costs what PyArrow's whole decoding does |
| Dropping small inputs from the page cache; `pwrite` in place of mappings | 2.2 to 2.7 s and 2.4 to 2.8 s against 2.3 to 2.5 s |
| Eleven threads | 1.9 to 2.0 s against 1.8 to 2.1 s |
| Batches of half the size | 55 MiB less at 1M, and about 5% slower |
| Comparing a bucket's keys in one vector instruction (commit a54c4db) | 7.7 ns against 10.4 ns per lookup in separate runs, which is 3% of the CPU time, for a file of intrinsics |
| [A CSV parser](input-files.md#a-parser-for-clean-csv) | Too much code |

Three mistakes:

- PyArrow's `to_numpy` imports pandas if it is installed, which added 0.3 s to the first batch.
- With one descriptor per array, 20M accounts took twice the kernel time of the old writer, which
  reopened the file for each block. Linux stops reading ahead, and so stops using huge pages, after
  100 faults that miss the cache through one open file. At 1M no array is that large, and at 4M I
  took it for noise. One run at 40M with this fault took 30 s against 27 s before, with 2.0 GiB
  against 3.9 GiB; it was not repeated. Each mapping now has its own descriptor.
- Allocating 16 blocks ahead in every file broke the kill test's bound on the disk. It is now a
  quarter of the file at most.

Compiling the graph kernels without a cache rose from 5.2 s to 9.3 s, of which the removed CSV parser
was about 1.6 s.

## Restart

Verifying a store that is not in the page cache is bound by the disk. Each thread has one page fault
in flight: 8 threads read 1.4 GB/s, 32 threads 3.1 GB/s, and direct reads 2.3 GB/s. With
`MADV_RANDOM`, 32 threads read 2.3 GB/s. Verifying in the background was rejected, because an update
could then come from damaged data. The id table of a restart was built by one thread; its keys are
distinct, so all threads now claim slots by compare-and-swap. Together these took a restart at 40M
from 13 s to 8.5 and 9.2 s in two runs.

At 4M, 64 threads, `MADV_POPULATE_READ` and `MADV_RANDOM` all took 0.5 to 2.1 s, as did the present
reader. The time followed the cost of first using the pages, not the variant. Direct reads took 0.8
to 1.1 s, but leave that cost to the first round. Nothing was changed.

## Side by side with PyG

PyG's time over the client's at 4M, as medians of alternating runs:

| Source | Machine | First update | Steady round |
|---|---|---|---|
| Before the signature's mixture scores (three runs, and two of PyG, of 6 rounds) | Load about 20 of 32 cores | 4.7x | 9.4x |
| 6cf97a0 | Idle | 4.3x | 3.9x |
| b4a8148 | Load 35 to 78 | 2.9x | 5.1x |

The steady round took 0.95 s on the idle machine and 0.42 to 0.48 s on the shared one at a load of
17. The cause, found later, was [BLAS's threads](signature.md#with-the-mixture-scores). The signature takes 0.71 s of CPU time, of which the mixture scores take
0.38 s, and it standardizes the features seven times (0.13 s).

## Two runs at 40M in 32 GiB

| Commit | First update | Steady round | Inference | Repair |
|---|---|---|---|---|
| 1f309a4 | 42 s | 1.7 s | 78 s | 85 s |
| 6cf97a0, with the signature's mixture scores | 46 s | 2.1 s | 77 s | 101 s |

They used two machines of one type. At 4M, inference and repair took the same CPU time with one
malloc arena as with many (28 and 19 s against 30 and 17 s).

## What remains at 1M accounts

PyG's times fall with the size and the client's do not: a round samples the same number of rows and
accounts from 400K accounts on, and needs about 1 s of CPU time, much of it under the GIL. A
process has 0.2 GiB after its imports and 0.4 GiB after a round on any graph.

## All of it on an idle machine

8 cores of an idle EPYC virtual machine. `--suite scale` at 4M, alternating, three runs each:

| | 8afc1e6 | 7414144 |
|---|---|---|
| First update after imports | 6.33, 4.39, 3.94 s | 3.23, 3.20, 2.72 s |
| Steady round | 1.19, 0.95, 0.91 s | 0.52, 0.52, 0.47 s |
| Inference | 9.2, 7.8, 7.1 s | 4.5, 4.2, 3.6 s |
| Repair | 12.0, 10.7, 8.9 s | 4.3, 4.0, 3.5 s |
| Peak anonymous memory in rounds | 0.90, 0.95, 0.92 GiB | 0.70, 0.76, 0.72 GiB |

| Two machines of one type | 4adf471 | 7414144 |
|---|---|---|
| 40M in 32 GiB: first update after imports | 33.4 s | 46.5 s |
| Steady round | 1.15 s | 1.11 s |
| Inference and repair | 44.8 and 27.2 s | 45.7 and 28.2 s |
| The machine's memory bandwidth in that run | 71 GB/s | 47 GB/s |
| Beside PyG at 4M: first update, steady round, memory | 6.0x, 6.6x, 0.20 | 5.8x, 5.8x, 0.19 |

The cause of the slower first update at 40M is not known. The second machine measured slower in every
respect, and the ingest between those commits gained only checks, which did not show at 4M. Against
the median at 4M, the two runs cost 1.04 and 1.45 times as much per transfer; against the fastest 4M
run, the slower one costs 1.7 times as much. So the faster ingest at 4M has not been shown to carry
over to 40M in 32 GiB, where the older code took 40 to 44 s.

At 1M the ratios are 2.2x and 2.05x. Loading the kernels of the signature and training during the
first ingest would save about 0.15 s there, once per process, and was not built.

To rule out a regression, the ingest alone was then timed alternately on a third machine, in 32 GiB and
from a cold cache:

| Seconds | 8afc1e6 | 4adf471 | 7414144 |
|---|---|---|---|
| 4M | 4.7, 3.5, 3.0 | 2.3, 2.3, 2.3 | 2.4, 2.1, 2.4 |
| 40M | 31.4, 34.4, 32.2 | 31.9, 30.4, 30.8 | 31.0, 27.0, 32.5 |

The two later commits are equal, at 1.3 times the cost per transfer. At 40M they are hardly faster than
the older code. There the input and the store together exceed the memory, which is the likely limit.
