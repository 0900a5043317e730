# Targets

Detection figures are from one run of c8ad699f on unused seeds: 316 faults and 2,435 healthy bank-days.

| Target | Measured | State | Entry |
|---|---|---|---|
| 90% caught | 85.8%. Counts alone 73%, the own table 65% | Missed | [false alarms](false-alarms.md#unused-seeds) |
| 1 false alarm per 400 bank-days | 1.5, from 9 alarms. Counts alone 0.8, the own table 1.0 | Missed | The same |
| 70% in time; 80% of faulty rounds | 63%; 76% | Missed; missed | The same |
| 95% with everything declared | Not measured again. a07f36ba had 94% of 72, with 10 false alarms in 170 bank-days | Open | The same |
| Under 0.5% of healthy rounds below a trust of 0.5 | 0.38% of those with a delivery | Met | The same |
| Half of 52% of the faulty rows at a trust above 0.5 | 11% | Met | The same |
| Counts cause 0.2 false alarms per 400 bank-days | Counts alone, mostly at large banks: none in 570 unused bank-days; 0.7 over all 1,690 later ones, of which one cause is open | Not confirmed | [counts](count-false-alarms.md) |
| Full windows within 3 points of 0.3's recall | Equal on three families of generators with two rounds; 0.6 points lower on one with one round | Met | The same |
| The detector loses a third of its lines | 13,300, and only because reconciliation moved out | Missed | [own table](own-table.md) |
| A vendor's defect; 64 KB per update | 82 of 83 caught, before matching's last changes; 64 KB by construction, without histories, and 55 KB at the hub | Not measured again; met | [matching](matching-false-alarms.md) |
| Repair: 90% precision, 60% of the loss | 93% and 39% on two faults at 10 banks; 79% to 100% and 17% to 95% by fault. Without matching | Partly met; missed | [correction](repair-correction.md#release-04) |
| 10,000 banks: a round in 5 s | Medians of 5.0, 5.4 and, on a busy host, 7.2 s | Missed narrowly | [critical path](critical-path.md) |
| Failover in 10 s more, or 2.5 s at 400 banks; restart in 45 s; 6 GiB | 2.2-2.5 s, 1.3-1.8 s; 28-29 s; 4.6 GiB | Met | The same |
| Beside Flower: 3 times per round, twice the rounds | 2.1-2.7; 1.4-1.7 | Missed | The same |
| A year's backup in 30 GB; `verify` in 20 minutes; packs of 10,000 banks in 130 GB | 31 GB; 22 minutes; 448 GB. All are projected | Missed | The same |
| 12,000 of the largest reports commit | In 35 s and 8.4 GiB, without incidents | Met | The same |
| `status`, metrics and dashboard of 10,000 banks in 1 s | On a busy machine 0.1 to 0.6 s, but the `status` command 1.5 s, and a bank's page about 1.2 s by extrapolation | Partly met | The same |
| 1.3 times the bound at 1 Gbit/s; no worse at 50 Mbit/s | 1.65 times; 9% slower than 0.3. A cut-off aggregator adds 11 s there, and a lost site 29 s | Missed | [three sites](three-sites.md) |
| 40M accounts: a part in 1 s, 2 s at p99 | Median 0.90 s; the slowest of 24 took 1.6 s. One run | Met | [latency](part-latency.md) |
| Every account in 60 s; a peak part in 20 s; a correction in 5 s | 78 s; 18 s; 9.0 s beside an epoch and a repair, and 4.5 s in an earlier run | Missed; met; missed | The same |
| In 16 GiB | Not built. An account update also still makes a few passes over the nodes | Open | The same |
| A payment: p99 of 5 ms at 5,000 a second | At 40M accounts 2.2 ms alone, and 12 ms beside the client's passes; at 1M 2.4 and 5.1 ms. `explain` 1.4 s at 40M | Met alone; missed beside the client | [serving](serving.md) |
| Right label or a conflict; no change at an upgrade | 1 wrong history in 1,024, and after its fix 0 in 1,000; 0 of 15,338 | Met | [row order](declared-row-order.md) |
| A version replaces under 2% of the top 1%; AUPRC within 0.01 | At most 1.7%; 0.567 against 0.566 | Met | [epoch](scoring-epoch.md) |
| No violation in the independent history check | 0 in 1,888 versions after three fixes, and 0 in 2,275 on separate machines, with 3 and 5 replicas. The suite also found a false `misrouted_rows`, which is fixed | Met; see the entry | [check](independent-check.md) |
| The three halt scripts | One passes; two have replacements as strict | Met | [lost versions](lost-versions.md) |
| A restart beside a lost replica in 15 s | 5.5-12.8 s | Met | [demotion](demotion.md) |
| A standby takes over within two rounds, and changes no incident | Two rounds. Its first signature no longer closes one | Met | [standby](standby.md) |
| A faulty update is flagged in 10 rounds; the others' AUPRC within 1% | 25 of 25, in 3-7; 12 of 25. The bank's mere absence misses that too, in 3 of 5 consortia, and the faults cost 0.25% more on average | Met; missed | [updates](faulty-updates.md) |
| The wrong learning rate never halves the alerts; under 1% of versions held | 0 of 30, and 0 of 10 on the seed that had failed; 0 of 1,500, and 9 of 500 on that seed | Met | [gate](version-gate.md) |
| A backtest of a month of 1M accounts in 5 minutes | 124 s. 14 of 15 predictions agreed with live runs | Met | [backtest](backtest.md) |
| A first read at 70% of the library's speed | PostgreSQL 91%; S3 58%, and 25-54% for small parts; Kafka 52% | Met; missed; missed | [sources](remote-sources.md) |
| A README of about 600 words; a shorter manual than 0.3's 36,600 words | About 650; 39,500, down from 45,600 | Met; missed | [manual](manual.md) |

## Tests that are less strict than in 0.3

- `tests/graph/order/`: many undated histories accept a reported conflict where 0.3 had to give the right value. That is the design: 0.3 guessed them from
  modification times, and [a conflict replaces the guess](declared-row-order.md). A wrong value without a conflict still fails.
- `tests/signature/stream/`: a swap beside routine returns must be flagged after 36 or 54 steps, not 12, also after a skipped routine. The earlier limit cannot hold,
  because [its first hour has the rows of returns that were moved](weak-faults.md#identical-observations), which 0.3 flagged.
- A late source's repeated batch has its two variants again, in `test_refills.py`. That with a lost stream state passes. That whose earlier late part was removed is an expected failure:
  0.3 remembered the source, and since 0.4 the batch counts as the drop's correction.
- A key replacement in 0.1's kits is in `test_stored_consortia.py` again. No test has 0.2's stored control totals, which a replica only deletes, or a stored profile with routines.
- Four scenarios of restores and clocks [changed by design](independent-check.md#strictness-of-the-tests). The others have tests again.

## Next

1. Recall. Many misses begin in the history, or are at banks without a common key: [matching](matching-false-alarms.md) has the ideas.
2. Counts: slots by arrival time for banks with dates only, and the limits in [count-false-alarms.md](count-false-alarms.md#open).
3. Checks without a result: detection with everything declared, the soak's leak check, 150 of the exhaustive search's 333 cases, and `serve`'s kept messages by a non-author.
4. Scale: let the workers write and replicate segments, and pack several large versions per frame. Scoring: node-major storage, and an ingest that a repair's fit does not delay.

Raised in this round already: head 5, detector state 5, rules 4, graph store 4, row order 2, stream log 3, examples 3.
