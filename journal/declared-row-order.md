# Declared row order

## Problem
Release 0.3 ordered an id's label rows and account updates by the modification time at which each was first read, and
classified every changed file as an export, a copy or a compaction by shares of equal rows. That took 1,744 lines. Its tests
held 14 pairs of histories with identical files and different right answers, so no classifier could be right, and a wrong
guess was silent.

## Decision
`graph/order/` has two steps, and a conflict where neither decides.

1. A pure step removes the rows that priority, version or row number supersede.
2. If the remaining candidates disagree, arrivals decide. A row's decision lies between the ingest that first brought its
   value to the id (`introduced`) and the one that brought this row (`arrival`), because it may be a copy. A value wins if
   its lower bound follows the upper bound of every other candidate.

The bounds also restore the previous correction when the latest is deleted, and survive a half-written file, without a rule
for either. The history has no row's content, so an append resolves its ids from the history alone, by binary search in
sorted segments. Accounts are read again only if a row of an unread part becomes the selected one.

Declarations are keyed by a glob instead of being a list of sources with paths. Each suggested line is then an addition that
can be pasted anywhere in `[input]`, and it works for two kinds of files in one directory.

The package has 1,490 lines, with its storage, migration, name parsing and messages.

## Wrong guesses
0.3's scenario tests were run with the check "right, or a reported conflict". These rules came from its failures, the
seeded property and a review:

| First version | What went wrong | Now |
|---|---|---|
| A new value wins silently, whatever else arrives in its ingest | A nightly export with a new value beat the reissued overrides of the same poll | It applies, and the conflict is reported |
| A name's version covers all of the file's rows | A first correction that was edited into an earlier file lost silently | An edit is ordered by its arrival |
| A row that stays in its file keeps its arrival | Exports under reused names, `mon` and `tue`, gave the older value | It arrives again if another export has the id |
| Row order is distrusted in the ingest that merges files | Renaming the merged file restored the trust | The flag is inherited |
| Any delivery that repeats another can omit ids | Copying one of two dated files was a conflict | The id's own part must be repeated |
| Any single number is a version | `case_1017` lost to `case_1042` | Words for shards and entities exclude it. This is a word list, so another such word still gives a wrong order |

Reasoned about and rejected: the one *varying* number as the version (`export-3-0` and `export-3-1` would be two snapshots
while one export is kept); `version = "arrival"` (a fresh read could not equal it); recognizing a compaction that takes a
later name of its series (its files equal those of a repeated decision beside retention).

## Results
`python -m tests.support.graph.random_histories 1200 3240`, on seeds that were not used in development:

| Kind of history | Histories | Wrong values | Checked ids in conflict |
|---|---|---|---|
| Five ordinary kinds, and four with a declared order | 1,530 | 0 | 0 |
| Undated deltas with compactions | 170 | 0 | 5.6% |
| Several kept exports, without `mode` | 170 | 0 | 2.0% |
| Exports and reviews, without `priority` | 170 | 0 | 12.8% |

That is 21,596 ingests, with random modification times and rebuilds. Except for first corrections, the first row's final
state also equalled a fresh read. The generator has the same author as the rules. It keeps the documented limits: no copy
takes a later name of its series, and undated deliveries are each read before the next.

Seeds 6000 to 6599, run after the changes from the review, gave no wrong value either.

100 histories of 0.3's own generator were stopped at a random step under 0.3, and ingested by this code. No label changed,
and none had a conflict.

The cost: many histories that 0.3 guessed right, such as a compaction of alerts beside their reviews, are now conflicts
until the bank adds one line. 100 label corrections take 0.10 s instead of 0.03 s, and a replaced export of 4M accounts
8.4 s instead of 13.6 s.

## Names that contradict their arrival
A review found three silent wrong orders. Each came from trusting one of two uncertain witnesses: the name (a counter that
restarts), the arrival (an hour after a date), or the absence of an arrival (an export that reuses a name with the same
rows). Now a name has a certain order only if it is a date, a Unix time or declared. Every other order that it can have is
compared with the arrivals, for values and for omitted ids, and a disagreement is a conflict.

A restart and a late file cannot be told apart: `01` after `31` is either. Options:

| Option | Result |
|---|---|
| Every late number is a conflict (reasoned) | Numbered deltas in any order would need configuration |
| A conflict while numbers between the two are missing (reasoned) | It ends silently when the new cycle has filled the gap |
| **The arrivals are a rotation of the numbers, the numbers are close around a cycle's end, or a file was overwritten** | Chosen. The later name applies meanwhile, so a false alarm changes no value. A cycle under 7 whose old files are deleted first stays unnoticed |

Two first versions failed. Renewing a rewritten export's rows made two exports that an erasure had rewritten one delivery,
which hid their omitted ids; the order of their first arrivals is now checked too. And a half-written file that was
completed looked like a reused name; a row that returns to its part within an hour no longer does.

The extended generator also showed that `n=29/` as a directory of account updates adds a feature, so that no export
repeats another and an omitted account stays without a conflict. That is the documented rule, and such a bank needs `mode`.
Undated exports that are first read in one ingest count as one delivery, so ids that one of them omits go unnoticed too.

With four new kinds of histories, seeds 10000 to 12047 gave five wrong ones: a reused number beside a later edit, and a new
shard of a reused number. After their fix, the unused seeds 20000 to 22047 (21,080 ingests) gave no wrong value. The ordinary
and declared kinds had no conflict, and the new kinds had one for 3% to 7% of the checked ids. The generator keeps the
documented limits: its cycles have at least seven numbers.

## An independent check
Seeds 40000 to 41023 gave one wrong history of 1,024. A counter had restarted, and the conflict between `12/` and `3/` was
reported. An erasure then rewrote every file in place, which renewed the arrival of the row in `12/`, and the conflict ended
silently with the older value. An arrival is only an upper bound, so the comparison now uses the lower one, as it does for
values. After that, 1,000 unused seeds of the four kinds with uncertain names (9,585 ingests) gave no wrong value.

The 31 tests named `*_applies_or_conflicts` were run with a record of every value that each id had had. In each conflict that
keeps another value than the newest, the newest repeats an earlier value of its id, which is the changelog's upgrade step. 0.3
documented that such a row wins by its modification time. One test also lost a first correction, because its file names had
the day 00; it now has valid dates.
