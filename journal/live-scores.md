# Live scores

## Problem

The only way to use a model was `predict`, over all accounts. The targets were scores for a part of
75,000 rows within 3 s at the 99th percentile at 40M accounts, 10 times PyG at 4M, and equality with
`predict`. **Equality holds, and both speed targets are missed.**

## What a score is

It depended on an intercept fitted to all logits, and the subset path had other rounding than the full pass.

| Option | Result |
|---|---|
| Fit adaptation and intercept once per version, and store them | Not built. It takes about 1 s off a part, but a rebuilt state directory would give other scores |
| **A function of the version and the graph, with the intercept on a sample chosen by id hash** | Chosen. The sample has up to 28,000 accounts; alone they cost 4 CPU-seconds, against a part's 14 |

One layer-wise pass now serves any set of accounts. At 4M and at 400K accounts, 2,000 live scores
differed from `predict`'s by 0.

## Roofline

At 4M, a part's 95,000 accounts read 1.6M nodes, 48M sampled transfers of three columns each, and 33M
partners of five values each: 308M random accesses. Three busy cores make 117M per second, so the bound
was 2.6 s against 7.3 s measured; arithmetic needs 0.6 s. A part without copies has 134,000 accounts and
2.0M nodes. At 40M, where neighbourhoods hardly overlap, I estimate 700M accesses, or 1.4 s at the 500M per
second of 8 idle cores. The run that would have counted them was stopped first.

CPU microseconds per node at 4M on a busy machine: choosing rows 0.5, reading them 2.0, the rest of
sampling 0.6, inputs 4.4 (2.0 with a partner table), the encoder 1.3.

## Designs and changes

CPU-seconds at 4M on a busy machine, one run each unless several are given.

| Design | Result |
|---|---|
| Cached partner states (`benchmarks/alternatives/cached_states.py`) | 3.0 against 12.2 per part, plus 23.5 per version to fill the cache. With equal parameters the log-odds differ by 0.0016 at the 99th percentile and 0.012 at most. It also needs the adaptation pinned and 2.8 GB at 40M. Rejected for equality, but it is the one design tried that could approach 3 s |
| A table of each node's contribution to its partners | 14.4 against 19.2. Kept up to 16M nodes; above that it would compete with the page cache |
| Fused kernels and the transfer table (last in b5f9462) | All accounts: 23.9, 19.8, 20.7 with them, and 51.7, 56.5, 57.2 without; not separated. I expected a loss of a half. The encoder is only 15% of a part, so fusing it cannot meet the target, and the network is now written once |
| Keeping freed memory in malloc | 14.1 and 15.1 against 13.3: no gain |
| Chunks of 2M, 6M and 30M values | 17.8, 15.1 and 14.2. They have 12M |

Not timed by themselves: scoring starts before the signatures, background threads and a full `predict`
have niceness 10, the sweep pauses during an ingest, and a sparse index segment is scanned by vectors.

## Result

[The manual](../docs/bank-performance.md) has the table, measured at 25ef05d. At 4M a part takes 3.1 s,
1.9 times as fast as PyG with fanouts of 32 and 4, and 4.0 times with equal fanouts. At 40M the 31 parts
took 6.4 to 19.3 s, with a median of 8.1 s. I had predicted 3 s. The slowest inference alone took 7.7 s.

A full `predict` then started. The disk read 330 GB in four minutes, rounds took up to 46 s, and the 32nd
part had no scores when the run was stopped. Niceness does not help, since the conflict is over memory. So
288 parts, the sweep's duration, the peak memory with appends and `explain` were not measured at 40M.

Two earlier runs timed no part. One printed nothing before its time limit. The other waited for the
first sweep, which I had estimated at 5 minutes and which had not ended after 8.

## The directory

The sweep goes by id hash and not by row, because a reread renumbers the rows. Its position is in the file
names, so restarts neither lose it nor let the directory grow. A grace period before a deletion does not
make a glob safe, since any listed file may be due; the query retries instead.

## Explanations and the comparison

An effect is measured by occlusion, with the other sampled transfers held fixed. The removal check gives
2.2 to 4.6 times the random drop for transfers, 1.9 to 3.6 for counterparties and 3.5 to 14 for features.
The random choice is among the account's own items, and can include the named ones.

`compare` tests only held-out accounts, since the shared model has trained on the others' labels. A
version from before the cutoff would allow all accounts, but a new member has none. On six generated banks
of 13,000 to 34,000 accounts, it estimated gains of -0.01 to 0.07. The gains on all hidden fraud on the last
day, a different task, were 0.02 to 0.10, and five of the six intervals contained them. The lone model's
settings matter little: its mean AUPRC there is 0.488, against 0.490 without momentum and 0.483 after 10 such rounds.

## The floors beside PyG

The first update at 4M is 3.7 times as fast as PyG's, below the floor of 4, and a round 6.1 times. Capturing
examples beside the signature gained nothing measurable. The first update lost its margin to the slower
[ingest](small-parts.md) and to the first examples, about 1 CPU-second.

Memory at 4M rose from 0.75 to 1.9 GiB after the release. `tracemalloc` attributes about 0.5 GB of live
arrays, and a peak of 1.2 GB in all, to the time of the stream detector's fit on 4M sampled rows. The first
cohorts of examples add about 0.3 GB. Trimming the heap after the fit did not lower the peak.
