# etcd's election timeout

## Problem

Losing a replica may add at most 3 s to a round. If it was etcd's leader, the election comes first,
and the clients' failover and the takeover of the aggregation need their share. A timeout that is
too short causes elections on a busy machine.

## Measurement

Three members (etcd 3.4.23, pre-vote on) behind proxies that add 30 ms per round trip, all pinned to
one core of a shared 32-core AMD EPYC machine whose load average was 12 to 100. The gap is the time
from SIGKILL of the leader to the next committed write, over 20 kills. Elections were then counted
for 60 s, with 12 writers of 20 KB values and 32 busy loops on the same core. One run each, from a
throwaway script.

| Heartbeat, election timeout (ms) | Median gap (s) | Longest gap (s) | Elections under load |
|---|---|---|---|
| 25, 250 | 0.50 | 0.84 | 1 |
| **50, 500** | 0.80 | 1.06 | 0 |
| 50, 600 | 0.84 | 2.01 | 0 |
| 100, 1000 (etcd's default) | 1.29 | 5.63 | 0 |

The two long gaps were not diagnosed; split votes, each of which costs another timeout, would
explain them. 600 ms was the first guess. 500 ms is the shortest value tried that stayed stable.

## The request timeout matters as much

Raft silently drops a proposal that was forwarded to a dead leader, and etcd then holds the request
for 5 s plus twice the election timeout. A short client timeout would misfire on a slow disk.
Instead the supervisor polls etcd's status every 100 ms and fails the requests in flight when the
leader changes, and each request carries etcd's `hasleader` header so that it fails at once during
an election. The gaps above include both.
