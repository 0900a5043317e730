# Unknown data is not empty data

## Problem

After two failed starts of etcd, a replica reported its readable log as absent. Beside one rolled-back
disk, the other two then formed a quorum and committed 20 version numbers again, in 6 of 6 runs. Random
faults had missed it in 18,000 rounds, because none of them killed etcd twice in a row.

## Where an error became a statement about data

| Place | Now |
|---|---|
| Any two exits or timeouts of etcd: "no log" | Signals, timeouts and system errors prove nothing |
| The same, beside a live leader: the data was discarded, which left 2 voters of 3 | Needs two crash reports |
| Seeing a higher epoch: "invalid data", so "no log" | Only stops etcd |
| An unreadable WAL directory: `Path.glob` returned nothing | An error, and the replica sends no status |
| A damaged state file or WAL: "empty", so three of them founded a new cluster | "Damaged", which prevents that |
| A promoted member reported no log until it had cleared `is_joining` | Cleared before the promotion |
| Any rejected digest request: "revision missing", a vote against the caller | Only etcd's two revision errors |
| `restore --backup` ignored unreadable etcd data, with its revocations | Refused without `--discard-later-data` |

## What proves damage

A damaged member must be able to withdraw its log. Otherwise a power loss with one flipped bit halts the
cluster whenever that member's log is the longest.

| Option | Outcome |
|---|---|
| Never withdraw a readable log | Safe, but has that halt |
| Count exits that no signal caused | A wrong flag or an exhausted machine counts too |
| Check that etcd runs on an empty directory meanwhile | An intermittent fault passes. Not built |
| A crash report from etcd's storage code, without a system error, twice | Chosen |

800 starts on damaged files (flipped bits, truncation, zeroed pages, random content, deletion; 3.4.23 and
3.5.30) gave 410 crashes. The first pattern recognized 409, and the other one
added `readWAL`. A missed report costs a halt, not data. As a second guard against a false one, a damaged
member still reports its commit index, which a quorum must reach.

## A cut link

With A-B cut and C restarted, A has an uncommitted tail and B lags. C cannot tell that from its own
rollback, so the quorum {B, C} looks unsafe for as long as B runs. C now stops B's etcd. That alone fails
if B outranks C, since the rank order made C count even a stopped B. So a member now announces its start
and then reads the statuses again, and ranks are gone. A replica that hears too few others asks one of them
for the rest. During a rolling upgrade, an old and a new member that decide in the same instant can
overlook each other; that matters only beside a rolled-back disk and without a leader.

Dropping the ranks had a cost that an existing test found in 1 of 2 runs. A far-lagging member used to start
last, after a damaged leader had noticed its damage. Now it could receive the damaged snapshot first.
That order was luck, so a member now checks a copy of its database before it starts beside such a peer.

## The status of a long log

Each status parsed the last WAL segment, and requests that had timed out kept parsing. A reader now parses
under a lock, and again only if the bytes at the end of the segment have changed. Modification times are
too coarse for that. The wait for a silent replica went from 10 s to 8 s, which is 2 s of the gain below.

| Seconds until 4 of 5 killed replicas are ready, 52 MB segment, load average 60 to 80 on 32 cores | Alternating runs |
|---|---|
| 6a1ceb8 | 15.6, 14.8, 13.9 |
| After | 11.4, 10.8, 11.9 |

The 25 s that were first reported did not recur on this machine.

## The exhaustive search

The earlier searches called `can_start` and `select_epoch` with statuses of their own making, and this bug
was in the making of the status. The decisions are now pure functions from the disk's content and etcd's
errors onward. The model has raft's membership in the log, one history of roles per replica, so adding or
removing a replica is one more kind of step in `faults.py`.

Bounding the depth would spend it on recovery steps, so the search bounds faults and writes, and lets
recovery run to its end. That also gives a check of progress. The first model let every commit choose its
quorum and every replica pause before a join, and had passed 32,000 states for one fault on 5 replicas when
it was stopped. Counting a partial quorum as a write, and pausing one replica at a time, gave 14,000 in all.

Besides [five findings about restores](restore-fencing.md#survivors-do-veto), the deeper run had two on 5
replicas that the test suite's depth had missed:

| Sequence | Change |
|---|---|
| A restored replica and one that joined it counted as empty, and a rolled-back one then formed a quorum with a lagging and a silent one | A quorum with only empty replicas outside it needs every answer |
| A learner that awaits its promotion looks like a voter. Two voters stopped each other in turn and kept the learner | The choice among the blocking sets is random |
