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

## Restart

Verifying a store that is not in the page cache is bound by the disk. Each thread has one page fault
in flight: 8 threads read 1.4 GB/s, 32 threads 3.1 GB/s, and direct reads 2.3 GB/s. With
`MADV_RANDOM`, 32 threads read 2.3 GB/s. Verifying in the background was rejected, because an update
could then come from damaged data. The id table of a restart was built by one thread; its keys are
distinct, so all threads now claim slots by compare-and-swap. Together these took a restart at 40M
from 13 s to 8.5 and 9.2 s in two runs.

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
