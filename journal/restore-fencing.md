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
| Record at each start whether a replica was silent | Built first, and wrong: see below |
| Compare raft terms with the log that the restore replaced | Chosen |

## The first design: a flag

A member that started while a replica was silent set a durable flag, and cleared it once all had
answered without a restore. A commit after a restore left a majority with the flag, and a restore
needed a majority without it. It passed the three scenarios, the whole suite, and 77 more runs with new
seeds. An independent review then reproduced these with real processes:

| Sequence, with 5 replicas | Result |
|---|---|
| A restore is cancelled and the flags clear. Later the restored disk is rolled back to a snapshot | The restore took effect: version 64 became 46 |
| Three replicas commit after a restore, and one of them loses its disk | The empty one counted as unflagged: version 54 became 46 |
| The replicas are in a crash loop, and the operator stops them one by one | All were flagged, and 0 of 3 restores took effect |
| One replica is gone for good, so the flags never clear | A halt, and then a cancelled restore |
| Two flagged replicas predate an earlier restore, and a second one is needed | A halt with all five answering |
| A rolling upgrade | The old replicas exited on the new status fields |

The flag was evidence that had to be cleared, and it was cleared both too early and too late.

## Choice

Raft already keeps evidence that is never cleared. All replicas are stopped during a restore, so a
cluster that resumes must elect a leader, and its term exceeds that of every earlier log entry. The
restore records the last term of the log that it replaces. A commit after it leaves a later term on a
majority, which intersects any majority that answers with logs. Empty replicas are no evidence, so they
count only when they and the restored ones are a majority themselves. That is the loss for which
`restore` exists. This design needs no write at a start and no polling, and has less code.

Its cost is that a leader elected between the first and the last stop looks like a later one. A restore
on the replica that was stopped first can then be cancelled. That loses nothing, the log names the
remedy, and it concerns only restores beside an intact majority.

If only the founder were tentative, the observed race would remain: one replica joins on statuses that
are a moment old, and its epoch then looks confirmed to the three that resumed. A joining member
therefore stays tentative until it is verified, which needs a majority of voters.

A cancelled restore needs no new mechanism. Its members count as empty, and rejoin after the old
cluster has committed a write without them.

With these rules alone, starting five replicas at once would restore or cancel depending on who
listens first. A new process therefore waits 10 s for a silent replica, unless another one already
votes. That costs 10 s, once, when 4 of 5 replicas return from a total outage. No committed write
depends on it.

## The second review

Another independent review ran 236 restores in 62 clusters without a failure, and searched an
explicit-state model that calls `select_epoch` and `can_start`. It reproduced these with real processes:

| Finding | Change |
|---|---|
| With 5 replicas, the restored one, a lagging one and a rolled-back one were a majority of logs without a later term: version 67 became 49 | All replicas but one must answer, as in `can_start`. The model's 36 losing transitions fell to 0 of 451,908 states |
| The restored disk was lost while another replica was joining, and the joining one kept the epoch alive for good | An epoch of which nobody has a log is ignored. If the second replica already votes, the cluster still halts, and the manual has the recovery |
| Two restores on one replica had the same etcd cluster id, so a resumed leader replicated into the unrelated log, and etcd panicked | The epoch is the cluster token |
| A restore was left on a silent replica, the others committed, and two of their disks were lost: version 53 became 45 | None. Three of five disks are then lost, and the manual lists it. Letting survivors veto would block the restore from a backup on a new machine, and survivors that run without a quorum would veto for good |

After simultaneous stops in a crash loop, 10 of 40 logs had a term below the highest. The guide
therefore gives the certain procedure for that case, and no advice on which replica to choose.

On 2 cores with two clusters, the longest wait for a silent replica was 4.6 s of the 10 s.

## Survivors do veto

The last finding above was left open, and it was one case of a wider one: once a majority was lost,
any restore replaced any survivor. A backup on a new machine, or a restore on the more lagging of two
survivors, dropped versions that a reachable replica held.

A restore now records a discard limit, the part of the old log that it accounts for. One comparison,
`has_later_data`, serves twice: any answering replica with later data blocks the restore, and a replica
with later data never discards it, however late it returns.

| Option for "later" | Outcome |
|---|---|
| A longer raft log | Heartbeats make two stopped replicas' logs differ nearly always, so about half of all restores would be blocked for nothing |
| A higher head, read through a temporary etcd | A follower's commit index lags, and each status would start a process. Not built |
| The last WAL entry that contains the head or an audit key | Chosen. It is a text search in the segment that is read anyway, and errs only toward "later" |

`--discard-later-data` extends the limit to the end of the current term, which was the previous default.
The objection that survivors would block a backup on a new machine stands, and is now the intent: the
operator moves their `etcd/` away. Requiring every answer even after a lost majority would be simpler still, but two of
three machines would have to be replaced before any round commits.

Five rules went away or changed, each after a counterexample of the exhaustive search:

| Sequence | Change |
|---|---|
| Of 5 replicas, one is rolled back and runs, one is restored, and one joins the restore. The running member's veto sent the rest back to the old cluster, which had lost all three copies of a version | A running member no longer vetoes. If it commits, it has later data |
| The founder is rolled back to before the joins, and elects itself. The others followed it, or waited for the operator | Nobody follows a tentative member once one is confirmed, and the founder rejoins empty |
| Of 3 replicas, the restored one had been rolled back, one lags and one is silent. The restore took effect without a version that only the silent one had | "All but one answer with data" became "all answer" |
| A restore is cancelled, but a learner of it remains. The old cluster loses its leader, and waits for that restore for good | A restore without its founder's log gives way |
| A rolled-back founder and a healthy member stopped each other without end | A founder stops nobody |

One halt was left, and the search now exempts it. On 5 replicas, a partition lets the old cluster resume
while a second voter joins the restore. That voter returns to the old cluster, which then loses its leader
before it commits a version or the founder follows. The restore takes effect again without a quorum. Nothing
is lost, and the recovery is that of an interrupted restore.

Reading the survivor had two more holes. `--force-new-cluster` drops the entries after the member's own
commit index, which can include the latest committed version, so the copy first gets a hard state that
commits the whole log. And etcd 3.5.30 panics if the database is ahead of the log (`state.commit 5545 is
out of range [5017, 5541]`), while 3.4.23 does not. Both serve the database alone under a new log, so that
is the fallback for any damaged log.

## Revocations

The audit log already names each revoked key, also in released data, so enrollment checks it and no
format changed. A field in `Enrollment` would have broken a rolling upgrade. The audit log dies with
etcd's data, so each replica also keeps an empty file per key: a flipped bit cannot damage that. `restore`
applies its own replica's files, and every replica repeats missing revocations before it is ready.
