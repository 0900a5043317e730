# The model's sample of transfers

## Problem

The sample was uniform, so a busy payee's score usually could not see its newest payment. Floyd's algorithm also drew a
wholly new sample whenever the degree changed, so a payment moved a hub's score by resampling and not by its content.

## Design of release 0.4

The last K positions, plus a reservoir sample of the others (Li's Algorithm L, seeded by the node key). One more transfer
replaces at most one. An expiry still shifts the positions and resamples; hashing rows would fix that, at a cost in
proportion to the degree. Examples at a cutoff bisect for the last K before it, so that training sees the same bias.

AUPRC with late labels after 40 rounds, means over tuning seeds. "Old" is 0.3's trained model and examples under the new
sample. Sparse: three seeds of `generate` and two of the tuning ledger, where 2-3% of the accounts have over 32 transfers
in a direction. Dense: three seeds of that ledger with four times the payments, where 33% have.

| K | Sparse: old; retrained | Dense: old; retrained |
|---|---|---|
| 0 (release 0.3) | 0.619 | 0.382 |
| 4 | 0.620; 0.619 | 0.379; 0.374 |
| **8** | 0.617; 0.618 | 0.382; 0.380 |
| 16 | 0.619; 0.615 | 0.386; 0.373 |

I feared that the latest transfers would look like a burst to an old model. No K shows that. The differences are within
the noise; 8 keeps more history than 16: after 32 new transfers, 14 of 32 earlier ones against 11.

On the reported seeds 10 to 14 (`late_labels --measure fraud_only`): 0.3 has 0.593, 0.432, 0.569, 0.676, 0.570 (mean 0.568).
Its models under the new sample have 0.569, and retrained ones 0.588, 0.429, 0.570, 0.678, 0.555 (0.564).

## Files that are not in time order

The last 8 rows are then not the newest, so the 8 latest timestamps replace positions of the reservoir. The last 8 stay, because a
late row is news too. For ordered files the sample is unchanged. `late_labels --measure fraud_only --seeds 2` gives 0.590 and 0.433
both before and after; quality with shuffled files was not measured.

- Sorting the index by time was rejected: expiry and hidden rows search it by row.
- Storing each node's newest rows was rejected: an overlay can hide all of them, and the sample would then depend on the compactions.
- Chosen: a backward scan that ends at a running maximum of the timestamps, stored per 256 rows. A shuffled table makes it read all of a
  node's rows, so scans of 512 rows or more are cached per graph version.

Not built: keeping the largest amounts. A thousand small transfers still dilute a short history, as they did in 0.3.

## A sample by content

`serving/reordered_rows_change_scores`, found by a model testing release 0.4. The sample was one of positions, so a rewrite in another order resampled every account with over 32 transfers in a direction.

| Option | Obstacle |
|---|---|
| Store a rewritten part in its earlier order | Scores would differ from a first ingest's and the standby's, and `part_row` would be wrong |
| Take positions in time order | It keeps the sample of ordered files. But ties need a second key, and one late row makes a hub sort all of its rows in each snapshot |
| The newest 8, and the 24 lowest hashes of time, amount and partner | It also stops an expiry from resampling. It reads every row of a node: 1.54 times the sampled rows for a part of the live-score benchmark at 600,000 accounts, and far more with real hubs. So each segment must store its hubs' lowest hashes, with a scan where an overlay or an expiry hides them |

The last was built (`graph/index/ranking.py`, `content_sample.py`):

- Of equal timestamps the larger amount is the newer, so a bank with dates only sees a hub's largest payments of the day.
- If none of an account's transfers is dated, the largest is the only newest one. [Eight were worse](bugs/busy-account-ignores-a-payment.md).
- The n-th copy of a transfer ranks after the earlier copies of all others. Otherwise one repeated transfer could fill a sample.
- Equal codes are sorted by the partner's key, since the statistics depend on their order. That affects small accounts too.
- The hubs' 64 lowest hashes are not stored, but cached in memory per segment, from 128 rows. So the store's format is unchanged, and each process reads a hub once.
  `serve` reads those of 4,096 rows or more before it uses a state.
- Training has no seed for the sample any more, and a cutoff's sample is exactly that of the earlier graph.

Given up: a late or undated payment of a hub was among the last 8 rows, and is now sampled by chance. No rule of the content alone can tell that it came last.

### Costs

CPU seconds on one core of a busy machine, old and new alternately, for the bank of `benchmarks.live_scores`. Ranges are over three runs.

| | 20,000 accounts | 400,000 accounts, 6M rows | 1M accounts, one run |
|---|---|---|---|
| Load, with examples | 2.5-3.2 to 2.5-2.8 | 8.2-10.8 to 10.2-11.2 | 8.3 to 11.7 |
| Epoch | 0.30-0.49 to 0.42-0.47 | 0.70-0.89 to 0.98-1.32 | 1.4 to 1.8 |
| Pass | 0.09-0.14 to 0.12-0.15 | 2.1-2.5 to 2.7-3.3 | 4.1 to 4.2 |
| First append | 1.2-1.5 to 1.4-1.7 | 0.90-0.95 to 0.96-1.1 | 1.2 to 1.4 |
| Its scores | 0.45-0.60 to 0.58-0.70 | 1.9-2.0 to 2.3-2.5 | 2.9 to 4.1 |
| Anonymous GiB | 0.49-0.51 to 0.51-0.52 | 0.71-0.72 to 0.75-0.77 | 0.73 to 0.76 |

`serve` at 400,000 accounts on 4 cores, one run each: 0.55 to 0.59 ms of CPU per payment at 5,000 a second, with a p99 of 23 to 25 ms, and 442 to 365 ms beside the client.

The hard cases, with 4M rows:

- Accounts of about 100 incoming and 100 outgoing transfers, below the caches' threshold, take 2.2 times as long to sample.
- One hub takes 49 to 69 ms at a process's first sample, and under 1 ms in later snapshots, or 3 ms with dates only. An early cutoff takes 75 ms. The old sample took 1 to 10 ms.
- If most of a hub's transfers are copies, as without amounts and timestamps, its list has too few distinct hashes. Each snapshot then reads all rows, in 140 ms.
  Listing distinct hashes would need a flag for hidden copies, and was not tried.

AUPRC with late labels, for two seeds each. "Dense" is as above.

| | By position | That model and its examples, by content | Retrained |
|---|---|---|---|
| `fraud_only`, seeds 10 and 11 | 0.590, 0.430 | 0.590, 0.429 | 0.598, 0.434 |
| Dense | 0.359, 0.338 | 0.360, 0.342 | 0.379, 0.333 |
| Dense, dates only | 0.308, 0.294 | 0.307, 0.304 | 0.317, 0.313 |

### At 40M accounts

**The bank still runs in 32 GiB, and a part takes about 30% longer.** c6dee05b (by position) and 12e06232 (by content) ran alternately, each from a cold start on the same files:

```sh
python -m benchmarks.bank_memory --accounts 40000000 --parts 18 --round-interval 60 --memory-gib 32
```

The commits also differ by other fixes, so the sample's own share was not isolated. The release has later fixes, which were not measured.
To fit an hour, only the first pair ran every phase. The others were stopped after the nine ordinary parts, and the last run reached the time limit after its pass.
The AMD EPYC virtual machine ran nothing else, but its host did: in the second pair, the virtual CPUs waited for 224 and 86 s, against at most 11 s in the others.

| Seconds, in the order of the runs | By position | By content |
|---|---|---|
| A cold start, to the first scores | 103, 137, 111 | 100, 118, 102 |
| Pass | 77, 109, 111 | 82, 103, 62 |
| Epoch, median | 4.3, 6.2, 5.6 | 4.9, 6.4, 5.3 |
| A part: median of 9 | 1.09, 0.87, 1.70 | 1.42, 1.46 |
| A part: slowest of 9 | 1.6, 1.4, 2.6 | 3.1, 1.9 |
| A part: median over all runs | 1.09 | 1.44 |
| Peak anonymous GiB, during the pass | 9.6, 9.7, 9.7 | 9.9, 9.9, 9.9 |
| Peak anonymous GiB, during the ordinary parts | 9.9, 10.1, 9.6 | 9.9, 10.5 |
| **First pair only** | | |
| A part during a repair: median; slowest of 9 | 1.1; 2.5 | 1.2; 6.5 |
| Peak anonymous GiB, during the repair | 9.9 | 10.4 |
| A corrected part; a part of 2.4M rows | 5.2; 24.5 | 5.2; 31.5 |
| A round: median; slowest of 8 | 1.2; 1.8 | 1.3; 12.6 |
| Read from the disk after the start, GB | 11 | 20 |

The start and the pass vary more between runs than between the commits. So does a part's median, but the first pair's timers agree with its increase: inference for parts took 46 and 63 s in all,
while ingest took 85 and 83 s, and inference for passes 197 and 200 s. No profile was taken, and the round of 12.6 s, which was the last, is unexplained.
