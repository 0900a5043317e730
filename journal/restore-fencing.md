# A restore beside replicas that keep their data

## Problem

`restore` runs on one stopped replica and gives it a higher epoch. Every replica that saw a higher
epoch discarded its data. With 5 replicas, the other four may start before the restored one answers,
resume the old cluster and commit versions, which they then discarded.
[The fault test](fault-harness.md#a-restore-did-not-fence-intact-replicas) hit this in 2 of 4 runs of
the whole suite. Three directed scenarios, written before the fix, failed in 3 of 3 runs. In one of
them the restored cluster published a second version 6.

The four cannot tell a restored replica from a lost one, and they must resume without a lost one. So
no rule on their side alone can prevent the commits. Only the discarding can be prevented.

## Options

| Option | Outcome |
|---|---|
| Check the epochs again just before serving | Shortens the window only |
| Wait for all 5 replicas after a total outage | Safe, but one lost machine and a power loss would halt 5 replicas, which exist to avoid that |
| Refuse to join until the operator deletes the intact disks | Safe, but restoring beside intact disks is the recovery from a forked chain, and deleting by hand keeps no copy |
| Compare each stopped member's head with the version floor | A stopped follower's commit index lags its log, so its head can be too low. The guide also advises a floor 1,000 too high, below which the versions would still be dropped. Not built |
| Record the time of each start, and compare it with the restore's | Safety would rest on clocks. Not built |
| Record which replicas were silent at a start | Tells a restore on the silent replica from one on another, but needs the founder's name in every status. The gain is one cancelled restore less while a replica is down. Not built |
| Record whether any replica was silent at a start | Chosen |

## Choice

All replicas are stopped during a restore, so a member that votes after it has started after it. At
that start the restored replica was either silent or showed its epoch, and the member sets
`may_postdate_restore` before etcd runs. A commit after the restore therefore leaves a majority with
the flag. A restore needs a majority without it, and two majorities intersect. The flag is cleared
when all replicas answer with no later epoch, since no restore can precede that moment.

The first draft let only the founder be tentative. That repeats the observed race: one replica joins
on statuses that are a moment old, and its epoch then looks confirmed to the three that resumed. A
joining member now stays tentative until it is verified, which needs a majority of voters.

A cancelled restore needs no new mechanism. Its members count as empty, and rejoin after the old
cluster has committed a write without them.

With these rules alone, starting five replicas at once would restore or cancel depending on who
listens first. A new process therefore waits 10 s for a silent replica, unless another one already
votes. That costs 10 s, once, when 4 of 5 replicas return from a total outage. No committed write
depends on it.

Setting the flag whenever a running member finds a peer silent would also cover a restore that is
run, against the instructions, behind a partition. It was rejected: an operator who stops the replicas
one by one would set the flag on the later ones, and the restore would be cancelled.
