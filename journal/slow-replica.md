# Steering work away from a slow replica

## Problem

A dead replica cost a round 2 s, but one with loss, delay or little bandwidth made every round up to
2.6 times as long. A replica with 2 s of delay still wrote heartbeats, and so looked healthy.

## Options

| Option | Outcome |
|---|---|
| Banks hedge a slow request | Not built: doubles the uploads when all replicas are slow |
| Fixed limits | Not built: a consortium on slow links would have no healthy replica |
| Each replica compares its own delays with its peers' | Chosen |

A 503 moves banks of release 0.1.0 too, and the heartbeat's existing `can_aggregate` tells its
replicas. A bank that returns is served, because it may reach no other replica.

## Results

The aggregator gets the fault at the upload peak. Median and slowest round in seconds, one run each;
healthy rounds took 3.2 to 3.9 s in the median and 3.4 to 7.6 s at most.

| Fault | dc834de | dfde558 | a316f22 | 640be24 |
|---|---|---|---|---|
| 20 IOPS | 3.7, 5.1 | 4.2, 5.8 | 3.4, 5.5 | 3.2, 6.7 |
| 32 busy processes on 4 cores | | 3.4, 6.7 | 3.4, 7.7 | 3.2, 7.5 |
| 30% loss | 4.1, 23.7 | 3.5, 13.0 | 3.5, 5.9 | 3.7, 6.2 |
| 300 ms of delay | 3.7, 6.3 | 3.4, 6.7 | 3.3, 4.7 | 3.3, 5.5 |
| 30 Mbit/s | 20.7, 22.4 | 3.5, 5.6 | 3.7, 10.9 | 3.4, 11.2 |

- The first statistic was the median round trip to the nearest peer. Under 30% loss one of two links
  is usually fine, and the pacers hid a narrow link by slowing everyone down. The second-slowest
  probe of 1.5 s finds both.
- The 13.0 s was a lossy leader whose transfers each blocked for 5 s. They now repeat every second.
  In the later runs the lossy replica was not the leader, so that change is unmeasured.
- A narrow link and a busy CPU show only under load, so each retry costs a slow round. The 11.2 s is
  such a retry, noticed after 8 s. Retries are 15 s, 2 minutes and then 20 minutes apart.
- Leadership moves only if the delay outlasts the load, because a transfer is an election.

The target was a slowest round at most 3 s above a healthy one. Against each run's healthy median,
loss and delay meet it; the disk (3.4 s), the CPU (3.9 s) and the narrow link (7.7 s) miss it.

## With windows

The bandwidth statistic is now the time for which the link has been full (congestion.md). Healthy
medians were 3.2 to 3.8 s.

| Change | Fault | Slowest round before | After |
|---|---|---|---|
| Resume between rounds, refuse each bank anew in each slow period, and a window for segments (c5faa80) | Aggregator at 30 Mbit/s | 10.6 | 6.3 |
| Move the leadership after 0.5 s instead of 4 s (552dff3) | Leader with 30% loss | 10.3, also aggregating | 6.2 |
| The same | Leader with 300 ms of delay | 8.3 | 5.1 |

In the 10.6 s round, the hold period ended just before a commit. The replica became the aggregator, and
fetched 41 MB of segments. Its banks were then served as having "returned", after a refusal 20 s earlier.

With the fault on the aggregator alone, the slowest rounds were 5.2 s (20 IOPS), 3.8 s (CPU), 4.9 s (loss)
and 6.2 s (delay). On a replica with neither role they were 5.2 s (20 IOPS) and 6.2 s (loss). All are
within 3 s of their healthy median, the lossy leader exactly so. A lossy replica with both roles was not
run again. The rate had also done better on these machines than in the table above: 6.1 s (disk), 5.4 s
(CPU) and 6.2 s (bandwidth). One run per fault therefore says little about the worst case.

The soak found that three pauses or partitions within 20 minutes counted as relapses, and kept a healthy
replica out for 20 minutes. Only a delay within five rounds of the return is now a relapse.

## A lost site

The seal waited for a quiet period as long as the round so far, and each straggler restarted it:
34 s. Counting only punctual banks gave 7.3, 6.5, 6.8 and 6.9 s in the four runs, and 9.8 s in a
later one, where the lost site had the aggregator.
