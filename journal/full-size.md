# Where the time goes at full size

## Release 0.5 (banks 6b7c3450, replicas 37aed233)

One run of 42 minutes with `benchmarks.full_size`, on the same workload, sites and kinds of machine, with BBR. There were two differences. The banks had 46 machines, not 42, because the
first run of the limits had run out of memory. And the replicas' links had 50 Mbit/s until round 4, so that one run covers the harder start, and 1 Gbit/s from round 5.
**So the start of matching was not timed at 1 Gbit/s.** The checker found no violation. Later commits changed the mailbox's admission and matching after a restart.

Seconds from the start of round 8. "Last" is the range over rounds 7 to 9. Rounds 5 and 6, the first after the links were widened, took 3.0 and 2.6 s.

| Phase | Half | 90% | Last | Last in 0.4 | Limit | Aim |
|---|---|---|---|---|---|---|
| The update is ready | 0.4 | 0.6 | 0.8-1.0 | 1.9-2.3 | 0.4 | |
| It has its receipt | 0.9 | 1.2 | 1.3-1.5 | 4.3-4.7 | 0.8 | |
| **The new version is downloaded** | 1.9 | 2.1 | **2.1-2.2** | 5.1-5.6 | **1.1** | 2.3 |
| Every account is scored under it | 9.1 | 11.3 | 16-20 | 34-38 | 6 | |

| Single requests, seconds | Median | 99th percentile |
|---|---|---|
| From a part to its scores | 0.15-0.18 | 0.5-0.7 |
| A mailbox request, before the round | 0.15 | 0.6-0.7 |

| Until the download | Measured |
|---|---|
| A bank's time | 17% training, none waiting for matching, 26% in its upload, 54% waiting for the version |
| Computing | 2.2 of 8 cores at the banks' machines, 1.0 to 1.4 of 4 at the replicas |
| Sending | At most 14% of a replica's link |
| Disk | I/O wait of at most 0.1 cores |

After the download the banks compute, on 6.2 of 8 cores. Part of the gain in the first row is work that now precedes the round: the comparison with the counterparties.

**The last ones.** In round 8 the last receipt was that of the slowest training, 0.86 s against a mean of 0.33. In rounds 7 and 9 it was an upload of 0.7 to 0.9 s, and one replica's 150
uploads were the slowest, by about 0.15 s at the median. The last scores were the largest bank's in rounds 5, 6 and 8, after 38, 19 and 16 s, and otherwise those of a smaller bank on a shared machine.

### The start, and the evidence

| Round | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| Link, Mbit/s | 50 | 50 | 50 | 50 | 1,000 | 1,000 | 1,000 | 1,000 | 1,000 |
| Last download, s | 114 | 12 | 14 | 14 | 3.0 | 2.6 | 2.2 | 2.2 | 2.1 |
| MB into the mailbox | 506 | 4 | 1,209 | 22 | 21 | 21 | 21 | 22 | 22 |
| Updates whose matching evidence was on time; a round late | | | 0; 400 | 400 | 400 | 400 | 400 | 400 | 400 |
| Flagged faulty banks, of 20 | | | | | | 2 | 20 | 20 | 20 |

- Round 1 includes the cold starts, and the histories of the counts. Round 3 had the first live part, which starts matching. The faults began in round 6.
- **The start sent 1.7 GB, not 5.6.** The hashes' 1.2 GB had arrived at half of the banks after 155 s, and at the last after 174 s. The links' bound is 64 s. A replica's processes grew by at most 469 MiB, to 659.
- All counts were on time, no healthy bank was flagged, and each kind was right. The last rates were 9 to 11% for 10% of copies, 22 to 27% for 17% of phantoms, 21% for drops of 20%, and 50 to 51% for 50%.
- **etcd lost its leader once,** at 50 Mbit/s, when all banks posted their counts before round 4. That [bug](bugs/prompt-lane-cost-etcd-its-leader.md) was fixed after this run. No round missed its deadline.
- Half of the clients peaked below 2.0 GiB of anonymous memory, and the largest at 12.3.

### What stands in the way

| Aim | Result | Why not more, and the measurement |
|---|---|---|
| Evidence within two rounds, under 3 GB, a replica within 1 GiB | Met | A row takes 19.2 bits, against a [floor of 18.1](matching-start.md). At 50 Mbit/s the histories take 2.7 times their bound. They [yield](spread-mailbox.md) to updates and to etcd, but that share was not measured |
| A round in 2.3 s | Met once the windows have grown, at twice the limit | The limit assumes the mean training time, and a round waits for the slowest. Then come [ordered majority writes](wide-area-round.md). CUBIC at an MTU of 1,500 takes 3.6 s without a kernel setting |
| A pass in 10 s at 10M accounts, and 40 s at 40M | Missed: 10.2, 10.6 and 14.2 s; 66 s without a limit, and 68 and 74 s in 32 GiB | The [profile is flat](version-pass.md#what-stands-in-the-way), and fewer random reads need a store in node order |
| The 40M bank in 32 GiB, with 399 counterparties | Met only with 5% of interbank rows, and slower in passes, in the slowest parts and during a repair | Each [external node](bank-memory.md#what-stands-in-the-way) costs 234 bytes. With this workload's 60%, the bank would need about 49 GiB, which was calculated and not run |

At 10,000 banks, three alternating runs took 5.8, 5.2 and 9.0 s with 0.4, and 5.4, 5.2 and 8.0 s with 0.5, whose mailbox traffic now precedes the timed round. That was before the admission of large posts.
The ratio to Flower was not measured again.

## Release 0.4 (e08632dd)

One run of 46 minutes, in real time and under the default policy. 400 complete, unchanged clients ingested, matched, trained and scored every 5 minutes.

| | |
|---|---|
| Data | 1 to 12M accounts per bank, 425M in all, and 6.4 billion rows. All 79,800 pairs had transfers, and every payment was instant |
| Banks | About ten on each of 42 virtual machines with 8 cores and 32 GiB, whose speeds varied. **The 40M bank did not fit, and was not run** |
| Replicas | Three, with 4 cores, etcd 3.4.23 and 1 Gbit/s each, in sites 30 to 80 ms apart. The links were software tunnels with an MTU of 60,000 |

Seconds from the start of round 8. "Last" is the range over rounds 8 to 10.

| Phase | Half | 90% | Last | Limit |
|---|---|---|---|---|
| The update is ready | 1.3 | 1.6 | 1.9-2.3 | 0.4 |
| It has its receipt | 2.6 | 4.2 | 4.3-4.7 | 0.8 |
| **The new version is downloaded** | 5.1 | 5.3 | **5.1-5.6** | **1.1** |
| Every account is scored under it | 21 | 23 | 34-38 | 6 |

| Single requests, seconds | Median | 99th percentile |
|---|---|---|
| From a part to its scores | 0.3 | 0.5-1.1 |
| A mailbox request | 0.3 | 1.5 |

**The limit** adds the mean training time (0.4 s; the slowest bank took 1.0), 29 MB of updates through one link (0.24 s), 56 MB of models through three (0.15 s), and seven
round trips of 45 ms. Scoring adds at least 5 s per 10M accounts on 8 cores, by the [count of memory accesses](../docs/bank-performance.md). A round therefore takes about five times its limit.

| Until the download | Measured |
|---|---|
| A bank's time | 8% training, 14% waiting for matching, 30% in its upload, 48% waiting for the commit |
| Computing | 1.4 of 8 cores at the banks' machines, about 1 of 4 at the replicas |
| Sending | Under 10% of the replicas' links |
| Disk | I/O wait of at most 0.05 cores |
| From the seal to the commit | 0.2 to 0.5 s |

So the machines wait, and their coordination has to change. After the download they compute, on 6.9 of 8 cores.

**The last ones.** The latest receipts were those of the 150 banks at the most distant replica, whose median upload took 2.2 s against the others' 1.2 s. The admission window is
suspected, but was not measured. The last scores were those of the largest bank, which has the most work.

### The start, and the evidence

| Round | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|
| Last download, s | 17 | 13 | 10 | 8 | 10 | 5.9 | 5.4 | 5.6 | 5.1 |
| MB into the mailbox | 1,274 | 2,521 | 992 | 630 | 61 | 26 | 19 | 18 | 24 |
| Updates with evidence from matching, of 400 | 0 | 0 | 0 | 1 | 40 | 148 | 166 | 168 | 231 |
| Flagged faulty banks, of 20 | | | | 1 | 12 | 13 | 14 | 14 | 15 |

- In round 8, only the 166 banks at the mailbox's own replica had evidence. The 234 whose requests were forwarded discarded theirs, without a log line.
- From round 5, five banks each had 10% of copies, 17% of phantoms, a drop of 20% and a drop of 50%. The five that were never flagged are the dropping banks without evidence from
  counts. No healthy bank was flagged. Each phantom rate was reported as about 100%.
- The histories overflowed the mailbox: of 5.6 GB, 4.9 GB came out, and its machine's memory grew by 1.7 GiB, against a documented 1 GiB. In round 2, matching kept
  a bank busy for 70 s on average, part of it probably compiling kernels.
- The mailbox's replica was killed after round 9 and restarted 20 s later, and `verify` passed. No failure during a round was tested.

## Questions for more than one machine

One machine holds about 30 complete clients, and 400 only as load generators. These need 400 real ones:

1. With 400 small banks on about ten machines: do histories, counts and updates share three replicas' links, also at 50 Mbit/s, and does every flag, receipt and version
   stay right when replicas are killed during uploads, 30% of the banks restart or share a defect, and every bank gets a part of 30 times the usual size?
2. At full size, once: how long do a start of matching, a round and a pass take after the changes, and does the evidence arrive in time?

[The limits](limits-at-400-banks.md) answers the first.
