# What a round across sites waits for

## Problem

A round of 400 complete clients took 5.1 to 5.6 s in three sites, and banks waited for 92% of it ([full size](full-size.md)). The admission window was the suspect.

`benchmarks.wide_area` repeats those sites on one machine. It runs three replicas with etcd and 400 banks of the production protocol code, in network namespaces
30, 60 and 80 ms apart, with 1 Gbit/s per replica and a queue of 50 ms. The kernel had no netem, so a relay delays the packets of TUN devices, and TCP is the real one.
Training is a sleep of 0.2 to 1.0 s. The rounds are 7 to 12 s apart, and the keep-alive timeout is scaled with them, so that idle connections close as they do in 5 minutes.

It has two settings. *BBR* has an MTU of 60,000, like the run at full size. *CUBIC* has an MTU of 1,500, like most real networks.
The figures are medians of three or four rounds of one run, on five cores of a busy machine, unless stated otherwise.

## Where the time went

The critical path, before the changes. Times are in ms, and the ends count from the round's start.

| Step | Round trips | BBR: takes, ends | CUBIC: takes, ends |
|---|---|---|---|
| The last bank has trained | | 1,000 | 1,000 |
| Admission, and the body | 1.5, or 3.5 in slow start | under 40 in the window | under 120 in the window |
| The farthest replica's queue for the window of copies | Several segments | about 440 | about 380 |
| Its segment to the aggregator | 2 for a new connection, and 1 to 7 | 313 | 372 |
| Its record in etcd | 1.5 | 103, 2,220 | 123, 2,440 |
| Seal | 1 or 2 | 73 | 43 |
| Aggregation | | 40 | 44 |
| Files to the nearest peer | 1 to 3 | 45 | 94 |
| Commit | 1 or 2 | 70, 2,440 | 38, 2,590 |
| The farthest replica has the files | 2 for new connections, and 3 or more | 450, 2,920 | 524, 3,220 |
| Downloads through the window, and their confirmation | 4 to 14 | 350, 3,270 | 1,200, 4,420 |

**The suspect was wrong.** Uploads hardly waited for admission. The farthest replica's banks waited for their copy to the aggregator, because all connections between
the replicas had closed 50 s after the previous round, and the window of copies began again at 512 KB. The same closed connections delayed that replica's downloads by 0.45 s.
Earlier runs had rounds at most 30 s apart, and never saw it. No polling interval and no fsync showed on the path: a bank saves its update in 10 ms, and checks its unchanged files in 10 ms.

## Changes

Each row adds to the one above. Seconds to the last download.

| Change | BBR | CUBIC |
|---|---|---|
| None | 3.27 | 4.42 |
| Distant replicas keep their ten connections open | 2.45 | |
| A window starts at what the link has carried in a quarter of a second | 2.36 | 4.76 |
| A batch starts every 30 ms, in place of three at a time | 2.34 | 4.40 |
| A batch is an eighth of the window, and a bank does not wait for the reply to its confirmation | 2.20 | 3.57 |
| Not adopted: `net.ipv4.tcp_slow_start_after_idle = 0`, which only the operator can set | | 2.36 |

Only the first and the fourth change exceed the spread between rounds, of about 0.2 s. The second removed the copies' wait for their window, from 53 ms to none at the 90th percentile of the nearer follower.

- **Kept connections alone made CUBIC no faster.** Linux restarts an idle connection from ten segments, so a batch of 2 MB took seven round trips. Small batches on all connections pass slow start together.
- **Small batches cost a burst something.** With all updates ready within 0.1 s, the last receipt came after 1.41 s instead of 1.22 s, and the last download after 2.08 s instead of 2.12 s.
- **Rejected without a run: starting from the previous round's window.** A link is idle for 98% of the time, so that is when it slows down, and 2 MB are two seconds of a link of 1 MB/s.
  `CapacityMeter` uses only the last three seconds, and nothing on a link that was limited. A sudden limit of the outbound direction alone meets at most `MAX_LIMIT`, as at any peak.
- **Rejected without a run: padding before each round,** which would measure the link and grow TCP's windows. It adds a third to the traffic, and CUBIC forgets it after 0.3 s.

## The wait for the counterparties

A trained update waited up to a second for the comparison, whose matching and mailbox requests also competed with the training and the uploads.

| Option | Outcome |
|---|---|
| Do not wait | Not built. The second read would precede most peers' posts, so their rows would count two rounds late |
| Compare after the download | Not built. All evidence would be one round late, and compete with the scoring |
| Compare in the 20 s before the round | Chosen. Only a part that arrives in those seconds has its evidence one round late |

A bank posts 20 s before the start and reads a third of that later, when all peers have posted. Rounds under 18 s apart have no such time, and keep the earlier order, so `simulate` decides as before.
The bank's long poll pauses meanwhile, because a second connection would cost each of 10,000 banks a handshake. A rollback can therefore arrive 14 s late, but still before the training.

Eight simulated banks, three of them faulty, were run with the comparison moved before the training. With the part already there, all three were flagged in the same rounds as before,
and as much evidence counted. With every part arriving just after the comparison, all evidence of matching and counts was exactly one round late. Two banks were flagged in the same round, by
their own rows. The third, whose fault began while matching was starting, was flagged three rounds later instead of one. On a second dataset with three banks that drop rows, one was flagged a round later, and two in the same round.

## Beside release 0.4

Three alternating runs on 32 otherwise idle cores, in seconds. A host that took CPU time away disturbed the third run of both.

| Round | 0.4 | 0.5 |
|---|---|---|
| 400 banks in three sites, BBR | 3.27, 2.96, 3.10 | 2.13, 2.15, 2.23 |
| The next round of those runs, while the larger benchmark was starting beside it | 3.84, 4.17, 3.62 | 3.16, 3.64, 3.57 |
| 10,000 banks on loopback | 5.78, 5.22, 9.01 | 5.41, 5.17, 8.01 |
| Its replicas' CPU time per round | 84, 80, 102 | 88, 83, 117 |

The first two rows have no mailbox traffic, so they omit the gain from the comparison. In the third, the mailbox traffic of 0.5 precedes the round's start. With that traffic inside the round,
one run of 1,500 banks on five cores took 4.17 s against 3.75 s, and 2.62 s against 2.64 s without any. One of 3,000 banks, which overloaded those cores, took 12.0 s against 6.9 s,
before the mailbox was spread over the replicas. Flower and 10,000 banks across sites were not run again.

## Slow links

Old and new code side by side, one run each. Seconds per round, and etcd's lost leaders in brackets.

| Link | Before | After |
|---|---|---|
| 50 Mbit/s, BBR, after the second change | 11.2 to 12.5 (2) | 10.7 to 12.5 (0) |
| 50 Mbit/s, CUBIC | 12.9 to 25.3 (0) | 11.0 to 20.5 (0) |
| 8 Mbit/s, CUBIC, 100 banks | 17.2 to 21.6 (0) | 17.0 to 18.0 (0) |

The machine was overloaded during the second row, in which banks moved between the replicas in both runs, and more often with the new code.

With 400 complete clients at 50 Mbit/s, etcd lost its leader for 3 s in the downloads of version 1, and in no later round. The first updates had trickled in, so no replica knew
that its link was slow, and the window doubled with each round trip. It now grows as on a limited link until one version has been downloaded.
**That cause is inferred:** one run of `benchmarks.wide_area` with trickling updates had no election with either rule. The banks' first mailbox requests fell into the same second.

## What stands in the way

The limit of 1.1 s assumes the mean training. A round waits for the slowest, which makes it 1.7 s with 1.0 s of training. Of the 2.2 s with BBR:

| Seconds | For |
|---|---|
| 1.0 | The slowest training. A bank of 400,000 accounts needs 0.50 s on one thread and 0.23 s on five, of which building the inputs is 65%. Ten banks shared eight cores at full size |
| 0.55 | Admission, upload, copy and record: five round trips of up to 80 ms, and the bytes |
| 0.3 | Seal, aggregation, files, commit and checkpoints, of which four are majority writes in a row. Promises 1 and 3 need that order |
| 0.35 | 22 MB of downloads from one replica, which take 0.18 s of its link |

With CUBIC, a download takes five round trips in slow start, and counts in the window for all of them. So `MAX_LIMIT` of 4 MiB passes 17 MB/s, and the downloads take 1.3 s.
A higher limit was not tried, because [windows of 8 MB and more](congestion.md) cost etcd its leader when a link slowed down. No socket option avoids the restart.

The relay's banks repeat four banks' reports, so their manifests compress better than real ones, and they do not compete for their cores as complete clients do.
