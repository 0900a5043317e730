# Demoting a silent voter

**Problem.** With one of three replicas down, a clean reboot of another halted the commits until a person acted. So did a restart after two of five
were lost. The restarted disk may be rolled back, and the only other copy of a write may be on the silent replica. With n voters, w acknowledgements and
q answers, a start is safe if w + q - n > 1. Removing the silent voter lowers n, and leaves w a majority of all replicas.

## Options

| Question | Option | Result |
|---|---|---|
| How to take the vote | Turn the voter into a learner | etcd has no such call |
| | Refuse its connections, and keep 3 voters | Would survive a later loss of another disk. Rejected by reasoning: with two of five silent, the undemoted one can lead and reach the refused one, and each change restarts etcd |
| | Acknowledge only writes that both others have | A round trip per write, and raft could still erase a write that a watch had shown |
| | Remove the member. It returns as a learner, like an empty disk | Chosen. The rejoin existed, and was searched |
| How a restart knows that no promotion followed | Scan each answering WAL for a later change | Not built. Segments are purged within hours, so the starting point must be refreshed, and each refresh excludes a lagging member |
| | Each voter records the demotion beside its log. A quorum deletes its records before any promotion | Chosen. A start needs a majority of records, and logs that reach the latest one |
| When | At once, when a replica stops cleanly beside a silent one | Rejected: stopping all replicas in turn would demote one, and a disk replaced during that stop would need a restore |
| | After 60 s in which neither this replica nor a peer got a status | Chosen. A replica that answers can vouch for a restart, also if its etcd is down |
| A power cut with a bare majority | A command that declares the others lost | Rejected: it keeps the open round, but a replica that returns with a later version would be overwritten. `restore` keeps it |

Release 0.3 promotes without deleting records, so nothing is demoted while a replica's last heartbeat is of that release.

## What the search found

The model demotes any voter at any time, also a running one. Four reverted fixes show that it can fail.

- **A record alone is not enough.** If one record sufficed, or only the promoting replica deleted its own, a rollback to before the promotion lost a version in 9 steps.
- **An older hole.** A fourth replica that joins two voters made three, whose quorum of 2 is no majority of four. A rollback then lost a version. A crash within a
  rejoin could reach that state before; a demotion makes it the usual way to replace a lost replica. The placeholder now precedes that promotion.
- **One halt remains.** The demoted member and one other commit the removal, and that other is rolled back before any later write. The longest log then belongs
  to no voter. That is the known halt of a longest log that cannot run, and emptying that directory ends it.

No violation: 3 replicas with a demotion, a crash and a rollback (100,417 states), with two demotions and a rollback (42,543), and with an addition and a rollback (42,848);
5 replicas with a demotion and a rollback (30,179). A demotion, an addition and an empty disk did not complete in 5 minutes.
A demotion of one of 3, before or after each of the 8 kinds of fault, had no violation either. The tests on real processes also passed once on etcd 3.5.30,
without the rolling restarts and the power cut, which were not run there.

## Gaps

The longest interval without a version, on one busy machine with rounds of 0.5 s. The second fault came 90 s after the first, and a reboot kept its replica down for 3 s.
A restart before the demotion still halts.

| The silent replicas | Event | 3 replicas | 5, two silent |
|---|---|---|---|
| Refuse connections | Reboot | 5.5 s | 5.5 s |
| | etcd alone is killed | 2.0 s | |
| Drop packets | Reboot, 3 runs | 7.9-8.0 s | 8.1-9.9 s |
| | All the others are killed, 3 runs | 10.1-10.3 s | 12.2-12.8 s |
| | They return: time until all vote | 1.9 s | 4.8 s |

At first each decision also asked a peer to relay the silent ones' statuses, at 1.5 s a time: 11-12 s for a reboot, and 13 s and 19-22 s when all were killed.
A majority of records now skips that. A start without a running voter still waits 6 s for silent replicas, which may hold a restore.

## The cost

| While a replica is demoted | Before | Now |
|---|---|---|
| One of the 2 voters, or two of the 4, lose their disks | The silent replica returns, and the numbers skip | `restore` on a survivor. It loses the open round's updates, and no version |
| One of the 2 voters is down, and the cut-off replica reconnects | Commits resume | They wait for that voter |
| A disk is rolled back to before the demotion | Waits for the silent replica | The same |

Five replicas keep a spare voter after a demotion, so they are the recommendation.

## The next step

A running replica without a leader said only "catching up" or "cannot reach a majority", and `status` asked that one first. It now describes the halt from the same
statuses as a stopped one. The restore is named on the longest log. If another replica's checkpoint is later, that one stays out and names the second restore.

## Found beside it, in a bank's standby

- A download has the bank's latest entry, also from an earlier round. The standby waited for a download without one, so it took over only when the round
  stalled: a bank of 16% missed 25 of 25 rounds. Its test had one bank. It now compares the entry with the previous one.
- A primary that learned of its standby renamed its current snapshot, whose signature then counted twice: a suspicion of 16.3 became 23.3.
- Directives were values in etcd. One bank stored 214 MiB in 25 s, within its rate limit, and a replica's restart took 17 s. They are now files, and etcd has their digests.

## A failure of the power-cut test
In one full run the checker found `extra_rows` of 3.2 to 3.6 at the synthetic bank that drops rows. The test restored to version 1,000,001, and the
synthetic streams take each version for a slot, except above the floor from the clock. So that bank suddenly had a history of which a third of
the slots lacked 30% of their rows, and its healthy slots probably exceeded the baseline that it learned from those. The test now uses that floor, with the
same assertions. That a drop in the history can make healthy slots look like extra rows is a weakness of the product, and has no test.
