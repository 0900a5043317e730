# Backtest, the verdict of `inspect`, and refused files

## Problem
A bank could not learn before joining whether its export would be flagged, or which faults would be noticed. `inspect` printed
47 statistics and thousands of suspect rows for a healthy bank. A renamed column reached the operator as a drop of 100%.

## One replay
The stream benchmark already replayed feeds through the real store and detector. Its core moved into `backtest/replay.py` and
`detection/offline.py`, and the benchmark calls that. A test gives the same parts to a graph store and a stream store, and
requires equal suspicion, trust and flag in each round, and a trial's delay to equal theirs.

| Decision | Options | Result |
|---|---|---|
| Snapshots | An ingest per part (reasoned: a write and an index per step); a view of a prefix of one graph | The view. It shows later rows to the adjacency index, so `gather_transfers` filters them |
| Row order | A permutation in the view; sorted columns in files | Files. Every reader of a column is then right without an override |
| Injected rows | A new graph per trial (reasoned: 1 GB each at 1M accounts); copy-on-write columns | Copy-on-write, from a pickled checkpoint of 120 MB that takes 0.1 s |
| Speed | Rounds of an hour (reasoned: they hide lateness and short incidents); rounds of 5 minutes | 5 minutes. Not testing empty signatures cut a step from 19 to 8.6 ms by itself. Trials run beside the replay |
| Search | Bisection; descending rates | Descending: a catch costs few steps, only a miss costs a day, and every delay is shown |
| Ids of added rows | The generator's new ids; none | None. A counter that continues collides with later rows, or leaves a gap that would count as a catch |

A month of 1M accounts with 17M rows takes 124 s with three trial processes, against a target of 300 s on 8 cores.

## The baseline: a wrong guess
The first version used half of the files, and at most 7 days. On `mixed_rails` (seed 11, 6 to 7 days of history and one of parts) that
left 2.5 to 3 days, and 22 of 31 healthy banks got a false `phantom`. The baseline is now 7 days, or the whole archive
if it is shorter. Of the first 30 banks, one of 26 healthy ones then had a false incident in the remaining day, which a replay with the true
arrivals lacked. The four faulty banks had the same 11 incidents as in that replay, 10 of them in the same round.

On 10 healthy banks of the held-out generator (seed 77, 28 days), 7 days gave 2 false incidents in 210 bank-days, and 14 days 1 in
140, all at one bank with dates only. That does not justify hiding a second week.

## Against a live cluster
`python -m benchmarks.backtest --suite live --seed 901`, one run. The live faults are the generator's, on rows that the backtest has not seen.

| Prediction | Banks | Caught live | Live delay |
|---|---|---|---|
| Caught | 10 | 10 | 7 within the range of the three trials, 3 sooner |
| Not caught at every onset | 5 | 1 | That fault was caught in one trial |

Two of the three were predicted after exactly a day, as for an archive that is replayed daily. The 315 clean bank-days had one incident.

Not built: simulated counterparties, so the results are a lower bound for a bank that maps its bank codes; faults of labels and
features; a measured gain for each piece of advice, which comes from a table of faults and missing columns.

## A bug that a trial found
With control totals and an export every 2 hours, a drop of 25% was missed for 12 hours. The checker waits while late rows could fill
a gap, and it measured lateness from the end of the rows' own part, so most of each long export counted as a draining backlog. It
now measures from the previous delivery, and that test bank is caught at 2% or less.

## Refused files
| Option | Result |
|---|---|
| An incident as soon as a part is set aside (reasoned) | A stray file would cost a healthy bank its weight |
| A new fault kind inside the detector (reasoned) | Backfills, repair and trust would each need the drop's rules again |
| A flag in the feed's status | Built first. A bank with full windows has no feed, so its operator learned nothing |
| **The report names the tables, and a drop or a silence meanwhile is presented as `set_aside`** | Chosen. A silence is then an incident after 10 minutes, because no holiday explains it |

A real drop beside a long-standing stray file gets that name too. The bank's webhook has then asked for its removal.
