# How the promises are checked

## Problem

The five promises allow no violation, and unit tests of the round state machine cannot show that
etcd, the disks and the supervisor keep them together. The check must run in CI without root, on 2
cores, next to other tests, and must not share the coordinator's mistakes.

## Failpoints

| Option | Verdict |
|---|---|
| `if os.environ[...]` switches in the coordinator | Not built: production would carry code that kills it |
| Random kills only | Kept for the overlap fault. It cannot hit "after 250 of 400", or the moment between replication and commit, on demand |
| A launcher that wraps functions by name, then calls the real entry point | Chosen. A rename fails at once with `AttributeError`, as happened when `can_start` moved |

## Partitions without root

HTTPS between replicas is easy: each replica gets a configuration whose peers are per-pair proxies.
etcd is not, because all members dial one advertised address, and Go ignores proxy variables for
loopback. The proxy therefore sits on the advertised port and must find out who connected.

| Lookup | Cost per connection | Result |
|---|---|---|
| `/proc/net/tcp`, in a thread | 30 ms with 7,000 sockets, far more under load | Failed. After a connection reset, five members reconnected faster than the lookups finished, and never elected a leader |
| One `sock_diag` query, then the members' descriptor tables | 0.1 ms for the query | Chosen |

The first looked like a product bug: a cluster stayed leaderless for 120 s. Slowing the lookup to
150 ms reproduced it, with 1,119 connections queued and none of 278 identified. The limits and the
seed of the test stayed as they were, and a second reader checked the change.

Another failure of the harness: with seven clusters starting at once, two drew the same free port.
Each cluster now has its own address in 127.0.0.0/8.

## Disks without root

`RLIMIT_FSIZE` of 0, set on the running replica and its etcd, stands for a full disk. It is
harsher than `ENOSPC`, because overwriting fails too. Random bit flips in etcd's database were a
weak fault: most of the file is free pages. A second fault changes a digit in each live enrollment
record, which leaves valid JSON with a wrong quorum denominator.

## The checker

The history holds raw bytes, and the checker parses them itself. Synthetic deltas repeat 61 random
values, so that 64 KiB updates compress and every one can be kept and summed again.

A general linearizability search was not needed. Versions form one chain, so sorting replies by
time and comparing each with the highest version seen before its request began decides it. The only
concurrent operations with a choice of order are enrollment changes; for them the checker computes
the set of totals that the seal may have seen.

The checker's detector was written from `docs/weighting.md`, and reads that page's table of tests,
so the documentation is under test too. The first version agreed to 1e-3. Two omissions of the page
explained the rest: when the state is rounded to float32, and that `repeat_volume` has the sampling
variance of a count. Locating the second took a look at the product's source. The tolerance on a
suspicion is now 1e-6, and flags must be equal.

## Wrong guesses

- Random disk faults were expected to find recovery bugs. 400 faults in random order found none.
  The one data loss came from reading the table of survived faults, asking whether two of its rows
  hold together, and writing that sequence down: a rolled-back and an empty disk among five.
- The stale-score test first relied on the detector flagging two banks with 40% repeated ids, so
  that repair would run. In a consortium of 10 it gave them a suspicion of 1.1 to 2.4, and the test
  failed on its own coverage assertion. The test now lowers the flag
  threshold, so that nearly every bank repairs whatever the detector's power.
- "Time to the next commit" understates a failover, since a commit in flight can land just after
  the loss. The benchmark takes the longest of the next three rounds.
- A restarted replica has no banks until they probe it, so losing it again would cost nothing. The
  benchmark waits until it has its share.
- The soak exposed how slowly an empty replica caught up: 50 to 70 s for 2,000 versions. With
  batched fetches, on another machine, it took 28 s. It is still linear in the number of versions.

## Restores

The checker first knew only an unbroken sequence of versions, so backup and restore were tested
without load and without it. It now takes each restore as an event with the restored version, the
new number, and a version that must survive. The floor that the faults pass is often the lowest valid
one, because a higher floor makes every pending update stale and so hides the hard cases.

The first two runs both failed in the restore from a survivor. A version commits once a majority has
its files, and etcd's record of it can reach another replica before the files do. `restore` then told
the operator to copy a file from replicas that no longer existed. It now takes the newest version that
is complete on the disk.

| Source of the older candidates | Verdict |
|---|---|
| Follow the parent digests from the head | Stops at the first missing header, which is the common case |
| Scan the blobs for headers | A standby's uncommitted header looks the same as the committed one, and would give one version two contents |
| Past values of the head key in etcd | Chosen. They are committed, and cover 4,000 revisions: about 5 minutes of an idle cluster |

## Replica memory

A run of 10,000 rounds was made to see whether [etcd's file](etcd-compaction.md) levels off. It showed something else: the
three replicas' memory had quarter medians of 246, 429, 565 and 836 MiB. Runs of 5,000 rounds ended at
252, 260 and 257 MiB, one of them with the same seed and one at the same commit and time. So the growth
probably starts with one outcome of a pause or partition. The soak deletes its logs unless a promise is
broken, and sums over the replicas, so that run could not show which replica grew.

`--seed 1` reproduced it twice: after 3,800 rounds the replicas had 88, 86 and 143 MiB, and 88, 107 and
142 MiB. The first guess, the cycle collector's raised threshold, was wrong: a full collection freed
nothing. One thread's malloc arena held 60 MB, and its content was etcd's write-ahead log. A replica
without a leader reads its last segment in whichever worker thread is free, and glibc keeps the freed
buffer in that thread's arena. Since `8112cbb` the buffer is an anonymous mapping. With the same seed,
after 4,000 rounds: 88, 85 and 81 MiB, and 89, 85 and 82 MiB. A soak of that commit had no violation in
2,991 rounds and 224 faults; the full soak and the separate machines ran just before it, on the source
of `ae7a51f`.

Two runs of 10,000 rounds after that fix passed, but still rose at the end. `mallinfo2`, sampled every
30 s in each replica, showed steps of 2 MiB in the arenas' size and not in the bytes in use.
`tracemalloc` found no growing Python allocation, and one block of that size: the table of interned
strings, which `pathlib` churns with each new file name. The likely mechanism is that the table is
rebuilt in whichever thread fills it, and that this thread's arena keeps the old one. With one arena for
all threads the steps are gone.

| Arenas | Three replicas' memory by quarter, MiB | Last over second |
|---|---|---|
| One per thread | 246, 256, 262, 290 | 1.14 |
| One per thread, with the sampling | 246, 256, 262, 276 | 1.08 |
| One, with the sampling | 237, 243, 252, 255 | 1.05 |

A suspected leak of closed connections in the `tracemalloc` difference was a wrong guess: they were live
connections that had replaced ones from before the tracing began.

One arena could have made the threads contend. `benchmarks.coordinator` ran alternately without and with
it, twice, on a machine with a load average of 42, so only a large cost would have shown.

| Workload | Median round, s: per thread | One arena | Peak MiB: per thread | One arena |
|---|---|---|---|---|
| 1,000 x 64 KB | 0.63, 0.51 | 0.47, 0.52 | 332, 327 | 306, 298 |
| 400 x 1 MB | 1.36, 1.30 | 1.38, 1.33 | 358, 377 | 327, 334 |

The remaining rise, about 1 MiB per replica in 1,000 rounds, was garbage after all: the tracebacks of
requests that a fault had failed, 200 to 2,200 objects a minute, which waited for the collector's raised
threshold of 100,000. With a collection each minute, a replica's allocated blocks stayed at 243,000. The
soak's small model hid how much such cycles can hold. With a 1 MiB model, 20 banks and continuous pauses,
partitions and resets, a collection after 30 s freed 7 to 37 MiB in 2,200 to 3,600 objects, and took 4 to
27 ms. By extrapolation the threshold allowed about 1 GiB. A replica now also collects every 60 s.

## The check after the speed work on the bank's side

This soak and run on separate machines are from `7414144`, after ingest, inference and repair
were reworked. Each ran once. Of the code that replicas share with banks, `write_atomically` had changed:
it now fsyncs through a second descriptor, which only a real power loss exercises. Both runs send
synthetic updates, so the reworked code itself is covered by the test suite: the directed tests with real
banks, and the kills of the graph store, now also during an ingest beside a compaction.

| Run | Result |
|---|---|
| `make lint` and `make test` | 1,159 tests passed |
| The soak, seed 0, 12 minutes | No violation in 19,065 rounds, 550 faults and 710,771 replies. The largest growth from the second quarter to the last was 3% in a replica's processes (etcd's memory), and 8% in the load's file descriptors (77, 79, 78, 85) |
| Separate machines, `load --duration 330`: 7 power losses (2 of all replicas), 8 partitions (1 one-way), a pause, a destroyed and replaced replica | No violation in 241 rounds and 219,874 replies. Median round 1.18 s; the longest took 20.1, 9.6 and 3.0 s. The empty replacement was ready 15 s after it began to rejoin |
| The first `make demo` in a fresh clone, on 8 cores, with etcd installed and packages from a local mirror | 98 s: 41 s to install, 37 s to compile the kernels, 20 s for the demo |
| The second `make demo` | 23 s. Both caught 3 of 3 corrupted banks, flagged 0 of 87 healthy snapshots, and passed `verify` |

The round of 20.1 s is a documented halt. All replicas lost power, and were started 3 s later. After 4 s
more, before it had answered the others, one lost power again for 5 s. The logs show a survivor waiting for
that answer, as the second restart rule requires, and ready 18 s after the first loss.

## Earlier figures

At `7bc0eaf` the soak had no violation in 15,597 rounds and 550 faults. At `bfe63c6`, separate machines
had none in 233 rounds with 7 power losses, 5 partitions, a pause, a full disk, a 2-hour clock step and
a destroyed replica.

Before the larger signature and the last changes to the client's timeouts, on another virtual
machine of 8 cores, the straggler benchmark gave a p99 of 1.55 s with stragglers and 1.62 s without.
Its rounds now take about 0.45 s longer at the median. Whether the machine or the code causes that was
not determined. Failover p99 was 2.34 s over 50 losses, and a first run on separate machines had no
violation in 331 rounds.

At `ae7a51f`, before the weighing process and the replica's own HTTP server, the soak had no violation in
15,662 rounds. Failover p99 was 2.36 s (maximum 2.87 s), and the straggler p99 was 2.35 s against 2.28 s.
The failover and straggler figures in the manual are from `c8dc5e3`, as is its run of 10,000 rounds. Its
etcd 3.5.30 soak is from `27e1330`. A soak at `72b4686` had no violation in 16,519 rounds.

At `c579c61` the soak failed, after 14,985 rounds and 466 faults: a restore from a survivor stopped with
a checksum error. The survivor's etcd had a damaged old revision of the head, presumably from an earlier
bit flip, and only a restore reads old revisions. No promise was broken, and the same disk restored once
the search for past heads ended at a damaged one. At that fix, `927f130`, the soak with the same seed had
no violation in 16,932 rounds and 550 faults, and separate machines had none in 244 rounds, of which the
longest took 9.4 s. Just before it, the same run on separate machines had no violation in 306 rounds.

## A restore did not fence intact replicas

The test suite passed on 7414144, and then failed once on the same source, in
`test_promises_hold_under_faults[restore-5]`. It was not run again, and the test is unchanged.

A backup had been restored on replica 1, and all five replicas started together with intact disks.
Replicas 2, 4 and 5 asked for statuses before replica 1 listened. Four answers satisfy the start rule,
so they resumed the old cluster and committed versions 59 to 170. Replica 3 saw the higher epoch and
joined replica 1, which never had a majority. After 30 s, `monitor_state` saw that epoch, and the three
exited. A restart would have made them discard versions that banks had fetched. The test stopped at
the exits, so that step is inferred from the code.

To the old members, a restored replica that is silent looks like any lost replica, which they must
survive. Checking the epochs again just before a member serves would have prevented this run, but only
shortens the window. A complete fix belongs on the restored side: it must not replace a cluster that has
committed since the restore, for example by comparing its version floor with the old members' heads
before any of them discards its data. [restore-fencing.md](restore-fencing.md) has the fix.

## The check after the restore fencing

This soak is from `ad2e821`, and the runs on separate machines are from `74a0d97`. The source of
the two differs only in the bank's graph store and repair. Each ran once.

| Run | Result |
|---|---|
| The soak, seed 0, 17 minutes, at a load average of about 60 on 32 cores | No violation in 18,495 rounds, 550 faults and 766,451 replies. The largest growth from the second quarter to the last was 5.2% in the replicas' file descriptors, and 5.9% in the load's (80, 85, 83, 90) |
| 5 separate replicas, `load --duration 450`: 9 power losses (3 of one replica, 1 of two, 1 of three, 4 of all), 6 partitions (2 one-way), a pause, a destroyed and replaced replica | No violation in 267 rounds and 304,685 replies. Median round 1.35 s; the longest took 23.9, 18.1, 12.7, 11.5, 10.8 and 8.1 s, each in a loss of the majority. The empty replacement was ready 9 s after it began to rejoin, and `verify` passed on it |
| The same machines, a new consortium, `load --duration 360`: 3 restores of a backup beside intact disks, and 9 power losses of all replicas | No violation in 201 rounds and 305,505 replies. `verify` passed on all 5 replicas with one head digest, and `audit` listed only the first restore |

The restores were made with the operator's commands, and each was followed at once by a power loss of all
replicas. `tests.faults.remote` does not record restores, so the `Restore` event of the first was added to
the history with `HistoryWriter`. The others have no event, so the checker required every version.

| After the restore | Outcome |
|---|---|
| The restored replica starts first. All lose power while the first learner catches up, and again just after the last has joined | It took effect: version 12 became 1001 |
| The other four resume and commit 7 versions. The restored replica starts, and all lose power as it begins to rejoin | Cancelled, and nothing lost |
| The other four resume and commit 4 versions, and all lose power. The restored replica starts first, three others 3 s later, and the last 20 s later | Pending until the last one answered, which is the documented halt with 2 of 5 gone or empty. Then cancelled, and nothing lost |

With 4 of 5 replicas started after a total outage, the first commit came 14.8, 15.0, 15.9 and 20.1 s after
the start. The processes needed 2 to 3 s to load before their wait of 10 s began. In the slowest case two
of the four had been cut off before the outage, and packets to the fifth were dropped. With all 5 started,
the first commit came after 7.2 and 9.9 s.

A replica that woke from a pause of 10 s logged `no replica has an intact copy` 11 times as an error, for
segments of a round that had committed as the pause began. Another logged it once as a warning after a
partition, also for a committed round. Nothing was lost, but the message reads like a loss of data.

Not run on separate machines: 3 replicas, a restore on empty disks or from a survivor, rolled-back and
full disks, and clock steps.

The manual's previous resource figures, by quarter, were from the soak at `7414144`:

| Resource | Memory or size, MiB | File descriptors |
|---|---|---|
| Replicas | 221, 222, 224, 226 | 216, 223, 223, 225 |
| Weighing processes | 127, 128, 129, 130 | 33, 33, 33, 33 |
| etcd | 242, 251, 255, 259 | 106, 107, 106, 105 |
| etcd database | 8.2, 8.2, 8.3, 8.3 | |

Its peak was 698 rounds a minute (624 in the first quarter), against 431 now, and it took 12 minutes. The
two ran on different occasions on a shared machine, so whether the code contributes was not determined.

## The check after streams, reconciliation and pacing

The load sent no evidence, control totals or float16, so no fault had reached that code. The checker took
the policy, the absent banks, the revocations and the bytes after an update's JSON on trust, and accepted
published evidence that no bank had sent. It now checks these, the cursors and `min_contributors`. Each
run below was made once, and none violated a promise.

| Commit | Run | Rounds | Faults |
|---|---|---|---|
| `d0054f7` | Soak, seed 11, with the earlier load and checker | 4,313 | 240 |
| `4def0c0` | Soak, seed 12, with the new ones | 2,969 | 200 |
| `ae076ae` | Leak check, seed 13 | 3,003 | 30 |
| About `4c764ce` | A rehearsal on separate machines: synthetic banks; complete clients | 59; 219 | 6; 3 |
| `bf7b3c9` | Soak, seed 14 | 4,834 | 260 |
| `bf7b3c9` | Separate machines: synthetic banks; complete clients | 257; 378 | 17; 15 |

The new load found a wrong answer outside the five promises. When 40 of 400 banks dropped 30% of their rows
at once, while others were flagged for other faults, reconciliation flagged the healthy banks and none of
the 40. Each healthy bank had a small excess, and was left out as a reference. A replay of the same totals
at `bf7b3c9` blames exactly the 40.

Open:

- The leak check exceeded its limit for the banks' descriptors (61.5, 58, 60, 72). That could be idle
  connections after a fault, but the cause was not determined. The replicas had 287, 311, 360 and 352 MiB.
- With a site cut off and 20 IOPS on one of the 3 remaining replicas, a round took 33.9 s, and 18.3 s in the
  rehearsal.
- In the rehearsal, `missing_daily_rows` flagged a healthy bank with date-only stamps in 218 of 219 rounds,
  and two faults of 30% at banks with under 10 rows per part were not caught in about 60 parts. The final
  run, on a longer dataset of the same seed, caught 3 of 3 and flagged none of 21.
- Restores, `set-policy` and upgrades ran on one machine only.

## The check after live changes, packs and live scores

The target was no violation in 5,000 rounds and 500 faults, and no gap above 10 s with a healthy majority.
The gap was met. The first part was missed: one consortium lost data. Every run is listed.

| Commit | Run | Rounds | Result |
|---|---|---|---|
| About `7b18e12` | One consortium on one machine, with every live change | 567 | No violation |
| `66f3291`; `cee42fe` | Soaks with packs of 8 versions: seed 31 with 90 faults; seed 32 with 120 | 1,183; 1,564 | No violation |
| `eb955b5` | A rehearsal on separate machines, 12 consortia | 3,054 in the 8 that were checked | No violation. Two were stopped early, and the check of two hit a time limit |
| `ece8d53` | 10 consortia of 7 banks, 21 minutes | 7,912 in nine, and about 945 in the tenth | The tenth lost the models of versions 512 to 639 |
| `ece8d53` | 400 banks of 5,000 to 50,000 accounts, on 136 cores (after a rehearsal with 10 banks and 40 rounds) | 170 | No violation in 67,211 updates |

The 546 faults of the 10 consortia were 149 kills and 96 pauses of a replica, 67 kills of etcd, 48 of the
weighting process, 49 kills and 53 pauses of a bank, 46 kills with a flipped bit in a pack, 20 wiped disks, and
18 faults of machines, which hit all consortia at once. Those were 8 power losses (5 of every replica, 1 of every
bank), 6 partitions, a pause, a slow disk, a lossy link and a bandwidth limit. All 90 live changes were running
when their fault began. Their commands were then killed and repeated. No process exited by itself. At all 70
banks, the live scores finally equalled `predict`'s within 1.8e-7, and no sampled read found a score missing or
older than before. A restart took longer than it would alone, because 10 replicas started on each machine.

**The loss.** A random schedule flipped a bit in the same frame of the same pack on two replicas, 21 s apart.
Each restarted and reported ready, which ends a disk fault according to the guarantees. The third disk was
wiped 9 s later. Before packs, a start verified the latest 256 MiB, which would have covered this history.
With packs it skipped every version whose pack had a readable index, and the scrub began at version 0 after
each restart. One bit also costs a whole frame, where it used to cost one blob. The directed test had missed
this, because it damaged only one replica. `test_damaged_packs_are_replaced_before_ready` reproduces the cause.
The fix is in [packs.md](packs.md); this run was not repeated after it.

Three more bugs came from reading the code, and none of the random runs could have found the first two:

| Bug | Effect | Fix |
|---|---|---|
| `set-policy` and `rollback` looked for an earlier attempt only before their retry loop | A paused replica whose connection stayed open published the command again, undid a later one, and overwrote the audit record | `2e4536e` |
| A phase of a change of the replicas checked its configuration only at its start | After a pause, it removed the etcd member of a later addition, which had to rejoin | `f2fbb4b` |
| A flipped compression method in a pack raised `zlib.error` | 1 of 5,016 flips escaped the handling of damage | `6b29c79` |

With 400 banks, a pack of 128 versions took 36.9 MB, or 30.3 GB a year. An empty replica was ready after 22 s.
Rounds took 2.6 s at the median and 5.2 s at the 99th percentile. None of 380 healthy banks was flagged, and 17
of 20 faulty ones were, a median of 7 parts after their first faulty part. In the rehearsal with 10 such small
banks and 40 parts, none of 3 was.

| Kind | Caught, with the rate and the delay in parts | Missed |
|---|---|---|
| Duplicates | 10%: 42; 20%: 4, 60; 30%: 3; 50%: 22 | |
| Phantoms | 10%: 0, 13; 50%: 2, 10, 24 | |
| Drops | 20%: 4, 24; 30%: 7; 50%: 6 | 10% at random; 10% in time windows; hubs truncated by 20% from the start |
| Mixed | 30%: 0, 0, 37 | |

`verify` needed over 2 minutes for 380 versions from 80 ms away, so the final run used the nearest replica.

## Bugs caught

| Bug | Effect | Found by |
|---|---|---|
| A restarting replica took an empty peer as a witness that it had missed nothing | With 5 replicas, one rolled-back and one empty disk erased a committed version | Review; now the fault `start_outdated_majority rollback+wipe` |
| Preloading the next round cleared the metadata of the round being aggregated | A standby replica exited during a takeover | `pause_at commit_version before` |
| Each request to a silent peer opened a connection that was then kept | File descriptors grew with each pause or partition | The soak |
| Worker threads' malloc arenas kept each etcd log segment that they had read | Memory grew by up to 64 MB per leaderless period | The soak, with `--rounds 10000` |
| etcd compacted on a timer, and its file never shrinks | The file grew with the peak round rate | The soak |
| `restore` needed every file of the version in the survivor's etcd | Under load it failed, as only the lost majority had those files | The fault `restore_survivor` |
| Tracebacks of failed requests kept their payloads until the next cycle collection | With a 1 MiB model, memory grew by up to 37 MiB in 30 s of faults | A slow rise in the soak |
| `restore` read every past value of the head | A flipped bit in one of them, which a running replica never reads, made it fail | The soak |
| Intact replicas that started before the restored one resumed the old cluster, and then gave way to the restore | With 5 replicas, 112 committed versions were to be discarded | `restore_backup intact`; now also `start_restored_replica_last` and `test_cancelled_restore.py` |
| An empty replica fetched old versions one at a time | It needed 50 to 70 s for 2,000 versions | The soak |
| [weighting.md](../docs/weighting.md) omitted one statistic from a rule | A recomputed suspicion differed by up to 0.001 | `test_documented_weights.py` |

## Resources in the soak at 6a1ceb8

Resources, summed over 3 replicas that take a pause or a partition every 100 rounds and never
restart, as the median of each quarter of the rounds. The soak fails if the last quarter exceeds the
second by 15%.

| Resource | 5,000 rounds (the default) | `--shards 0 --faults 0 --rounds 10000` |
|---|---|---|
| Replica memory, MiB | 219, 222, 224, 225 | 219, 223, 226, 233 |
| Replica file descriptors | 206, 220, 234, 232 | 230, 241, 235, 245 |
| Weighing process memory, MiB | 128, 129, 129, 130 | 128, 128, 129, 129 |
| Weighing process file descriptors | 33, 33, 33, 33 | 33, 33, 33, 33 |
| etcd memory, MiB | 243, 251, 252, 253 | 240, 263, 269, 273 |
| etcd file descriptors | 107, 107, 108, 106 | 106, 105, 105, 106 |
| etcd database, MiB | 7.3, 7.3, 7.4, 7.4 | 8.8, 9.0, 9.0, 9.0 |
| Peak rounds a minute | 429, 431, 431, 431 | 844, 875, 875, 939 |

None of these resources grew by more than 6% from the second quarter to the last. Memory still rises
by about 3 MiB per replica and per etcd over those 5,000 rounds of the longer run; runs beyond 10,000
rounds have not been made. etcd keeps 4,000 to 4,500 revisions at any round rate.

## Served scores of a flagged bank

The checker had exempted a bank from equal scores after its first flag. Each recorded request now has the time of the bank's correction file, and each change of
that file excuses one change of the scores. An unused change expires two states later, when the server must have loaded it.
