# The time of a round

## Problem

The first working version took 0.71 s for 1,000 clients at 64 KB, against Flower's 1.09 s, and
261 ms from the last accept to the commit. Timed alone, the steps after the seal added up to about
60 ms.

## Changes

Each row adds one change to the row above. Three alternating runs on an otherwise idle machine
that was about half as fast as the one above; medians of 10 rounds, in ms.

| Change | Round | Last accept to commit |
|---|---|---|
| Start: a thread per block of 128 updates | 1,081-1,275 | 363-464 |
| One thread for small models | 911-1,060 | 153-211 |
| Cycle collector threshold 100,000, and `gc.freeze` | 862-984 | 172-194 |
| Only the aggregator reads each new batch record at once | 917-945 | 166-182 |
| The aggregator gets half as many clients | 830-869 | 142-168 |

The threads were the surprise. Each update released the GIL six times for a few microseconds of
work, and eight threads spent 270 ms handing it over for a sum that one thread does in 40 ms. The
third and fourth rows are within the noise, and were kept because they remove work.

No gain: the collector's threshold in the clients (838-940), a 0.5 ms GIL switch interval
(851-978), one batch in flight (900-939), aiofastnet (871-1,036).

## The detector then grew

The weighting went from 20 ms with 41 statistics to 150 ms with 98. Two thirds of it depend only on
the parent version and now run while the round is open, which leaves about 50 ms after the seal.
In back-to-back rounds that only moves the work: it shares the aggregator's GIL with the uploads.

## What limits a round now

Each replica's event loop is one core, and spends about 0.75 ms per client and round on a busy
machine: half in Python, the rest in TLS, SHA-256 and the kernel. Not built:

- Several processes per replica behind one port. This is the change that would scale, but the rate
  limits, readiness and metrics would have to be shared between them.
- The weighting in its own process, or in Numba kernels that release the GIL.
- A Numba kernel for the sum. It would save about 15 ms at 64 KB, and cost each replica the import.

## A note on the measure

A round runs from one version being available to the next being fetched by every client, so it
contains two downloads. Flower sends the model to a few clients at a time, so its last download
comes late, and the measure is about twice its period. Ours is about 1.3 times. The benchmark
therefore reports rounds per hour as well, and that ratio is much less favourable.

## Result

On an idle machine, 1,000 clients at 64 KB take 1.09 s, the same as at the `baseline` tag: the
changes above only paid for the larger detector. The 2x goal is missed there (1.8x), and so is the
100 ms commit (219 ms; 279 ms at the tag). At 1 MB the round went from 10.2 s to 4.3 s.

## A flooding bank

With every request costing one token, a bank that downloaded version 0 on 300 connections doubled
the round time of 400 others (0.68 s against 0.34-0.38 s), because an old version is read from
disk. Such requests now cost 20 tokens, and on the idle machine the round takes 0.52 s with the
flood and 0.48-0.55 s without.
