# Overload must only queue

## Problem

With the replicas' links at 50 Mbit/s, release 0.1.0 committed nothing for 288 s. Hundreds of
uploads started at once and raft's packets were lost with theirs. A replica then declared the
majority lost and ended every request, and the banks uploaded again. Slow disks on a majority did
the same. Hedged copies, takeovers after 1 s and background repair all added traffic just then.

The set-up is that of docs/performance.md: 400 banks, 104 KB updates, 2 s of work. Its links drop
packets after about 50 ms of queue, and its kernels use BBR. Deep queues and CUBIC were tried only in
a loopback relay and a simulation. The aggregator receives 41 MB, which takes 6.6 s; with the work
and 0.9 s of round trips, the bound is 9.5 s.

## Options

| Option | Outcome |
|---|---|
| Longer backoff; upload jitter | Measured before this work: medians of 18.5 s and 23.9 s |
| A longer election timeout | Not built: failover must stay within 3 s |
| `Expect: 100-continue` as the admission | aiohttp's client sends the body on any interim reply, also on our 102 |
| A window of bytes in progress, steered by probes | At first rejected: a server cannot see when a download has arrived, and a stalled bank would hold a slot. Chosen later, [below](#from-a-rate-to-a-window) |
| The kernel's `TCP_INFO` as the signal | Not built: behind a load balancer it describes the first hop only |
| A rate, steered by probes between the replicas, and an admission request | The first choice. Commit 02a6057 has it |

The admission request also returns the receipt of an earlier attempt. It costs a round trip, so
replicas in one site ask for it only while their links are full.

## The rate, all replicas at 50 Mbit/s

One run each. Each row adds to the one above, so rows with several changes do not separate them.

| Commit | Change | Rounds | Median, slowest, s | Lost leaders logged |
|---|---|---|---|---|
| 51b567b | aiohttp, otherwise as released | 2 in 54 s | 18, 19 | 14 |
| 6487a5e | Pacers; requests kept while nobody commits; no takeover from a working aggregator | 3 | 15.9, 17.2 | 1 |
| 5ee1d7b | Slower growth and gentler cuts; zstd for a version's files | 4 | 15.9, 18.1 | 0 |
| dc834de | Congestion is three slow probes, or one lost | 8 | 13.9, 15.6 | 1 |
| dfde558 | One upload rate, set by the aggregator and shared by queue length | 13 | 11.3, 15.1 | 1 |
| a316f22 | Restart from a low rate after a stall | 17 | 12.2, 16.4 | 0 |
| 640be24 | Restart only from over 16 MB/s; growth only while used; copies count against downloads | 33 | 10.6, 13.4 | 4, one election |

zstd by itself cut the time from seal to commit from 0.9 s to 0.35 s.

Wrong guesses:

- Quick growth with deep cuts oscillated, because a transfer shows in the probes 0.4 s after its
  admission. Gentle cuts at every 20 ms of queue used 60% of the link: each segment is a burst.
- Three independent upload rates are unfair. One replica was at 0.6 MB/s with 150 waiting banks
  while the aggregator's link was idle.
- A retransmission timeout looks like a stall, so restarting at every stall made things worse.
- The aggregator's rate grew to 10 GB/s while a peer's queue waited for that peer's own link.

Not solved by the rate: when a link drops from hundreds of Mbit/s at the upload peak, what is already admitted
still overflows it. That cost the one election above. With 1,000 banks and 10 Mbit/s, bodies were
uploaded 1.72 times in that round, and 1.003 times in the later ones, which still lost the leader
three times in 20 minutes.

## From a rate to a window

`benchmarks.multi_site.trace` prints each replica's queues ten times a second. It showed that a rate is
open-loop, and that a wrong rate lasts:

- After the drop to 50 Mbit/s, the aggregator went on admitting 83 MB/s for 4 s.
- At 10 Mbit/s, the upload rate fell to 0.2 MB/s, a sixth of the link, and stayed there for 40 s.
- On loopback with 1 MB models, two peers' event loops stalled for a second. The third replica took that
  for its own link, restarted at 2 MB/s, and was left out as slow for the rest of the run.

A window starts a transfer when an earlier one has arrived. Both objections to it had a short answer:
the bank confirms its download, and the window also grows with time while the probes are prompt. Each
burst starts at 512 KB and doubles per round trip, so there is no estimate to restart, adopt or share.

Seven consortia ran side by side, each on its own machines. Cells are median and slowest round in
seconds, one run each unless two are given.

| Commit | Change | Healthy | 50 Mbit/s | Elections there | 1,000 banks, 10 Mbit/s |
|---|---|---|---|---|---|
| ca65d9c | The rate | 3.2 to 3.6 | 11.5, 16.4 | 1 | One round of 239 |
| 8a337fb | Windows for uploads and downloads; batches of 2 MB | 3.3 to 3.8 | 10.4, 14.2 | 0 | 81 and 142; 8 elections, 1.15 uploads per body |
| 8a337fb | The same with CUBIC in place of BBR | 4.5 | 12.0, 14.2 | 0 | |
| c5faa80 | A window for segments too | 3.3 to 4.2 | 10.2, 11.1; 10.5, 11.4 | 0; 0 | 101 to 120; 0 and 5 elections |
| d36d7f7 | At most 4 MB per window | 3.2 to 3.8 | 10.2, 11.2; 10.3, 11.4 | 0; 0 | 103, 112; 110, 136 |

The five elections came from a drop while three windows held 8 to 18 MB each. The cap costs a healthy
round of 1,000 banks something, which the one or two rounds before those faults do not measure.

What mattered on the way:

- A probe's delay must be attributed to a direction. The aggregator's inbound link is full for most of a
  round, which would otherwise stop its downloads. The reply carries the peer's clock for that.
- Healthy rounds had taken 5 s when a batch of 8 MB met a connection that had carried only small ones.
- Leaving the segments to TCP was a wrong guess. Four to six BBR flows kept losing raft's packets at
  10 Mbit/s.

Not solved: at 10 Mbit/s the queue holds less than one update, so packets are still lost, and the two
final runs had 2 and 8 elections in half an hour. Three rounds of one run uploaded bodies 1.2 times.

## Interim replies are traffic too

1,000 waiting banks got 330 KB/s of `102 Processing`, in bursts as large as the queue of a 10 Mbit/s
link, and background repair fetched segments because a congested replica looked lost. With dfde558
that round had 59% of its updates after 144 s, at 3.6 uploads per body. Replicas now spread the
replies, advise a longer timeout that keeps them at 4% of the link, and repair only when no upload
waits. With the restart, the round took 214 s at 2.0 uploads per body, and 181 s with 640be24.
Without a rate, the advised timeout now grows with the time for which a link has been full.

## A slow disk in every majority

One of three replicas is cut off, and another has 20 IOPS. The bound is 6.8 s: a healthy round plus
70 operations, half for 43 MB and half for five syncs in a row.

| Change | Median, slowest round, s |
|---|---|
| dc834de | 29.8, 42.3 |
| No heartbeats through etcd, one large batch at a time, and a backend batch interval of 2 s | 9.7, 15.1; 10.1, 12.1 |
| The same with etcd's default interval | 10.0, 17.4 |
| The same on later source and other machines (ca65d9c) | 13.4, 17.6; 13.1, 17.3 |
| A batch waits for the burst; a silent peer counts as lost after 1.4 s, not 5 (8a337fb) | 10.4, 13.9; 10.3, 14.9 |
| A segment is linked before its sync, which saves a journal commit; a quiet period of 0.3 s (c5faa80) | 10.0, 13.9; 9.9, 16.7; later 9.8, 23.3 |

A follower answers nothing while it syncs, so eight heartbeats a second made the leader step down
every 2 s. The batch interval gained nothing in the median, and delayed the detection of a damaged
database. At 2 MiB/s the bytes dominate: 25.6 s before, and 24.7 to 25.3 s after.

Before the wait, one straggler's update had taken the only batch just ahead of the other 392. The median
now meets 1.5 times the bound, and the slowest round does not. In the 16.7 s round, etcd had no leader
twice, because a sync takes as long as its election timeout. In the 23.3 s round one write took over 7 s,
at about the time when new source files were copied to that machine; that run's next slowest was 15.2 s.

The runs with 640be24, and the one with real clients, had a bug that let a request without any reply
wait 2.5 s instead of 1.25 s (http-server.md). They were not repeated after its fix.
