# Kept messages, and scores over HTTP

## Live scores

0.3 encoded every partner again for each batch. Under a fixed epoch a node's message changes only with its neighborhood, so
`MessageTable` keeps it, stamped with the graph's revision.

- The table fills lazily. Encoding all nodes first would start again with each version, so versions that come faster than that
  phase would never be scored. The pass keeps its position in the score directory for the same reason.
- An account is encoded again when it is scored, which shares its sample and saves 132 bytes of stored state.
- Up to 32,768 outdated partners are encoded again, so small banks and small parts stay exact.
- Changed nodes come from checksums of the parts that differ, and from the degrees, which also show a repair.

In one process at 1M accounts, a part's 87,000 to 120,000 accounts took 1.2-1.6 CPU-seconds with the table and 3.8-4.3 without, and a
pass 10.4. docs/bank-performance.md has the whole client. In one of its two runs, the last part's scores differed from a later
`predict` by up to 23%, and in the other by 0.05%. A later run repeated that with 21.7%, and its state was kept. The repair
was published 0.2 s before the part's scores, which had been computed without it. Scoring the snapshot with and without the overlay
gives the same 21.7%, and the live scores 3.6 s later were within 0.1% of `predict`. So the benchmark had compared two graphs.

A seeded property (`tests/client/scoring/test_random_histories.py`) and a review found two real faults nearby. Degrees miss a refit
that hides other rows of an account, so that account waited for the next pass. And a new label conflict of an unlabelled account never
reached the table of partners. Changed nodes now come from the visible rows that differ, and from the undecided accounts.

Not built: node-major storage and fused kernels.

## serve

Each payment gets its own copies of the nodes that it reads, so a batch is exact and needs no table. At 400,000 accounts, batches of
1, 8 and 50 take 1.4-1.7, 0.7-0.8 and 0.5 CPU-ms per payment, and resolving its ids 0.15. 5,000 a second need shared messages and
several processes.

The first seconds after a start are slow. One kernel was compiled on the first external id, and is now loaded before. I then
guessed page faults, but scoring 4,096 accounts first gained nothing (a median of 3 s in the first five), so I removed that. An
untested guess is the thread that loads the next state, which shares the GIL.

## Changes two hops away

0.4 encoded only the changed nodes again, which [missed new labels](bugs/kept-messages-miss-labels.md). Now the partners of a changed account lose their messages too.
For transfers that would be most of the graph, so it depends on how much a degree has changed. One run each, in one process on 4 cores of a busy machine: the live-score benchmark's bank at 600,000
accounts, four parts of 75,000 rows, and up to 4,000 payments that repeat stored rows.

| Partners are discarded above a factor of | Nodes pending after a part's first step | CPU seconds per part | Worst difference from the exact score, by part |
|---|---|---|---|
| Never (0.4) | 132,000 | 1.2-2.6 | 0.70, 1.17, 0.72, 0.43% |
| **2** | 132,000 | 1.2-2.8 | The same |
| 1.25 | 148,000 | 1.4-3.0 | 0.70, 0.79, 0.71, 0.42% |
| 1.1 | 323,000 | 2.2-4.8 | 0.72, 0.55, 0.71, 0.47% |
| 1 | 590,000 | 3.1-6.4 | 0.77, 1.07, 0.28, 0.47% |

I expected a lower factor to buy accuracy. It does not: with every message exact, 1% remains, from the scored payment that they lack. So the factor only guards against a burst.

Three alternating runs of 0.4 and of this code, which also has the fixed hub cache:

| | 0.4 | Now |
|---|---|---|
| A part's live scores, CPU seconds | 0.99-1.61 | 1.06-1.84 |
| Until `serve` answers from a part, seconds | 0.38-0.58 | 0.40-0.65 |
| A payment right after a part, CPU µs | 172-231 | 168-229 |
| A payment once the messages are complete, CPU µs | 50-89 | 54-84 |
| Until `serve` answers from 200 new labels, ms | 5-6 | 43-58 |
| Worst difference after them | 6.3% | 0.43%, as before them |

A table that changes most accounts' features discards all messages, so replies need about four times the CPU until they are complete again. That was not measured at 40M accounts.
