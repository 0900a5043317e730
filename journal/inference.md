# Inference and the training step

The fused kernels and the transfer table were later removed: see [live-scores.md](live-scores.md).

## Problem

Scoring 40M accounts with 600M transfers took 77 s on the benchmark machine, five times its bound.
`train_update` took 0.15 s of a round that should take 0.25 s at 1M accounts.

All figures here are from 8 cores of a shared 32-core EPYC (Zen 5) virtual machine without a memory
limit. Other work moved wall times by up to 50%, so CPU time is given too. A pass over the 40M graph
samples 991M transfers of 43.6M nodes, and inference makes two passes.

| CPU-seconds at 40M | Before (`py-spy`) | After (`perf`) | Change |
|---|---|---|---|
| Reading the sampled transfers | 52 | 27 | One record in place of three columns |
| Choosing their rows | 12 | 7 | Floyd's algorithm on vectors |
| Sorting, merging partners | 17 | 5 | Vector comparisons in place of a hash table |
| Node inputs, with the partner table's reads | 45 | 25 | Vector statistics |
| Edge inputs | 25 | 10 | The same |
| Reading the partners' states | 20 | 12 | Decoded into the cache |
| Matrix products, pooling, concatenation | 72 | 21 | One kernel per pass |
| The rest, mostly the kernel's page cache work | 38 | 29 | |
| All | 281 | 136 | |

The changes were built together (commit b7508e9), so each row is the profile's share and not a
separate run.

## Roofline

One core makes a random access in 4.5 to 7 ns in a short loop over huge pages, and computes about
250 GFLOPS. The design needs 3.4G random accesses (20 CPU-seconds), 3.3 TFLOP (13), and 10.6 GB of
temporary files. That is about 5 s of wall time. The measured accesses cost 13 to 17 ns each, and the
same loop took 9 ns alone and 23 ns between other stages. The likely cause is that the other stages
evict the host's page tables from the cache; the machine has no counters to confirm it.

## Reading the transfers

| Design | Cost | Result |
|---|---|---|
| Three columns, grouped by block | 24 to 39 ns per row | The old design |
| One column, grouped by block | 12 ns | Grouping costs more than it saves |
| **One 8-byte record, not grouped** | 7.3 ns | Chosen |
| A prefetch inside a long loop body | 8 to 34 ns on top of the body's 13 ns | Computation does not hide the access |
| Streaming all rows once per 1/16 of the nodes | The same bytes as random reads, by calculation | Not built. With 1/8 it halves them, and needs 1.5 GB |
| Keeping the first pass's edge inputs | 12 GB more to write and read, by calculation | Not built: on a slow disk it loses |

A record holds `src ^ dst`, so one table serves both directions, and 17 bits of time and 15 of amount.
Training rounds its inputs in the same way, so both compute one function. The 4.8 GB table is a mapped
temporary file, because anonymous memory was not to grow.

With everything else in place, the table took inference from 200 and 170 CPU-seconds to 119 and 137,
and from 28 s and 25 s to 19 s and 24 s. It is skipped when fewer transfers are sampled than there are
rows, or when there is only one column to read.

Writing the table is the weak point: Linux serializes the writes of a file, and it takes 2.7 to 6.9 s.

- Unlocked `pwrite` calls from 8 threads spun in the kernel for 35 CPU-seconds. A Python lock removed that.
- Filling a shared mapping ran in parallel, but only the first 200 MB were then in huge pages, and a
  read cost 15 to 20 ns in place of 4.5. Opening the file again for each window avoids that in the
  graph store, and was not tried here.
- The partner table is now built during the write, which should hide 1 s. The gain was within the noise.

## Vectors

LLVM does not vectorize a loop over one node's 11 transfers, and each such loop ends in a
misprediction. `graph/simd.py` gives kernels a 32-lane vector, which holds one segment. Duplicates,
reciprocity, counterparts and bursts then come from comparing the vector with one transfer at a time.
A segment must fit, so invented transfers in training are now sampled within the 32 and no longer
added to them.

PyTorch's MKL reaches 105 GFLOPS on this CPU for the encoder's shape and 49 for the edges'. oneDNN
reaches 254 and 142, but only through a private operator, and still passes each tensor through memory.
So the default network's inference is written a second time, as two kernels over blocks that fit the L2
cache. A test compares them with the PyTorch methods. Custom networks use the same input kernels.

| Target, CPU-seconds at 1M | Old | Always masked | **No mask for a whole vector** |
|---|---|---|---|
| AVX-512 | | 2.2 to 2.6 | 2.2 |
| AVX2 (`NUMBA_CPU_NAME=haswell`) | 7.0 | 5.0 | 4.1 |
| SSE2 (`generic`) | 7.6 | 8.9 | 7.6 |

The old code kept MKL's own instruction set in each row. With SSE2, adaptation takes 1.2 CPU-seconds
against 0.8. ARM was not measured.

## The training step

At 1M accounts, alone, in milliseconds:

| Version | Wall | CPU |
|---|---|---|
| Before | 155 to 160 | 330 |
| The new input kernels | 138 | 264 |
| Gather, dropout and both encoder layers as one parallel operation | 113 to 121 | 267 to 286 |
| Also validation and the link head beside sampling (commit 993202f) | 86 to 93 | 265 |
| **In its place, sampling and inputs per chunk of 2,048 nodes** | 81 to 92 | 233 to 257 |
| Both, in four arrangements | 81 to 95 | 256 to 305 |

I expected the last two to add up. They compete for the GIL: the link head took 5 ms alone and 48 ms
beside the chunks. The serial version is simpler and holds 30 MB less. From 2^26 rows, a round still
reads the store in one call, for the reason in [background-work.md](background-work.md).

What remains is 33 ms of steps, half of it PyTorch's overhead per operation, 33 ms of sampling, 15 ms
of validation, and 110 ms of loading kernels in the first call. Counting and grouping the labels are
still passes over all accounts, about 8 ms at 4M on one thread; the grouping is now parallel.

## Result

Three alternating runs each, on a loaded machine:

| | Before | After |
|---|---|---|
| Inference at 40M, with adaptation | 63, 55, 50 s | 33, 29, 33 s (19 to 25 s in earlier runs) |
| Its CPU time | 372, 372, 348 s | 181, 164, 165 s |
| Its anonymous memory | 6.0 GiB | 4.9 GiB |
| Its temporary files | 5.4 GB | 10.6 GB |
| Inference at 4M, with adaptation | 5.4, 6.0, 5.4 s | 2.6, 2.6, 3.0 s |
| `train_update` at 1M | 174, 171, 158 ms | 114, 102, 107 ms |
| `train_update` at 4M | 235, 193, 187 ms | 121, 135, 132 ms |
| Memory that training adds at 1M | 111 to 119 MB | 68 to 92 MB |

`fedspectra predict` takes 5.7 to 6.6 s at 4M, of which imports are 1.8 s, adaptation 0.5 s, scoring
2.5 s and writing 0.1 to 0.3 s. Hiding the imported objects from the garbage collector cut its exit
from 1.0 s to 0.3 s.

Other shapes, with uniformly random transfers in no time order, in milliseconds:

| Bank | Training: before | After | Scores: before | After |
|---|---|---|---|---|
| 300 accounts | 33 to 45 | 31 to 36 | 4 to 7 | 3 |
| 10K accounts | 154 | 75 | 152 | 29 |
| 200K, one hub receives half of the transfers | 123 | 71 | 403 | 152 |
| 200K, 90% external payees | 83 | 55 | 595 | 257 |
| 200K, no features, amounts or timestamps | 147 | 121 | 407 | 167 |
| 10K, 3,000 features | 684 | 259 | 118 | 83 |
| 50K, 40 classes | 106 | 97 | 330 | 249 |
| 50K, hidden size 512 | 954 | 324 | 784 | 228 |
| 200K, a subclass of the default network | 158 | 128 | 408 | 371 |

With equal parameters at 4M, the log-odds moved by 0.002 on average and 0.008 at the 99th percentile.
The largest change was 0.45, probably where two rounded times became a tie. AUPRC stayed at 0.290.
In the quality benchmark's clean cases (five seeds, at commit 993202f), it went from 0.783 to 0.783
on the economy generator, from 0.872 to 0.872 on amlsim_fanin, and from 0.560 to 0.561 on tolokers.
