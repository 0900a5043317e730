# The independent check of release 0.4

The reviewer wrote none of the product's code.

## Question for separate machines

A killed process keeps its page cache, so one machine cannot show a missing fsync. The last run with real power losses was on 0.2.
Since then came checkpoints, demotion records, HTTP workers, the mailbox, scoring epochs and store deltas. Does everything that was
acknowledged survive when all replicas, or all banks, lose their unsynced writes at once, also while a machine is lost or being replaced?

The smallest answer needs three machines for the replicas and one for the banks. Five replicas fit on three as 2, 2 and 1, so that a
lost machine is the largest minority. A consortium whose replicas skip every `os.fsync` is the control: it must fail.

## The run on separate machines

The source was f4a7bf97 with the harness of 88d6a501. The faults took 17 minutes, and hit three consortia at once.

| Faults | Count |
|---|---|
| Power loss of all replicas: twice within 8 s, during a partition, beside a demoted replica, 3 s after its return, during an empty replica's catch-up, beside an empty disk | 9 |
| Power loss of one replica machine; of the banks; of everything | 2; 2; 2 |
| Partitions of 15 to 125 s, one of them in one direction | 4 |
| A replica machine replaced by an empty one, until no original disk was left | 3 |

| Consortium | Versions | Requests | Counted updates | Skips to the floor | Violations of the five promises |
|---|---|---|---|---|---|
| 3 replicas, 30 synthetic banks | 699 | 132,897 | 20,104 | 2 | 0 |
| 5 replicas with workers and packs of 8, 12 banks with standbys | 759 | 97,393 | 8,553 | 1 | 0 |
| 3 replicas, 5 complete clients, 21,762 requests to `serve` | 817 | 36,659 | 4,066 | 1 | 0 |
| The control without `os.fsync` | | | | | Halted at the first power loss of all replicas, with three damaged disks |

No process exited by itself. The skips followed the power loss beside an empty disk, as documented. The disks of remote replicas were
not read, so only the replacements show that a majority held each file.

**The check of `serve` failed,** in 1,125 scores of 10 of 4,975 combinations of bank, model version and graph version. All were at the one flagged
bank, each within a second of a refitted correction, which `scores.md` documents. So the rule was too strict, and now exempts a bank from its first flag.
But the corrections were wrong, which is the first bug below.

## Bugs found

| Bug | Found by | State |
|---|---|---|
| With dates only, repair compared the incomplete day with whole days. A bank with only duplicates got a correction for 90% dropped rows, which moved scores by factors of up to 2.6 | The scores of `serve` on separate machines | Fixed in cb9280e3 |
| A standby with old counts published an earlier day after a later one, and both counted again | Soaks with standbys, seeds 1 and 2: 14 violations each | Fixed in 15fc616e |
| In a cluster that was once restored, one replica with a damaged checkpoint and etcd state never rejoined | `flip_bits **/*` after a restore, in both soaks | Fixed. Open if its database is damaged too |
| A `remove-replica` that was repeated within a second of the member's removal never ended: the leaving replica waited for etcd without a timeout | `resize_replicas`, seed 1 | Fixed in 7d74dce2 |

The fixed groups of `pytest` had found none of them: each needs a fault after a restore, a standby across midnight, or a window of a second.

Wrong guesses: the removal first looked like a save that is always stuck. Seven repetitions 2 s after the removal all passed, because a periodic save had
failed by then. Three violations of the policy rule were the harness's: `get_policy` returns only the banks' settings. Two more runs are void, because
their source tree was updated while they ran.

## A second checker

A checker of 64 rules, written for 0.3 and not part of this repository, records unchanged processes through relays. It recomputes each model bit for bit.
It needed the new endpoints, `entry=none`, `timeout_ms` and the new report fields. Before the last fixes it found no violation in 349 versions with 3 replicas,
and rejected all 70 altered records.

## After the last fixes

No code that writes to a disk durably had changed since the run on separate machines, so that was not repeated. The HTTP workers and the mailbox had.

| Commit | Run | Result |
|---|---|---|
| 9e910fb2 | `benchmarks.soak --quick --shards 2 --seed 1` | 3 replicas: no violation in 489 versions and 44 faults. 5 replicas: the removal that never ended |
| c8ad699f | The same, at a load average of 100 to 160 | No violation in 1,124 versions, 87 faults and 137,944 requests |
| 1b2149a6 | `benchmarks.soak --shards 1 --faults 24 --rounds 0 --seed 2` | No violation in 396 versions, with 3 replicas |
| 1b2149a6 | The second checker, with 5 replicas, 10 faults of replicas and 11 of complete clients | No violation in 368 versions and 39,642 requests. It rejected 70 of 70 altered records |
| de2ab65e | The test suite | `test_promises_hold_under_faults[restore-3]` failed: a bank whose counts agree published `misrouted_rows` of 3.0 twice, without a flag. The first guess, a peer's incident that the restore had erased, was wrong: [a lagging reference](bugs/bug-lagging-reference-seems-to-jump.md) seemed to have changed its clock. Fixed in 39abc485, with the checker unchanged |
| 031f84c4, 9e910fb2 | The first 206 of the 333 exhaustive searches, with 40 CPU seconds each | 183 completed, with 3.3M states and no violation. Of the other 23, 16 have a restore |

Four fixes on the banks' side, up to d1a7630f, came after these runs, so only the test suite has checked them under faults. The leak check has no result: one run was void, and one was stopped to free the machine.

## Strictness of the tests

**A drop must be scored.** In 0.3 the checker read the counts, and applied that rule to every history. With encrypted counts it covered one history, and agreeing
banks could report any deviation under 3. The synthetic counts follow from the id and the slot, so the rules of 0.3 are back, without their exemption for
banks that learned their ratios late. The rule applied to 497 intervals on the separate machines.

**Restores and clocks,** compared with ff29922 by content. These scenarios had no successor, and now pass in `test_partial_sources.py` and `test_opening_hours.py`:

- A replica with a later version beside several restores; an absent seed of a later restore; a backup beside the loss of every later header.
- A manifest or model deleted right after a commit; a policy or rollback whose files are lost; an enrollment, an observer's revocation and a repeated commit without etcd.
- Random opening hours and delays, with 0.3's 12 and 30 seeds in place of 6; outages at every export period; a lasting wrong date; another time zone; one part from the future.

These differ by design:

| In 0.3 | Now |
|---|---|
| A second `restore` without `--discard-later-data` withdrew the consent | It inherits it, and lists no loss. A `--source` brings the versions back |
| The default floor covered an unpublished restore on another replica | Only if that is a `--source`. No bank has seen such a floor |
| An outage of 5 hours, or a dead feed after 2 to 3, was an incident | It lowers trust, and is an incident after a day, unless a schedule is declared |
| The same jump of every bank's clock was no incident | Each feed is judged alone, and no test has that case |

The tests of the replay of etcd's log, of pending restores and of the median feed went with their code.

**The changes since f4a7bf97** weaken no limit of an existing test. One expected failure is gone without a fix: late credits that no earlier batch has shown, in
`test_interruptions.py`. `reconciliation.md` lists that as a limit, and `test_late_rows.py` covers networks with batch postings. The checker's window tests were
changed together with the product's and with their page, so those parts are no independent implementation.

## Strictness of the tests since 0.4

A model that wrote none of these changes compared `tests/faults/` and `tests/upgrade/` with e08632dd, and every changed test with b90055f4, up to 420ed7d1.
No fault test's limit, timing, workload or seed is looser.

| Change | Finding |
|---|---|
| `checker/weights.py` took the suspicions of rules 4 as published | **Weaker, restored.** `released_weights.py` runs 0.4's own checker on those versions |
| The checker ignored `feature_schema`, also in 0.4 | **Added.** It follows `window-tests.md`, and agrees with the product in three histories of changing features. The synthetic banks still publish none |
| `checker/serving.py`, `bank_machines.py` | Stricter. A flag exempted all later scores; now each written correction excuses one change |
| `client_network.py`, `recorder.py`, `stream.py` | They pass on new arguments and fields |
| `checker/mailbox.py`, `traffic.py` | They admit the lanes' fields and one path without a body. Announced recipients must be banks |
| The checker's detector, and its clip and staleness rules | They follow rules 5, still with exact values. They were changed together with the product, so they are no independent implementation |
| `bank_systems.py` | It had accepted score files with differing columns, and requires equal ones again since 1ae33be4 |
| `test_reconciling_banks.py` | It kills the replica that has the flagged bank's mailbox, as before |
| The observations of 1ae33be4 | Stricter: as long as before, from the attempted start, and checked at every poll |
| `test_stored_data.py` upgrades 0.3's replicas stopped, not one by one; the live scenario has no bank of 0.3 | 0.5 refuses 0.3's replicas. `test_model_change.py` covers its banks |
| PostgreSQL's booleans; the histories after a restart | Both follow an undone change. Equal codes for PostgreSQL's and Parquet's booleans are an expected failure now. A restart sends 6 histories, not 3, still counted exactly |
| The tests of kept messages and of matching's checkpoints | They went with their code |
| Kafka's damaged parts and mirrors, matching's restarts, slow readers | Their old expectations were the bugs that have been fixed. The cases without a remedy remain |

Two expected failures were not strict, and so could not fail: see [K41](bugs/bug-loosened-overload-tests.md#an-expected-failure-that-can-fail) and [K25](bugs/bug-stall-after-key-replacement.md).

Eight fixes had no test. Each now has one, which failed when its fix was reverted:

| Fix | Test in `tests/` |
|---|---|
| The returning primary; the timeout of the directives' exchange | `client/test_standby_waits.py` |
| A lagging replica's 404; the cost of status polls; a revoked key as a duplicate client | `coordinator/api/test_bank_requests.py` |
| `renew-banks` and an expired bank; the renewed date | `operator/test_bulk_administration.py` |
| The refusal of 0.3's `update` incident | `coordinator/test_faulty_updates.py` |

## The live upgrade from 0.4

`python -m tests.upgrade.scenario`, seed 5, on five cores of a loaded machine.

| Source | Result |
|---|---|
| ae6b17c7 | It ended at the drop, because upgraded banks had a `stale` incident. That was the harness: 0.4's clients read the real clock and 0.5's the replayed one, so each upgrade seemed an hour's silence. Both now read the replayed one |
| 13de7c9a | 61 of 62 checks passed, in 18 minutes. Only the three faults were incidents, and each bank had every true row once |

The failed check requires that matching shows the phantoms within 7 parts. The stream flagged them after 3, and the counts showed them after 4. A part has about
4 phantom credits from other banks. Replayed in lockstep, matching needed 5, 5 and 10 parts under 0.4 and 8, 6 and 6 under 0.5, each with other random keys. With fixed keys both needed 6,
and 7 and 8 if the counterparties were one part behind. So the check depends on the keys in both releases. It was left unchanged, and the scenario was not repeated.

## Release 0.5, after its last fixes

Models that wrote none of the fixes checked 39677c44. One change of the source followed: `restore-bank` dates a rebuilt Kafka part by its source parts, a fix by the model that found the bug.
The machine was shared, at load averages of 90 to 210.

The second checker, extended to 98 rules, recorded unchanged processes through relays, with every trigger on that 0.4's check had avoided.

| Faults | Replicas | Versions | Fault count | Requests | Violations | Altered records rejected |
|---|---|---|---|---|---|---|
| Restores, skips and rollbacks, with complete clients | 3 | 250 | 8 of 11 | 37,173 | **1** | Not run |
| Its other three faults, without complete clients | 3 | 87 | 4 | 8,266 | 0 | 93 of 94 |
| The same list | 5 | 302 | 11 | 42,123 | 0 | 99 of 99 |
| Kills, pauses, cuts and a flooding bank | 3 | 374 | 14 | 31,746 | 0 | 94 of 94 |
| | 5 | 327 | 14 | 32,338 | 0 | 93 of 93 |
| Empty, rolled-back, damaged, full and hung disks | 3 | 356 | 7 | 31,283 | 0 | 95 of 95 |
| | 5 | 238 | 7 | 30,395 | 0 | 93 of 93 |
| A smaller model; changes of the replicas | 3 to 4 | 387 | 2 | 31,592 | 0 | 89 of 89 |
| The weighting's forks | 3 | 38 | 2 | 25,703 | 0 | 87 of 87 |
| Cuts with demotions, twice | 5 | 1,136 | 9 | 103,155 | 0 | 189 of 189 |

**The violation is a halt without loss:** a restore never finished after its replica had crashed in its first start. Reproducing it showed a second such halt. Release 0.4 has both, and both are open,
because a change of the restore could no longer be checked under faults. The accepted alteration had substituted a version with the same model.

An earlier run, on a6f718de, had 992 versions, 36 faults and one stall of 66 s after a cut and a demotion. It did not recur in the 9 such faults above. The harness's relay is suspected, which is not proven.

**Not checked by these records:** the promises on inputs, labels, scores, repair and speed, most of those on detection, clock skew, restores of two branches, missing fsyncs, and most rows of the tables of halts.
Those rest on the test suite and the reproductions. `benchmarks.soak` and the separate machines were not run on 0.5's last commits.

No changed line of `tests/faults/` or `tests/upgrade/` since c6dee05b is less strict. The checker's clip bound follows the new rule for updates from before a rollback, and it now recomputes `rollback_version`.

| Check of the release | Result |
|---|---|
| The 139 reproductions of 0.4's bugs | 136 passed every run; three of those ran on 2791cd29. One shows the intended refusal of a bank of 0.3. One had a harness error in one of three runs. One missed its phantoms under load, which is [an open bug](bugs/parts-during-a-scan-wait-for-the-next.md) |
| The live upgrade from 0.4 | Stopped for time after 52 checks, all passed. Repeated on 2791cd29: **60 of 62.** It had [a false drop](bugs/suspended-bank-got-a-false-drop.md) and [held healthy versions](bugs/gate-held-healthy-versions-in-the-upgrade.md). Each bank had every true row once, and both releases' versions verified |
| Stored data of 0.1 to 0.4 | `tests/upgrade/`: 86 passed, and the expected failure for earlier suspicions. The scenario's `--offline-from` was not run |
| The demo, from a wheel outside the checkout | It passed, with the README's table and no false alarm |
