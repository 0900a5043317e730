# Targets

| Target | Latest measurement |
|---|---|
| 90% caught at 1 false alarm per 400 bank-days | 86% at 2.9, with an unmerged matcher |
| 95% declared | 98% of 104 with control totals |
| 40M accounts: a part in 1 s; all in 60 s | 3.4 s; 323 s |
| A payment: p99 of 5 ms at 5,000 a second | 70-256 ms at 1M accounts |
| A version replaces under 2% of the top 1% | 1.1% |

`test_repeated_incidents.py` and `test_small_groups.py` failed at cdf8f264. The rest of this page describes 0da7c9bc.

Detection figures are single runs on unused seeds of generators that were used for tuning. Timings are from a busy
32-core machine, and none is of the 40M bank.

| Target | Measured | State | Entry |
|---|---|---|---|
| 90% of incidents caught | 81% of 169 with matching, 69% without | Missed | [matching](matching.md) |
| 95% with everything declared | Not measured | Open | |
| 70% in time; 80% of faulty rounds flagged | 60%; 58% | Missed | The same |
| 1 false alarm per 400 bank-days | 0.4 in 2,007 bank-days without matching, 82% of them from one generator. 1.5 in 781 on other seeds, with and without matching | Met in one of two runs | [benchmark](stream-benchmark.md) |
| Under 0.5% of healthy rounds below a trust of 0.5 | 0.01% of those with a delivery; 1.1% of all | Met | The same |
| Recall within 3 points of 0.3 | -3.0 and -3.1 on two generators, else equal. Full windows not measured | Missed | The same |
| More in time than 0.2 | 26 of 47, against 30 | Missed | The same |
| The detector loses a third of its lines | 14,300 to about 14,500 | Missed | [measures](stream-measures.md) |
| Right label or a conflict, over thousands of histories | 0 wrong in 2,640 seeds. Three silent wrong orders outside that generator | Partly | [row order](declared-row-order.md) |
| No label changes at an upgrade | 100 of 100 histories, and three releases' fixtures | Met | The same |
| The 20 export cases | 20 | Met | |
| One row changes scores within two hops only | Yes, except for a row that renews the epoch | Partly | [epoch](scoring-epoch.md) |
| A version replaces under 2% of the top 1% | Mean 0.8-1.1%, worst 2.6%, at 40,000 accounts | Partly | The same |
| Late-label AUPRC within 0.01 of 0.3 | -0.004; worst seed -0.015 | Met | The same |
| No violation in the independent history check | 0 in 319 and 404 versions, with 3 and 5 replicas | Met, one seed | [restore](restore-offline.md) |
| The three halt scripts | One passes, one passes adapted, one is left failing as unsafe to fix | Partly | [lost versions](lost-versions.md) |
| 10,000 banks: a round in 5 s | 21 s, after a warm-up round of 47 s; no stragglers, no mailbox | Missed | [scale](ten-thousand-banks.md) |
| Failover in 10 s more; restart in 45 s; 6 GiB | 123 s more; 240 s; 6.2 GiB, before the last fix. After it, at 4,000 banks: 4 s more; 27-36 s | Missed | The same |
| 3 times Flower; a year's backup, packs and `verify` | Not measured | Open | |
| A part to its scores in 1 s | 2.3-2.9 s at 2M accounts (0.3: 3.5-4.5). Rounds are slower: 1.9-2.7 s against 1.1-1.9 | Missed | |
| Every account in 60 s | 46-57 s at 2M, extrapolated | Missed | |
| A corrected part in 5 s | 0.11-1.4 s at 4M, the store alone | Open | |
| A payment: p99 of 5 ms at 5,000 a second | Saturates under 1,000 a second | Missed | |
| `explain` in 1 s | 6 s | Missed | |
| The wrong learning rate never halves the alerts | Halved in 3 of 40 cases, with 3-7 alerts | Missed | |
| Under 1% of healthy versions held | 2 of 3,600; 1.5% on tuning seeds | Met | |
| A first read at 70% of the library's speed | PostgreSQL 72-83%; S3 32-52% with large parts | Partly | [sources](remote-sources.md) |
| A restart beside a lost replica in 15 s; faulty updates; standby; backtest; Kafka; Iceberg | Not built | Open | |

## Tests that are less strict than in 0.3

- `tests/graph/order/`: many undated histories accept a reported conflict where 0.3 had to give the right value. About 28 of their
  names still say "wins" or "survives".
- `tests/signature/stream/test_closed_hours.py`: a swap beside routine returns must be flagged after 36 or 54 steps, not 12, and the
  skipped routine has no case of its own. A late source's repeated batch lost two variants.
- No test has 0.2's stored control totals, a key replacement in 0.1's kits, or a stored profile with routines.
- The deleted tests of restores and of clocks were compared with their successors by name only.

## Undiagnosed test failures

The full test run of d2e2370c had two, which had passed in the earlier full runs. Diagnose them first.

- `test_promises_hold_under_faults[restore-3]`: in `start_restored_replica_last`, `write_backup` raised "every replica has lost blob ... of
  version 122, which a restore of version 169 needs". This may be lost data.
- `test_rollback_ends_the_wait_after_a_diverged_model[3]`: `wait_for_deferrals(cluster, 2)` timed out.

## Next

1. Wrong answers: the three label orders, the freshness after a rebuild, and one run in which live scores differed from `predict` by 23%.
2. Demote a silent voter. The halt of a longest log that cannot run etcd sometimes fails the fault test `replica_key-3`.
3. Detection: faults that begin in the history, mixed rails, counts per period through the mailbox, then delete the pair state.
4. Scale: worker processes, unlabelled banks, mailbox traffic in the benchmark, and enrollment in batches. Each operator change
   now rewrites the whole checkpoint.
5. Scoring: node-major storage, fused kernels, and shared tables for `serve`.
6. Not used yet by anyone but their authors: `serve`, the gate, S3, `suspend`, and the dashboard's changes. `benchmarks.reconciliation`
   and `benchmarks.consortium --flower` were not run to their end.

Raised in this round already: head 5, detector state 5, rules 4, graph store 4, row order 2. Not yet: manifest, backup, examples.
