# A trusted export that does not fit the page cache

## Problem

At 40M accounts and 600M transfers, a trusted export is a second store of 19 GB beside the current one
of 23 GB. In 32 GiB, `phantom_export` took 171 s for the repair and 71 s for inference, against 120 s
together, and rounds beside them took up to 48 s, against 20 s.

All figures are from 8 cores of a shared 32-core Zen 5 virtual machine. The limit was a memory cgroup of
32 GiB, entered with a cold page cache. Other work shared the disk and the host, and nearly the same code
took 259 to 452 CPU-seconds, so **the bytes read are the reliable figure**.

## Where the bytes went

GB read by the repair's threads in two runs of the old code, and in a run of the new code:

| Phase | Old | New | What the new code reads |
|---|---|---|---|
| The trusted sample | 7.5, 7.5 | 9.3 | The trusted columns and one index, unless they are cached |
| Matching | 15.0, 15.2 | 9.0 | The trusted columns, once in place of three times |
| Converting matches to statuses | 3.1, 7.4 | 7.3 | Trusted endpoints and timestamps |
| One-offs | 3.6, 3.6 | 3.6 | Trusted endpoints, once in place of three times |
| Three overlays | 6.4, 6.8 | 13.5 | The restored rows |
| The guard's four evaluations | 11.6, 32.1 | 1.1 | The current store |
| The whole repair | 51, 77 | 45 | |
| The rounds beside it | 26, 39 | 0.1 | |

I expected the passes over the trusted store to dominate. They did not: the new code reads almost as
many bytes in the repair. What cost the time was that they evicted the *current* store, which the
guard and the rounds read at random. Those reads were slow as well. In one such evaluation the threads
waited in `filemap_read_folio`, which reads one page, and 16 GB took 54 s. Recent kernels stop reading
ahead after 100 page faults that readahead did not predict, even with `MADV_HUGEPAGE`. I inferred that
cause from the stacks and the kernel's patches; a test with ascending reads did not trigger it.

## Roofline

The disk reads 2 to 4.5 GB/s in huge pages. The trusted columns once are 9 GB, or 2 to 4 s, and the 45 GB
above are 10 to 22 s, mostly beside computation. The repair needs at least 200 CPU-seconds, or 25 s. The
current store has 21.6 GiB, so it stays cached only with at most 10.4 GiB of anonymous memory.

## Design

1. **Trusted rows are dropped from the page cache behind the reader** (`MADV_PAGEOUT`), and the rest of
   the trusted store before each scan. That is done only if `mincore` finds a column of either store
   incomplete, so a bank with enough memory reads nothing from the disk. Both are checked, because
   opening the trusted snapshot verifies it, which caches it at the cost of the current one.
2. **A streamed table is read once per comparison**, and its entries are kept for all passes. Matching
   then peaks at 8.6 GiB in place of 6.3, which is below the guard's peak.
3. **Matched trusted rows are left out of the one-off comparison**, so that it keeps 1.1 GB of
   entries and not 3.6 GB. [repair-passes.md](repair-passes.md) had removed this for its small gain in time.
4. **The statuses are freed before the last guard, and an overlay shares the rows of a single change.**
   The peak fell from 10.7 to 9.9 GiB. Freeing the statuses, by itself, took it from 10.6 to 9.9 GiB, and that
   evaluation's reads from 4.9 to 1.1 GB.
5. **Persistence is not measured if too few rows could be imputed.** It reads the trusted store at random.
   At 10M in 9.5 GiB it took 15 s and 22 GB of a repair of 54 s, for a change too small to be applied.
   At 40M the limit on added rows skips it anyway.

The first three were run only together. The table above separates their bytes, not their seconds.

## Results

In the order of the runs. The overlay has the same digest in all of them.

| Code | Repair | Its CPU-seconds | Inference | Slowest round beside the repair | Slowest round beside inference |
|---|---|---|---|---|---|
| Old | 130 s | 514 | 47 s | 20 s | 33 s |
| Old, under `perf` | 202 s | 589 | 80 s | 50 s | 61 s |
| Before freeing the statuses, on a quiet machine | 60 s | 259 | 36 s | 1.7 s | 33 s |
| New | 81 s | 343 | 43 s | 2.8 s | 53 s |
| Old | 191 s | 605 | 62 s | 47 s | 71 s |
| New | 103 s | 423 | 53 s | 3.9 s | 58 s |
| Old | 268 s | 893 | 74 s | 55 s | 65 s |
| New | 109 s | 452 | 54 s | 4.3 s | 46 s |

Directly afterwards and without a limit, the new repair took 92 s and the old one 99 s, where the old one
takes 38 to 41 s on a quiet host.

So the repair no longer waits for the disk, and the rounds beside it meet their target. The 120 s were
met only in the quiet run. **A round that overlaps inference still misses its target.**

Other cases without a limit, in seconds, over three runs of the old code and four of the new, alternating.
Each has the same digest in both.

| Case | 100,000 accounts, old | New | 1M accounts, old | New |
|---|---|---|---|---|
| `phantom` | 1.2 to 1.7 | 1.2 to 1.6 | 3.4 to 3.6 | 3.0 to 3.3 |
| `duplicate` | 0.8 to 0.9 | 0.9 to 1.1 | 2.1 to 2.5 | 1.9 to 2.7 |
| `drop_export` | 1.5 to 1.7 | 0.9 to 1.1 | 3.6 to 4.1 | 2.4 to 2.8 |
| `phantom_export` | 2.8 to 3.2 | 1.9 to 2.3 | 7.3 to 8.1 | 5.8 to 7.6 |
| `phantom_appends` | 1.5 to 1.9 | 1.3 to 1.5 | 2.3 to 2.4 | 2.0 to 2.9 |
| `duplicate_appends` | 1.0 to 1.1 | 0.9 to 1.0 | 1.5 to 1.7 | 1.5 to 2.1 |

## On an idle machine

`--memory-gib 32`, on the same stores, in the order of the runs. The old code is 39e435c, the new ad2e821.

| Code | Repair | Inference | Rounds beside them, in order |
|---|---|---|---|
| Old | 140 s | 61 s | 11, 9.0, 11, 9.6, 17, 56 s |
| New | 81 s | 66 s | 2.1, 4.5, 2.7, 14, 53 s |
| Old | 171 s | 81 s | 31, 29, 37, 22, 64 s |
| New | 104 s | 83 s | 2.7, 2.1, 4.2, 2.2, 18, 73 s |
| Old | 156 s | 73 s | 28, 25, 29, 19, 58 s |
| New | 89 s | 77 s | 3.2, 2.5, 2.4, 13, 44, 14 s |

The repair is 1.75 times as fast at the median, and both targets are still missed. The process read 64 to
75 GB during the repair, against 45 GB in the cgroup. This limit also counts the kernel's own memory, which
is the likely reason.

## What did not work

During inference the current store (21.6 GiB), the client with its overlay (7.9), inference (4.2) and its
transfer table (4.5) need 38 GiB. The trusted store has no part in that. A round makes about ten passes
over the columns, so it reads 50 to 95 GB and ends only after inference does. Its `InputBuilder` alone
read 11 to 21 GB, for 1,024 accounts' transfers and 4,096 feature rows.

| Attempt, one run each | Slowest round | Its reads | Note |
|---|---|---|---|
| Inference alone, with 8 GiB held in the client | 56 s | 83 GB | The control for the next three |
| With 5.5 GiB held | 41 s | 29 GB | Fewer bytes, at a low rate |
| `MADV_SEQUENTIAL`, which always reads ahead, on the features | 38 s | 51 GB | |
| The same on the whole store | 36 s | 94 GB | It also stops the tracking of used pages |
| The same in the whole benchmark, with streaming, on a quiet machine | 14 s | | Repair 64 s and 62 GB, inference 31 s. Not reproduced by the row above |
| The same only in the client, once it streams (f862351) | 41 s | | Repair 84 s, inference 44 s |
| `MADV_SEQUENTIAL` without streaming | 24 s | | Beside the repair, which took 221 s and 207 GB. Stopped before inference ended |

A quarter of the size was a poor model: at 10M the limit on added rows and the guard's sample do not
shrink, so other phases dominate.

## Not built

- **A stored digest per trusted row** would replace 16 GB of the 45 by 3.6 GB, about 3 to 6 s. It changes the
  stored format, and the sample, the one-offs and the restored rows still need the columns.
- **Writing the statuses while hashing** would save 7 GB, and keeping the restored rows between overlays 9 GB,
  for 1.3 GB more during the phantom step.
- **For rounds beside inference**, 6 GiB have to go, or a round has to make fewer passes. The candidates are
  the transfer table (4.5 GiB), a bitmap in place of the index of hidden rows (1.5 GiB), and keeping the
  scale and the feature statistics of a graph between rounds.
- With a sliding window and fewer than 2^26 restored rows, persistence still reads the trusted store at
  random. That case was not measured at this size.
