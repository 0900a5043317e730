# The bug round of release 0.5

A bug is one cause. Models found and fixed all of them. [Known issues](../docs/known-issues.md) describes the open ones, and [`bugs/`](bugs) has each cause and test.

| | Lost data | Security | Wrong answer | Hang, crash, memory | Promise, minor | All |
|---|---|---|---|---|---|---|
| Listed for 0.4, and fixed | 11 | 5 | 18 | 7 | 5 | 46 |
| Listed for 0.4, and open in whole or part | | | 4 | | | 4 |
| Newly found in 0.4 | 5 | | 15 | 6 | 3 | 29 |
| Of those, open in whole or part | | | 1 | 1 | | 2 |

Tests of the fixes found 27 more, of which 15 were regressions. Five are open in whole or part. One more regression, of `unrecorded_rows`, came from a measurement and is open.

## Listed for 0.4

Bold ones were the worst.

| Area | Fixed | Open |
|---|---|---|
| Replicas | **Packs trusted by name; confirmed state outside catch-up and restore; a lone update beside suspended banks;** one bank stalls all; an early demotion and a pending skip; clients that exit; unbounded replies; webhooks; four small limits; the dashboard's states; its filters and layout | |
| Detection | **Late evidence discarded; a revoked bank's code;** old or future rows in matching; incidents closed without evidence; a stale exchange; control totals' lateness; the features' baselines; feed deadlines | Who books first (its cases pass, but the rate of false alarms misses its target); rates and onsets (the demo's onset was not examined); false alarms of full exports (not attempted) |
| Scores | **Adjacent hubs; a missed rollback; each process selects a version;** a bad model passes the gate; custom networks; whether a model applies; three small ones | The order of rows changes scores. The rest of that row, on `serve`, cash and `explain`, is fixed |
| Bank state | **Damage as emptiness; backup and restore; a wrong clock; category codes; a feature change as new input; an erasure applied once;** an erasure that stops; readable restored files; a read error | |
| Inputs | **A spool's identity; a bad record; a recreated topic; JSON keys; passwords in logs;** typed values; older labels; unreadable sources; `build_graph`; a catalog's timeout; refused ordinary input | |

Two reproductions had to be ported, because the fix changes what they do. A bank of 0.3 with an `update` incident is now told to upgrade. The documented query of live scores concatenates diagonally.

Of the earlier known issues, these improved: `serve`'s log is erased, a restarted file counter is a conflict from a fall of 2, a backup has the replicas' addresses, and PyG's shapes are accepted. The halts, the
two stalls, and the rows on detection, repair and privacy were not attempted.

## Newly found in 0.4

| Part | Fixed | Not fixed |
|---|---|---|
| Core | A rollback to a smaller model loses versions; `enroll-all --suspended` suspends running banks; a lagging replica refuses valid requests; two incidents share an id; cancelled uploads stay in memory; a revoked key's items are delivered; the clip bound after `fedavg`; polls of the status | |
| Clients | Labels of a downtime miss their fraud; a standby deletes healthy examples, never ingests a replaced feature, misses an accepted version, absorbs a dropped export, or withdraws a correction; a returning primary closes an incident; a topic cannot gain a feature; a downtime flags rolling sums, or stretches an incident; an `update` incident closes during its fault | A pending acceptance hides a later fault (in part) |
| Operator | One damaged file blocks a backup's restore; another branch's policy is neither applied nor reported; a restore applies a withdrawn model; `set-policy` cancels a rollback silently; Helm ignores a replaced key; `renew-banks` counts an expired bank; `status` keeps the old expiry | A restart during a move in place halts. A return to 0.3 strands banks, but is no longer supported |

## Found in the fixes

| Fixes of | Found | Regressions | Still open |
|---|---|---|---|
| Bank state | 9 | 5 | An `erase` under a fast clock drops new records until the next version |
| Inputs | 6 | 5 | |
| Scores | 0 | 0 | |
| Replicas | 7 | 2 | Erasures in a partial restore of 0.4's directories; a repeated `revoke` |
| Detection | 5 | 3 | Phantom credits of a few accounts; a replaced part has no matching |

The fix for direct debits stays despite its two regressions, because 0.4 had 42 false alarms per 400 bank-days on such traffic. Most corrections of these finds had no second independent test.

## Beside the speed work

The tables above are those of c2f58632. These came after it.

| Open bugs that were taken up | Class | Result |
|---|---|---|
| Undated labels of a downtime; the mailbox's dropped histories | Lost data | Fixed |
| An erasure in a partial restore; an `erase` under a fast clock; a renamed Kafka key | Lost data | Each fixed in part |
| A repeated `revoke` | Security | Fixed |
| A rare flag that fills a feature | Wrong answer | Fixed, with one more published count, although no statistic was to be added: the healthy case and the fault were equal in all others |
| A read-only state and `serve`; a pending acceptance | Wrong answer | Each fixed in part |
| Full exports after a holiday, and at acquirers | Wrong answer | Failed: one fix hid truncated exports and was reverted, and the other cost recall |
| A `move-replica` in place | Halt | Failed |

| New | Class | Fixed | Open |
|---|---|---|---|
| In earlier code | Wrong answer | Delayed envelopes flag healthy banks; an ended session stops matching; a restart misses an append (in part) | A large part hides a drop or phantoms; the first rates of drops and phantoms |
| | Halt, memory | Elections at 50 Mbit/s in the first downloads, and in the posts of counts (in part) | The stream's fit takes 1 GiB at once in every client |
| | Promise | | A start of matching can exceed 8 MB |
| In these changes | Wrong answer | An accepted swap opens a `drop`; the holiday's allowance | |
| | Halt, memory | Live scores stop after a repair; large chunks under PyTorch; histories wait for a silent replica (in part) | A revocation without a time; counts between replicas that are cut apart |
| | Minor | Status 500 from a starting replica's mailbox | |

The last review, of five fixes, found nothing, but did not replay envelopes or run replicas of 0.4 beside the admission of posts. Two intermittent test failures were fixed:
a race with etcd's periodic commit, and colliding ports of the test links.

## After the limits

These came after b90055f4. Three independent tests covered the core, the clients and the operator's tools, and the fixes were tested by others than their authors.

| | Lost data | Security | Wrong answer | Halt, memory | Promise, minor | All |
|---|---|---|---|---|---|---|
| Open before, and fixed | 1 | 1 | 8 | 4 | 5 | 19 |
| Open before, and fixed in part | 2 | | 7 | 3 | | 12 |
| New in earlier code | 3 | 2 | 20 | 2 | 8 | 35 |
| Of those, open in whole or part | 1 | 1 | 7 | | 1 | 10 |
| New in these fixes | 1 | 1 | 12 | 1 | 3 | 18 |
| Of those, open in whole or part | 1 | | 5 | | 1 | 7 |

| Open before | Fixed | Fixed in part |
|---|---|---|
| Lost data | A renamed Kafka key, with a new URL parameter | An erasure in 0.4's raft log; an `erase` under a fast clock |
| Security | A restart showed changed rows. It now sends 5.2 MB, not 1.6 | |
| Wrong answer | The look-back's onset; released delays; a growing part; a clock step while stopped; two weak peers; `serve`'s error; its rollback on a read-only state; weights across a skip | A large part; first rates; long postings; matching after a restart; direct debits; phantom credits; diverged updates after a rollback |
| Halt, memory | An empty revocation file; cut replicas; slow readers; uploads' files | The stream's fit; mirrors and damaged spool parts; a silent replica |
| Minor | A start of 12 MB; lost versions in `status`; a pending rollback at a restore; retention; a checkpoint's date | |

| New in earlier code | Fixed | Open in whole or part |
|---|---|---|
| Lost data | Concurrent directive writes; a lost acceptance deletes examples | An incident's end after a restore or outage |
| Security | `erase` misses logged bank codes | A counterparty learns of collectors |
| Wrong answer | `restore-bank` repeats Kafka records, reverts labels, or takes a damaged part twice; an added feature drops accounts; an Iceberg overwrite; a pin on a full disk; a restore applies a withdrawn rollback; an abandoned model; a lost acceptance keeps a flag; a pause erases a lag; a value-dated batch; a log with higher offsets; restarting peers' histories | A discarded version scores; PostgreSQL's booleans; reloaded tables; a pin after the client's stop; a late source's batch; an incident from the history closes early; two late files |
| Halt | A failed download; a skipped header and a new signing key | |
| Minor | The data's age; Kafka's redelivery; a standby of 0.4 rewrites directives, in two ways; the way back omits the banks; a pinned standby's error; a withdrawal reported as lost | Items at a substitute |

| New in these fixes | Fixed | Open in whole or part |
|---|---|---|
| Lost data | | An uncommitted write outranks a confirmed one |
| Security | Erased records return after a failover | |
| Wrong answer | Booleans change their meaning (reverted); earlier Kafka keys, in four ways; a restore passes a held version; a surge's late file | The ninth restore; large new collectors; a failover right after the last offset; two texts of one amount; an early end after a long downtime |
| Halt | A purged topic | |
| Promise, minor | Mailbox items before the takeover; a future-dated part at a restart | `serve`'s p99 beside a busy client |

Not attempted: the order of rows in scores, full exports, a move in place, a skip under a fast clock, and the election at 50 Mbit/s. Issue 64's targets are missed, with
[4.0 false alarms](who-books-first.md#result) per 400 bank-days and a recall that is 13 points below 0.4's. That run predates the last changes to matching and the counts.

## Before the release

These came after c6dee05b. Three more independent tests covered the core, the clients and the operator's tools, and the fixes were tested by others than their authors.

| | Lost data | Security | Wrong answer | Halt, memory | Promise, minor | All |
|---|---|---|---|---|---|---|
| Open before, and fixed | 2 | | 8 | 1 | | 11 |
| Open before, and fixed in part | 1 | | 6 | 1 | | 8 |
| New in earlier code | 4 | 2 | 15 | 5 | 7 | 33 |
| Of those, open in whole or part | 3 | 1 | 8 | 4 | 2 | 18 |
| New in these fixes | 4 | | 7 | | 1 | 12 |
| Of those, open in whole or part | | | 4 | | | 4 |

| Open before | Fixed | Fixed in part |
|---|---|---|
| Lost data | An incident's late end after a long downtime; an uncommitted write of 0.4 | An `erase` under a fast clock |
| Wrong answer | The order of rows in scores; a faulty restore passes the gate; updates undo a rollback; a skip under a fast clock; an early end of lost credits; a late exporter's direct debits; two texts of one amount; loose ids of 0.2 | An unstored pin; reloaded tables; an adjacent mirror; two late files; a fault in one surge; an incident from the history closes |
| Halt | A move in place | The slowest download |

| New in earlier code | Fixed | Open in whole or part |
|---|---|---|
| Lost data | `restore-bank` deletes healthy examples | A new key loses erasures; `--replace` deletes a set-aside part's rows; a substitute deletes refused items |
| Security | A compaction undoes an erasure | So does a rewritten file |
| Wrong answer | Kafka's fetch order; Iceberg's format 1; `missing-rows.parquet`; descending ids; the upgrade steps omit `serve`; a late posting advances the feed; a mirror with a gap | A PostgreSQL reload; a compaction undoes a repair; a future Kafka time; the gate's margin; a backfill during an incident; a short drop's end; a first backlog; parts during a background scan |
| Halt | One Kafka record blocks the expiry | A restore from before a removed feature; a lost renewal; two crashes during a restore |
| Minor | The manual's clip bound; a trusted `rollback_version`; a trailer's row count; a compacted append; a repair's kernels | A large file's trailer; a higher proof of a loss |

| New in these fixes | Fixed or undone | Open in whole or part |
|---|---|---|
| Lost data | A recurring accepted change, and a restart beside backlogs (both undone); an old Kafka time expires records, in an update and in a restore | |
| Wrong answer | An expired Iceberg snapshot; a payment's default time; a closed drop's backfill | A busy account ignores a payment; faulty examples stay after a restore; a restart loses a deferred alarm; a future Kafka time takes an old one |
| Minor | An undated transfer is refused as a trailer | |

The last live upgrade showed two more wrong answers, once each and of unknown origin: a false drop at a suspended bank, and held healthy versions. Both are open.

Attempts that failed or were undone: a later fault after `accept-baseline`, a fault that ends in a downtime, a late source's batch, a shared drop's rate, and a short drop's end.
Not attempted now: full exports, large new collectors, PostgreSQL's booleans, `serve`'s p99, and the earlier halts. Detection still [misses its target](who-books-first.md#the-releases-run), with 3.4 false alarms per 400 bank-days.

## Gaps in the evidence

- Not measured again: 400 complete clients since the fixes above, `serve` at 40M accounts, the ratio to Flower, 10,000 banks in three sites, and the gate's verdicts with one-byte states.
- The last [live upgrade](independent-check.md#release-05-after-its-last-fixes) passed 60 of 62 checks. The Helm charts' commands only ran as local processes, and Kafka only ran on librdkafka's mock.
- Many new tests before b90055f4 were not run against the unfixed source; the reproductions on real processes show those bugs. The reproductions' controls were not run again.
- The fixes of the uncommitted write and of the mailbox before the takeover were run only by their author, and read by another. The known issues mark the open bugs that have no expected failure.
- The [last history check](independent-check.md#release-05-after-its-last-fixes) lists the promises that it does not cover. The 40M bank was timed before the last change of the sample, on a contended host.
- Some fixes were rerun only in one process or by their tests: 0.4's uncommitted write, the downloads, two texts of one amount, and the undoing in matching. The last fix of `restore-bank` and the warm-up had no separate tester.
- A stored profile with routines has no test. `test_overload.py` no longer asserts that a burst's uploads span a second, which was a speed inside an expected failure that could not fail. Another of its tests bounds the queues.

## Leads

- Clients that share a machine without control groups each count the same spare memory. A gate of three or more hops can write to the system's temporary directory.
- A standby's second takeover may post its old note.
- Since the bulk lane yields to large posts, the last histories once took 27 s, not 10, beside paused banks. A replica once declared itself slow after another's kill.
- At 1,500 synthetic banks, one of three runs exceeded a timeout of 70 s, which was not diagnosed. Banks of 0.4 loosen the cross-bank test of binary features by one.
- An upsert that rewrites older files of a Delta or Iceberg table often leaves a reported conflict. Following the replicas' advice after a crash in a restore may lose versions, which was not tried.
- A restart while parts still wait after a bank's first fit may put them into the baseline.
- With 12-hour parts at the counterparties, an incident was still open 14 steps after a restart. A `backup-bank` as root may leave `directive-keys` unreadable to the client. One round of the 40M bank took 12.6 s.
- Helm's Secrets lack `started`. The weighting's timeout does not grow with the banks, and etcd grows at 12,000.
- `confirm-input` does not reach a standby. A held accounts table can get reader version 4 with 0.3's category codes.
- Healthy daily parts once opened a "69% drop". Counts now tolerate a fault that recurs at one time of day. A bank of 600 accounts without labels held 59 versions back.
- Two reproductions of 0.2's lost versions timed out on a loaded machine, which was not diagnosed.
- After a rollback, tiny unlabelled updates can clip healthy ones for a round. At 50 Mbit/s, a resumed follower once stayed unready for over 120 s.
- The tolerance for unknown collectors delayed a wrong join's flag from 3 slots to 16. After two late files a drop takes nine parts, not three. After a stall of 40 slots, an incident of counts ended 10 slots late.
- A monitor that 0.4 fitted misses a lost acceptance. `serve` once stayed unready for 180 s after a discarding restore.
