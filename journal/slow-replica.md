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

## A lost site

The seal waited for a quiet period as long as the round so far, and each straggler restarted it:
34 s. Counting only punctual banks gave 7.3, 6.5, 6.8 and 6.9 s in the four runs.
