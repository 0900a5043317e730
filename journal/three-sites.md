# Ten thousand banks in three sites

## The question

On one machine, the replicas skip admission, and no link limits a round. Only separate machines can show:

1. How close does a round come to the bound of a 1 Gbit/s link, with 30 to 80 ms between the sites? A window of 4 MiB
   per round trip would carry only half of that link.
2. What does the loss of a site add, with its replica and a third of the banks, at the peak of the uploads?
3. Do 400 banks still commit without elections at 50 Mbit/s?

The smallest set-up has one replica of 8 cores and one machine of 8 cores for the banks in each site.

## Rounds at 1 Gbit/s

The links were software tunnels with an MTU of 60,000 and BBR. Only the replicas' links were capped, each way. The bound is 7.9 s:
520 MB into the aggregator, then 400 MB out of each other replica. Rounds started 30 s apart. One run per row, without versions 1 and 2.

| Change | Rounds, s | To the last receipt, s |
|---|---|---|
| The cap of a window grows with the square root of the banks, to 20 MiB | 17.4, 14.0 (one site's banks) | 8.2, 7.1 |
| A burst starts with half of the previous round's peak, up to 12.5 MiB | 14.4, 13.9, 13.0, 13.3; after a partition 12.8, 11.9, 15.5 | 5.4 to 7.3 |
| A silent bank's transfer stops counting after 1 s | 13.0, 12.5, 13.1, 12.0; after a partition 12.6, 13.3, 13.3, 14.3, 12.2 | 5.4 to 6.0 |

The cap of 4 MiB was not run: the first change follows from the round trip. In the first row the window of the copies needed 3 s to grow
from 512 KB, because a segment takes half a second. Up to 400 banks neither limit changes.

The median is 1.65 times the bound, and the target 1.3. The uploads are bound by the replicas' event loops, which answer one more request per
bank for the admission. From the last receipt to the first download takes 2 s, in which no link is used. The downloads take 4.5 to 5.5 s
instead of 3.3. Versions 1 and 2 took 44 and 28 s: the handshakes, the mailbox's list of members, and reports of 24 intervals.

## A site lost at the peak

The aggregator's site was cut off when about a third of the banks had receipts.

| Lost | Last receipt of the others, s | Round, s | The next rounds, s |
|---|---|---|---|
| The replica and its site's banks, second row above | 24.3 | 57 | 39, 14 |
| The same, third row | 9.3 | 42 | 31, 13 |
| Only the replica, third row | 5.8 | 24 | 18, 19 |

- **Lost banks held the upload window.** Each one that was admitted, before or after its loss, kept its slot for 10 s, and the window
  stood still twice. A transfer now stops counting after 1 s if the link is clear.
- The rest is the seal rule: with a tenth of the punctual banks missing, a round waits as long again as it has lasted. The next round waits
  too, for the lost banks that were in the first. At the default interval both would wait 75 s anyway, and delay no round's start, so the rule stayed.
- Without the loss of banks, the new aggregator needed 9 s after the seal, mostly to fetch the third replica's segments.
- etcd lost its leader only when the leader was cut off. Every receipt and model of the last two runs was checked.

## 400 banks at 50 Mbit/s

Versions 3 to 12 took 8.2 to 10.6 s, 8.8 s in the median, and etcd held one election. Release 0.2 had 8.2 s without its training and no election in 36 rounds,
with updates of twice the size, no mailbox, no pacing and an MTU of 1,500. The two were not run alternately, so **"not worse" is not shown.**
One possible cause of the election was the early end of transfers at a single clear sample, so it now needs a link that has been clear for a second.
That can add a second to the loss of a site. Neither was measured again.

## Figures of release 0.2 that left the docs

Three sites, 400 banks, updates of 104 KB after 2 s of sleep; median and slowest round in seconds. [Congestion](congestion.md) has the history.
All at 100 Mbit/s with the leader killed: 6.8, 8.1. 1,000 banks at 10 Mbit/s: 103, 112 and 110, 136. The leader at 20 IOPS: 3.4, 5.6; beside 32 busy
processes: 3.5, 3.8; with 30% loss: 3.8, 6.2; with 300 ms of delay: 4.0, 5.1; at 30 Mbit/s: 3.7, 6.3. A site lost with its banks: 3.2, 9.8. One replica cut off and
another at 20 IOPS: 9.8, 23.3, or at 2 MiB/s: 25.3, 28.1. `benchmarks.failover`: 1.8 s more in the median with three replicas and 1.4 s with five.
`benchmarks.stragglers`: a 99th percentile of 2.18 instead of 2.11 s.

## Beside release 0.3 at 50 Mbit/s

The run above left open whether 0.4 is worse on slow links. So both releases run side by side, on six machines each, with the workload of 0.3.
That is 400 banks with updates of 102 KB after 2 s of sleep (2% after 20 s), back to back, on replicas of 4 cores with an MTU of 1,500. One run of 16 minutes each,
with the silent banks' rule in its last form. The times include the sleep, and the bound is 9.5 s.

| Release | Rounds | Median, slowest, s | Fewest contributors | Elections | Repeated uploads |
|---|---|---|---|---|---|
| 0.3 | 93 | 10.3, 11.9 | 392 | 0 | 0 |
| 0.4 | 87 | 11.2, 12.0 | 384 | 0 | 0 |

**The median is 9% worse.** Both have rounds of about 10.1 and about 11.4 s, and 0.4 has more of the second kind. The first 15 rounds were alike. The cause is not known,
and the releases did not swap machines.
