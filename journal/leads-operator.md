# Leads tried on the operator's tools, at 09fe4e6

Model-written. All attempts used the unchanged programs as separate processes, with etcd 3.4.23. Each script named here showed its bug at least twice, and passed with `--control`.

## Backup and restore

| Lead | Result |
|---|---|
| No fsync of a new directory's parent | Reproduced with strace for `init`, `backup` and `request-certificate`: `operator2/new_directories_are_not_synced`. No power loss was injected, so no loss was shown. The client's directories were not traced |
| A restore "in part" beside a down peer | Reproduced: `operator2/partial_restore_never_ready`. Two of three replicas were still catching up after 75 s |
| `remove-replica` after a restore | Reproduced: `operator2/remove_after_restore_keeps_old_key`. Replicas refuse the removed name, but accept the lost key again once that name is added |
| A restore drops the webhook cursor | Reproduced: `operator2/restore_drops_webhook_events` |
| A restore drops the operation ids | Reproduced: `operator2/restore_forgets_operation_ids` |
| The maximum floor | Reproduced: `operator2/maximum_floor_blocks_later_restore`. Rounds, flags, reconciliation and `verify` work above 10^15 |

## Simulation

| Lead | Result |
|---|---|
| `evaluate` with another dataset of the same seed | Reproduced: `operator2/evaluate_accepts_other_dataset` |
| Null `version`, 23-digit `--seed`, `generate '~/x'` | All reproduced, the seed also in `init`: `operator2/invalid_arguments_give_tracebacks` |
| A second Ctrl-C | Reproduced: `operator2/second_interrupt_leaves_cluster_data` |

## Leads from other sections

| Lead | Result |
|---|---|
| Uniform degrees flagged by `flat_hubs` | Reproduced: `operator2/uniform_degrees_flagged_as_drop` |
| `round_stalled` and `replica_down` events | The operator's arrived within 40 s for a dead replica, a missing bank and a lost majority. Separate outages can share an id: `operator2/distinct_outages_share_event_id`. A bank's events were not tried |
| An upgrade with 5 replicas | No bug in one run without faults, with three banks on 0.1, followed by `set-policy`, `rollback`, a restore of the 0.1 backup and `verify` |
| Live replica and key changes on etcd 3.5 | Not run: no build of it was available |

## Other finds

`operator2/restore_prefers_longer_audit_log`, `operator2/overlapping_backups_regress`, `operator2/backup_after_restore_drops_later_versions` and `operator2/readmission_accepts_faulty_window`.

## Tried without a find

- Restores with a floor equal to the latest version, from a backup and from a survivor, with running banks and one that returned with a saved update. A restore of 0.1's data directory and backup by the new release.
- Streaming banks with a lasting drop or scaled amounts were flagged again after a restore of a backup from before the fault, and after a revocation and readmission, also 50 hours into the fault. The new incident's start was then 13 hours late, because an update repeats only 36 hours.
- Two runs of concurrent `set-policy`, `rollback`, `enroll`, `accept-baseline` and `backup`, with killed replicas and paused banks, and then a restore of an older backup over packs: 344 and 414 confirmed changes were checked against manifests and `audit`, with every recorded header and `verify` at each replica. No mismatch. The first run also replaced every disk and restored the last backup; the second was stopped by its time limit before that step.
- `simulate` on windows and on a stream, with 21 and 22 kills of its processes: every snapshot was counted, and `verify` passed. `partition` with signed amounts, step times and empty appends simulates without an error.

## Open leads

- Seen once, in the first concurrent run: a bank's client ended without a log line or a traceback. Its exit status was not recorded, and its harness ended a second after its last line, so the product may not be the cause. The second run did not repeat it.
- Seen: `status` lists a readmitted bank as flagged until its first update counts, while `incidents` shows its incident as ended.
- From reading, not tried: `backup.json` has no checksum, so a flipped digit of an account count would be restored. One damaged header or recent file of a backup fails the whole restore, without a fallback to an earlier version. `backup` prints "holds everything" and exits 0 after it has warned of a lost file. `replace-operator-key` ignores an incomplete replica change (L5). `create-observer` accepts a revoked name.
