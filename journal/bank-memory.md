# The 40M bank in 32 GiB

## Problem

With release 0.4, the bank of 40M accounts needed 48 GiB, and it had never run with counterparties or under a real limit. `benchmarks.bank_memory` now runs its client in a
control group, beside 399 counterparties that exchange counts and hashes through the replicas. [The manual](../docs/bank-performance.md#memory) has the result.

## Inventory

At 4M accounts, a `malloc` wrapper recorded every block of 1 MiB or more with its Python frames, and the kernel's referenced bits showed which stored arrays each second touched.
`tracemalloc` was of no use: it takes the GIL for each allocation in a kernel, which slowed every step. A bank of 400,000 accounts gave the fixed part.

| Stored at 40M | GB | Read |
|---|---|---|
| `src`, `dst` and their two indexes | 9.6 | At random, by every part, round and pass |
| `timestamp`; `amount`; features | 4.8; 2.4; 5.1 | Likewise. A pass reads the features in order |
| Keys, offsets, ids and labels | 1.3 | Likewise |
| The two banks; `labelled_at` | 2.4; 0.3 | The new rows; all rows in order, after a start or a correction |

| Anonymous, before | Bytes | Now |
|---|---|---|
| The scorer | 372 per node | [176](version-pass.md) |
| Degrees | 8 per node in each of up to six graphs | In two, and those in use |
| The index of hidden rows | 8 per node in each of up to five graphs | 8 per node with hidden rows |
| The table of keys | 27 per account | 21 |
| A copy of `labelled_at` | 8 per account | 8 per fraud label |
| A round's and an epoch's rows by class | 16 per account each | 5 |
| `degree_laplacian`, for each part | 10 per node | 24 MB |
| A repair of the whole window | 3.5 GiB | A 32nd of the limit |
| The stream's fit | 1.4 GiB | 1.05 |
| Imports, examples, and free blocks of `malloc` | 0.7 GB | The same |

Matching and counting never were among the largest blocks. A cold start stays at 2.3 GiB until the scorer begins.

## The limit

The arrays that are read at random take 21.6 GiB, and the scorer 7.2. That leaves 3.2 GiB of 32 for the rest of the client, which has 2.3 between rounds and 2.9 in one.

**A deficit is a cliff.** Every step touches every 2 MB page of the columns, and a miss reads 4 MB. In a first run, with the scorer at 264 bytes per node and 35.7 GiB, a repair raised the
anonymous memory from 14.7 to 17.5 GiB. Parts then took 13 to 35 s in place of 2, rounds 21 to 27 s, and the client read 915 GB in five minutes. So the estimate that the scorer
adapts to must be right in both directions. It counted 2.7 GB of arrays that need no cache, and expired rows, but no external node and no repair.

## Changes

Each by itself, at 4M accounts on 4 cores, as the median of seven calls. No result changed.

| Change | Before | After |
|---|---|---|
| `degree_laplacian` keeps the 20 largest degrees of each chunk, and no array of sums | 22 ms, 45 MB | 10 ms, 24 MB |
| Rows by class are counted first, and written once as 32-bit numbers | 12 ms, 63 MB | 8 ms, 20 MB |
| The table of keys starts with 3.0 keys per bucket, not 2.4: 30M lookups | 95 ms, 107 MB | 111 ms, 85 MB |
| Buckets of a repair, scaled to 40M in 32 GiB (one call) | 1.8 s, 556 MB | 2.5 s, 318 MB |
| The stream's fit to 7.4M rows with random ids, on one core (one to three calls). It includes 0.26 GiB of the store | 13 to 15 s, 1.61 to 1.68 GiB | 8.6 s, 1.31 GiB |

The degrees and the index of hidden rows were not timed by themselves. With them and the smaller scorer, a repair added about 1 GiB at 40M in place of 2.8.

- **Wrong guess:** that nothing reads the degrees of a superseded snapshot. The label log does, for a few accounts, so each part counted all of them again. It now reads the index.
- **Wrong guess:** that chunks would lower the peak of the stream's fit. They saved 0.03 to 0.1 GiB, since the peak was the search for gaps among ids that are no counter. That now ends after one sort.
  With a counter, it still takes its 0.3 GiB.
- Without `retain_freed_memory`, that fit had 0.04 GiB less and took 7% longer. It stays.
- `malloc_trim` returned up to 0.4 GiB at any time, but the next round or part needs those blocks again, so it would not lower the peak.

## What stands in the way

An earlier run in 32 GiB had a pass of 68 s, parts of 1.1 s (slowest 3.9), and parts of 2.3 s (slowest 5.7) during the repair. The next had a cold start of 91 s, a pass of 74 s (88 with a part every 11 s, against 61 to 68 without a limit),
parts of 1.1 s (slowest 4.9) and 2.0 s (slowest 6.5), a peak of 11.4 GiB, and 77 GB of reads. [Later runs](transfer-sample.md#at-40m-accounts) replaced it in the manual. It had no disk read to speak of until its first part, and
15,000 major faults after that.

- **The first parts in 32 GiB.** In both runs the third was the slowest, and 15 to 22 GB were read. The stream's fit runs then, beside two tables of the scorer, and is the likely cause. It was not isolated.
- **A repair in 32 GiB.** The scorer stops preparing versions, but keeps a table that it has begun. In the earlier run, the 30 s around the first repair read 59 GB.
- **The store.** Only `timestamp` and the features could be narrower, by 2.4 and 2.6 GB. Either would round stored values, and so change the detection of copies or the scores. Neither was built.
- **External nodes.** Each costs 234 bytes. The generator of `benchmarks.full_size` gives a bank of 40M accounts 68M of them and 573M rows. That bank was counted, but not run.
- **The stream's fit** was most of a small bank's peak in these runs. It has since been [halved](bugs/stream-fit-held-its-sample-twice.md).
- **The daily reread** for erasure writes a second store while the first is in use. It was not run under a limit, and cannot fit this one.
