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
In back-to-back rounds that only moved the work: it shared the aggregator's GIL with the uploads.
On an idle machine a round then took 1.09 s, the same as at the `baseline` tag, and the commit 219 ms.

## The weighting in its own process

A trace of one round of 1,000 clients showed the preparation taking 222 ms of wall time for 61 ms
of CPU time, and the aggregator storing no peer's segment meanwhile: the event loop gives up the
GIL for every TLS record, and got it back only after NumPy's thread had had its turn.

The weighting now runs in a child process that reads the updates from the disk. It scores each
batch as its record arrives, encodes the manifest's entries while the replica sums the updates, and
prepares the next round during the commit. The sum stays in the replica, whose loop is idle then.

| Change | Effect, for 1,000 clients at 64 KB on a busy machine |
|---|---|
| The child process, with scoring before the seal | Round 0.59 to 0.50 s; last accept to commit 130 to 77 ms |
| Its own HTTP server (http-server.md) | The event loops' CPU time falls by a sixth |
| Each segment is opened once per sum | The sum alone: 19 to 13.5 ms |
| glibc keeps the child's freed memory | Preparation 56 to 41 ms, scoring 38 to 29 ms. No effect in the replica itself |
| The next detector state is computed during the sum | From the last score to the start of the sum: 8 to 4 ms |

Scoring in batches costs CPU time, because each call has a fixed cost of 2.5 ms.

## Four hundred clients

That round is not limited by any one core. It is a chain: load the version, send it, the clients'
own work, receive, replicate, record, score, sum, store and commit. Each row below changes one
setting of the first. Medians of 25 rounds in three passes on an idle machine, which became faster
from pass to pass; in ms.

| Setting | Round | Slowest rounds (p99) | Server CPU | Kept |
|---|---|---|---|---|
| None | 453, 391, 359 | 597, 441, 395 | 1,221, 1,064, 973 | |
| Read 8 banks' sockets per iteration of the loop | 438, 381, 346 | 462, 416, 367 | 1,264, 1,143, 1,041 | Yes |
| `TCP_CORK` around a download or upload | 412, 374, 351 | 457, 412, 375 | 1,132, 1,042, 966 | Yes |
| No bank prefers the aggregator | 422, 381, 367 | 458, 429, 407 | 1,022, 894, 866 | No |
| Two batches in flight instead of three | 400, 375, 356 | 428, 430, 396 | 1,030, 1,020, 961 | No |
| Each client process pinned to one core | 344, 352, 305 | 413, 398, 334 | 891, 893, 780 | Yes |

The first change has a cause that the trace showed: the loop read all its uploads, then validated
them all, and the first three batches, of one to three updates, took 45 ms each. It also bounds the
time for which the banks can keep a replica from its peers and from etcd.

The last row changes the benchmark and not the product, so Flower's clients are pinned too. It
lowers even the servers' CPU time, probably because waking an idle virtual core is expensive.

## Designs that lost

- Batches of at most 32 updates with 8 in flight: 0.25-0.26 s against 0.21-0.24 s, and a fifth more
  CPU time. A batch costs several ms in etcd, its JSON gateway and the files.
- Threads for the sum at 64 KB, again. With open descriptors 1, 2 and 4 threads take 13.5, 18 and
  27 ms; with eight updates per NumPy call, 17, 14.5 and 22 ms.
- Summing before the seal. The order is that of the client ids and the weights are normalized, so
  no block is complete before the last arrivals. An order-independent fixed-point sum would allow
  it, but needs a bound on the values, which version 1 and `fedavg` lack. Not built.
- A float32 norm: 9 us less per update, and no longer the published definition.
- Several processes per replica behind one port. It is the change that would scale, but admission
  of the etcd member, rate limits, readiness and metrics would all have to be shared. Not built.

## A note on the measure

A round runs from one version being available to the next being fetched by every client, so it
contains two downloads. Flower sends the model to a few clients at a time, so its last download
comes late, and the measure is about twice its period. Ours is about 1.2 times. The benchmark
therefore reports rounds per hour as well, and that ratio is much less favourable.

## Result

On an idle machine, 1,000 clients at 64 KB take 0.60 s against 0.87 s at the `baseline` tag, and
the commit 93 ms against 259 ms. Every row is 2.3 to 2.8 times as fast as Flower. A part of the
gain since the 1.09 s above is the pinning of the clients, which the tag's figure has too. Rounds
per hour are still under twice Flower's, and the manifests are as large as before.

## A flooding bank

With every request costing one token, a bank that downloaded version 0 on 300 connections doubled
the round time of 400 others (0.68 s against 0.34-0.38 s), because an old version is read from
disk. Such requests now cost 20 tokens, and on the idle machine the round takes 0.31 s with the
flood and 0.30 s without.
