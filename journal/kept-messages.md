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
