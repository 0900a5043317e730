# Checking release 0.4 as its user

A model that wrote none of 0.4 ran the earlier reproduction scripts, compared the known issues with 0.3's, and used the release on
real processes. All of it ran on one shared 32-core machine, at load averages of 20 to 190, with etcd 3.4.23.

## The scenario

`python -m tests.upgrade.scenario DIRECTORY` starts 3 replicas and 8 banks of 40,000 to 100,000 accounts on 0.3, follows
docs/upgrades.md, and then uses each new part through incidents and kills. `--offline-from 0.1.0` or `0.2.0` stops a consortium of
that release, opens its data, and restores its backup. The features' own tests each start from a clean state; the scenario's point
is that one state passes through all of them.

| Found | Cause | Outcome |
|---|---|---|
| After `set-policy` added a feature, one bank's ingest failed for good | A fraud label arrived in the same ingest. Its example is captured from the previous snapshot, which lacked the feature | Fixed: a snapshot is captured with the features that it has |
| A suspended bank got a model only every 16 rounds | The client resent its refused update without observing the versions. The existing test waited for `staleness_limit` versions, so it passed | Fixed, with a test of each version |
| A drop whose parts were all replaced stayed `rows_missing`, at a trust of 0.989 | Matching ended the incident at its closing time, 10 slots late, with a rate of 35% for 25%. The correction then seemed a third of the fault. And the rows that it added to the last 25 minutes counted as having arrived in time | Fixed in matching and in the check of corrections, in two steps |
| Repair hid 12 true repeated payments as copies after a corrected phantom incident | They look like copies | Repair now tolerates a few; the scenario does not check it |

Wrong guesses about the scenario itself:

- The first run delivered a part every 3 s on the real clock. Matching advances in 5-minute slots of arrival time, so it gave no
  evidence, and the banks' own tables caught both faults. The clients now read that clock from a file, as under `simulate`. That
  is the only replaced code.
- Its drop was at a bank with dates only, which is reconciled by whole days, so `disagreements` was rightly empty. The message now says so.
- "Trust returns" first meant above 0.95. An uncorrected incident of two hours in a window of 28 days leaves 0.99, so that check
  could not fail. It now requires 1.

| Run | Commit | Result |
|---|---|---|
| 1 | f4a7bf97 | Stopped at the model change. It also showed the suspended bank |
| 2 | e601b0ef | 62 of 63 checks: the corrected drop stayed `rows_missing` |
| 3 | c08966e2 | 61 of 63: the same, after a fix of the incident's end and of the rate's tolerance, and with the stricter check of trust |
| 4 | 9405a49b | 63 of 63. A few small fixes of the source followed it |
| From 0.2 | bef76235 | 11 of 11 |
| From 0.1 | bef76235 | Failed in its set-up, on an empty labels directory, and was not repeated after that fix. 0.1's data was opened only by a port below, and by `tests/upgrade/` |

All runs had seed 5, so the fixes were checked on the data that showed them. The scenario has no Kafka or Iceberg source, no control
totals and no faulty update, and of its 508 enrolled banks only 8 run.

`serve` was also tried by hand at 41,000 accounts, before it got its HTTP worker processes: TLS, each documented status, overload, log
rotation, `erase`, a deleted graph store and its own SIGKILL. A payment's scores equalled those after that row was appended.

## Installation

At 9405a49b, a wheel and a `git+file://` URL with the three extras each installed into a new environment, without GPU libraries, and passed
`pip check`. The wheel has exactly the tracked files of `src/`. A clone of depth 1 collects 6,752 tests, and skips those that run 0.3, naming the command that
fetches it.
The demo ran outside the checkout from a wheel of 6809d43, and ended with the README's table. `make test-unit` was not run or timed.

## The reproduction scripts

Of the 201 scripts of bugs of 0.2 and 0.3, 170 passed on f4a7bf97, with 0.3 in place of 0.1 as the earlier release. The table has the other 31.
A port changes only what its row says, and every port passed, on that commit or a later one. None was repeated on the final source.

| Script | Why it does not pass as it is | Port, or successor |
|---|---|---|
| 14 of the 15 in `rounds/` | The harness sends the `User-Agent` of 0.2, which is refused. Six failed so, and the rest ran only as ports | With that of 0.4, 10 pass. The next three rows have the other 4 |
| `rounds/restarting_replica_blocks_every_commit` | It sends control totals | Without them |
| `rounds/stalled_round_fills_healthy_disk` | `revoke` beside two full disks is no longer acknowledged, because no majority has saved it | It ignores that exit status |
| `rounds/totals_not_copied_to_replaced_replica`, `rounds/verify_fails_while_one_replica_is_down` | Replicas store no totals | None is needed; the next row covers `verify` |
| `recovery/verify_fails_with_replica_down` | It requires that `verify` recomputes reconciliation | Without that precondition |
| `detection/compaction_closes_stale_incident`, `future_row_freezes_consortium_clock`, `time_shift_in_mixed_ingest_unflagged` | They take the time from the data, and 0.4 observes arrivals | With the scenario's clock and `export_interval = 300` |
| `history/k1_rollback_into_restore` | It restarts one of 3 restored replicas of 5 before a demotion. **0.3 was built to survive that, and 0.4 halts,** as for any bare majority. 90 s after the restore, the restart succeeded | It copies the paused replica's disk, and lets the fourth join first |
| `history/k21_interrupted_restore` | It waits for 2 voters, and a restored cluster now starts only once a majority has joined | It kills the replicas after 20 s of that wait |
| `recovery/downgrade_restore_is_refused` | It omits a documented step | With the data directories moved away, and 0.3 |
| `recovery/upgrade_revokes_readmitted_bank` | Only 0.1 readmits a revoked key | With 0.1, and a stop of all replicas |
| `recovery/upgrade_commits_round_that_verify_rejects` | Only 0.1 seals with two of three banks | With three of four, sealed by 0.3 |
| `recovery/` and `review/backup_overwritten_by_empty_cluster` | Empty replicas refuse to start a second history | [Replaced in 0.3](bugs/bug-backup-overwritten.md) |
| `durability/floor_rule_reuses_version_on_second_restore` | It passes a floor from a withdrawn formula | [Replaced in 0.3](bugs/bug-floor-formula.md) |
| `durability/concurrent_rejoins_then_rollback_loses_versions` | It needs the bug to go on | [Replaced in 0.3](bugs/bug-concurrent-member-removals.md) |
| `halts/empty_replacement_loses_versions`, `halts/one_empty_replacement_does_not_end_halt` | One reads a skipped number, and the other asks for a start that can lose a version | [Successors](lost-versions.md#independent-check) |
| `history/k24_accepted_halts` | **Open.** Two of its three halts remain: a restart before the demotion, and a longest log that cannot run etcd. Both recovered without loss | Known issues, `coordinator/etcd/test_known_limits.py` |
| `history/k25_key_replacement_beside_cut` | **Open.** Gaps of 8.1 to 10.2 s, for a limit of 10 | Known issues, `coordinator/etcd/test_lost_announcement.py` |

## The known issues of 0.3

Each of the 61 rows of 0.3's README, and each bug that was found after it, was looked up in docs/known-issues.md, in the limits of
its subject's page, and among the tests. That compared texts and test names, and ran only the scripts above.

| Rows | Now |
|---|---|
| 1, 7, 20 | Limits in guarantees.md, with their expected failures |
| 8-11, 16-19, 21, 22, 24, 27, 28, 43, 45, 47, 56-61 | Known issues, some of them narrower |
| 25, 26, 29, 31, 32, 36, 37, 39, 42 | Partly fixed. The rest are limits in detection.md and feeds.md, with their expected failures |
| 2, 12-15 | They needed 0.1 or 0.2 to run beside this release, which is refused |
| 3-6 | Their mechanisms are gone: the online restore, the replay of the raft log, and comparisons of revision numbers |
| 30, 33-35, 38, 40, 41, 44 | Fixed by observed time and by scoring again, or a limit in feeds.md or detection.md |
| 46, 48-55 | Settings, reported conflicts, or limits in row-order.md and labels.md |
| 23 | The checker covers the mailbox; fault-testing.md says what it takes as published |

One bug had been dropped without a fix: `simulate` was silent for 6 minutes after the last round of 150 banks with 576 parts each. It
read every table twice, for the dataset's digest and to check that digest. It now hashes once, beside the rounds. The digest's
definition stays, so earlier runs still evaluate. A dataset with an unreadable part now stops a simulation early, not after its last round.
