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

## An exact cache of messages, not adopted

I had guessed that a payment changes the messages of few of those 58 nodes. It changes most: an ordinary partner has the paying account
in its sample, and so reads its degree. `benchmarks/alternatives/payment-message-cache.patch` applies to 71295b31. It keys a message
by its node and by the endpoints that its sample has, so a hit is exact. After 40,000 payments at 1M accounts, 9 of 58 messages were hits,
and a payment in a batch took 450-490 microseconds against 730-780, on a busy machine. The test repeated some payments. That gain does not
reach the target, costs 88 MB per worker, and shrinks with the bank's size, because each graph version empties the cache.

Kept from that attempt: calling the compiled overload directly, without Numba's search for the types of about 60 arrays. The profile of the
kernel is flat: describing partners takes 20%, drawing the hubs' samples 16%, and nothing else over 5%.

## Not tried

- Reading the partners' messages from the running client's table would leave 2 nodes to encode. Replies would then differ from `predict`.
- An HTTP server with less work per request than aiohttp.
- With loose ids, `id_format` or `account_bank`, an external counterparty's id still goes through DataFrames.

## Checks on real processes

1,371 requests, one at a time, were all answered through a kill of the client, an `erase`, its restart and the stop of the replicas.
The erasure changed the scores, as a new epoch should, and no deleted state file stayed mapped. A part that was delivered just
before the kill was not yet served when the restarted client was stopped 13 s later; the cause was not examined. A burst of 20,000
requests on 3,000 connections got only 200 or 503, and the log had one valid line for each 200.
