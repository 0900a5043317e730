# Where the time goes at full size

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
