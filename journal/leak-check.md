# The soak's leak check after the move to aiohttp

## Problem

The banks' descriptors rose from 62 to 72, and the three replicas' memory from 287 to 352 MiB.

## Descriptors

Ten banks held up to 52 connections. aiohttp takes idle connections from the front of a queue and returns
them to its end, so the extra connections of one burst are used in turn and never reach their keep-alive
timeout. A bank also kept its connections to replicas that it had left, and probed a replica that was
wrongly held as slow for 20 minutes (slow-replica.md).

A request beyond a pool's limit now carries `Connection: close`, and a bank closes idle connections to
replicas other than its first and its current one. The same banks then held 10 to 15.

## Memory

`mallinfo2` and the collector's garbage were logged each minute. The bytes in use stayed at 27 to 47 MiB per
replica and the Python blocks at 292,000, while the heap grew to 100 MiB and more: fragmentation, not a
leak. These samples were taken after packs had added frames of 8 MB, so they only suggest the cause of the
first failure.

| Change | Three replicas near round 900, MiB |
|---|---|
| Before packs | 298, and 326 at round 2,000 |
| With packs | 413 |
| `malloc_trim` each minute, and freed blocks of up to 32 MB kept. A wrong guess | 437, and 515 at round 1,200 |
| The same, with blocks over 1.2 MB mapped. Chosen | 315, and 345 at round 2,000 |

Every request also left a reference cycle: a timer handle's context referred to the inactivity timer that
owned it. Removing it cut a minute's garbage from 80,000 blocks to 7,000, and hardly changed the memory.

The check's own list of faults had one that restarts a replica, which hides a leak. Without it, 3,000 rounds
gave 302, 331, 341 and 354 MiB by quarter with seed 13, and 306, 333, 347 and 341 MiB with seed 31. The banks'
descriptors were 52 in the first and the last quarter of both. Seed 13 passes but was still rising.
