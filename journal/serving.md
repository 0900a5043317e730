# Serving payments

## Problem

One process saturated below 1,000 payments a second. The target, a p99 of 5 ms at 5,000 a second on 8 cores, is still missed:
[docs/serving.md](../docs/serving.md#speed) has the figures. The bank of 40M accounts was not measured.

## Design

- Worker processes share the address through `SO_REUSEPORT`, and the metrics through shared memory. They share the store's mapped
  files, but each builds its own node table and degrees. Sharing those is not done.
- A payment is one kernel call over a small graph of each account's two hops. Custom networks keep PyTorch. The gains of the
  workers and of the kernel were not measured separately.
- `explain` and `predict --account` spent their time on imports. They now ask the server over a Unix socket, which needs neither the
  token nor a host name that fits the certificate.
- The warm-up scored one account, while Numba compiles again for a batch's memory layout. That is the likely cause of the first
  requests' 5 s. With a batch in the warm-up, the slowest of the first 5,000 requests took 13 to 62 ms in six runs.

## Where the time goes

A payment at 1M accounts encodes 58 nodes, which read 1,500 others. CPU time in a loop, without HTTP:

| Step | Microseconds |
|---|---|
| Resolving the ids | 15 |
| Scoring one payment alone; in a batch | 485; 376 |
| Called by themselves: sampling the first hop; the second; reading those nodes' rows and degrees | 45; 202; 39 |

A saturated worker needs 0.9 to 1.0 ms in all, and a lightly loaded one 1.5 to 1.7 ms. I had guessed 0.5 ms. The difference
from the loop was not profiled.

## Not tried

- A payment changes the messages of few of those 58 nodes. Keeping the others, as live scores do, would remove most of the second hop.
- An HTTP server with less work per request than aiohttp.
- With loose ids, `id_format` or `account_bank`, an external counterparty's id still goes through DataFrames.

## Checks on real processes

1,371 requests, one at a time, were all answered through a kill of the client, an `erase`, its restart and the stop of the replicas.
The erasure changed the scores, as a new epoch should, and no deleted state file stayed mapped. A part that was delivered just
before the kill was not yet served when the restarted client was stopped 13 s later; the cause was not examined. A burst of 20,000
requests on 3,000 connections got only 200 or 503, and the log had one valid line for each 200.
