# Serving payments

## Problem

The target is a p99 of 5 ms at 5,000 payments a second on 8 cores. [docs/serving.md](../docs/serving.md#speed) has the present figures.
The sections up to [Threads on one queue](#threads-on-one-queue) describe the first design, which missed it: 70 to 256 ms at 1M accounts with
7 workers, and saturation at about 4,000 a second with 4.

## The first design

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

## Checks on real processes

1,371 requests, one at a time, were all answered through a kill of the client, an `erase`, its restart and the stop of the replicas.
The erasure changed the scores, as a new epoch should, and no deleted state file stayed mapped. A part that was delivered just
before the kill was not yet served when the restarted client was stopped 13 s later; the cause was not examined. A burst of 20,000
requests on 3,000 connections got only 200 or 503, and the log had one valid line for each 200.

## Threads on one queue

The exact payment is bound by memory. At 8M accounts it encodes 57 nodes, with 2,150 transfers and 1,550 distinct partners of theirs: about
17,000 random reads. A Zen 5 core completes one in 5 to 12 ns at best, and its latency is 300 ns. It took 570 to 930 microseconds on a busy machine:
24% gathering the transfers' columns, 21% describing partners, 13% searching the index, 10% drawing the hubs' samples. So I first kept
the scores exact and attacked the queueing. Each step has the commit on main whose subject is given.

| Design | Result |
|---|---|
| One process. Its threads wait in a kernel on one pipe, without the GIL ("Serve from one process...") | 40M accounts, beside the client: 1.0 to 1.1 ms of CPU per payment. 10.5 ms at 1,000 a second, and saturated at 5,000 |
| The same with kept messages ("Keep the partners' messages...") | The threads' share fell from 730 to 190 microseconds, at 8M and 4M. At 40M the one event loop saturated at about 4,400 a second, sharing its GIL with the encoding. 7 ms at 1,000 |
| **Stateless HTTP workers before those threads** ("Answer HTTP in stateless worker processes...") | 1M accounts: 2.4 to 4.3 ms at 5,000 a second, and 3.3 to 4.0 ms at 10,000. 0.31 to 0.40 ms of CPU per payment |

I had expected one event loop to suffice, from 30 microseconds per request of a bare protocol. The real one took 120 to 210 on Zen 5, because each
request finds cold caches and wakes two threads; its profile was flat. The last design also loads each state once, not once per worker. A worker
has 0.1 GiB, where it had 0.5 GiB at 1M accounts and would have had about 3 at 40M.

**HTTP.** CPU microseconds per request of a server that does nothing else, at 5,000 a second, two runs each:

| aiohttp's application | Its low-level server | uvicorn with httptools | httptools on a bare protocol |
|---|---|---|---|
| 136, 130 | 121, 114 | 90, 93 | 29, 29 |

`serving/http.py` uses httptools under asyncio's streams, which supply the flow control. llhttp leaves the body unread after an `Upgrade`
header, which Java's client sends by default, so the head is parsed again without it.

**Time slices.** Beside the client, a woken thread waited for the end of another's 3 ms. Since Linux 6.12 a shorter slice preempts. The p99
at 5,000 a second beside the client, one run each at 1M accounts: 8.6 ms with the default, 5.9 with 1.5 ms, and 5.1 with 0.3 ms and three workers
for four. `SCHED_IDLE` for the client's passes was rejected unmeasured: on a loaded machine, such a thread would starve while it holds the GIL.

**Whose messages.** The client has the same table. Sharing it was rejected unmeasured: in a file it writes 2.8 GB per version at 40M accounts,
shared memory has no huge pages by default, and a client without live scores has none. A lazily filled table cannot help, since the busiest tenth of the
accounts are under half of the partners. The price of the server's own table is a second encoding of each version, and up to 200 bytes per node.

**No gain:** non-temporal prefetches (8.5 to 7.0 ns per read in a loop, but no better in a payment or a pass, in three alternating runs), and reusing the
index ranges in the search for the newest transfers (a ratio of 1.01 in 40 alternating pairs).

**At 40M accounts** the last design has 2.2 ms alone and 12 ms beside the client, whose passes then never stop; the p99 of each 5 s was 4 to 19 ms. The CPU time per payment
rose from 0.39 to 0.65 ms, with the encoding of the next version. Whether the rest is the scheduler or the shared caches was not examined. A benchmark ran on 8 other cores meanwhile.
