# The API's HTTP server

## Problem

With the weighting out of the way (round-latency.md), every replica's event loop was saturated
during a round. In `perf`, 38% of a replica was the Python interpreter. aiohttp starts a task per
request, passes it through a middleware chain and a response writer, and copies each body three
times: our transport joined the TLS records, the parser sliced them, and `read` joined them again.

## Options

| Option | Outcome |
|---|---|
| Trim our own middleware, and keep aiohttp | At most 8% of the loop, by the profile. Not built |
| A fast path for the two requests of a round, beside aiohttp | Two servers, and authorization written twice. Not built |
| One request per round: the reply to the update is the next version | Saves a quarter of the loop's Python. But a bank would have no receipt for up to 5 minutes, and would upload again after every failover. Not built |
| A server for the subset of HTTP/1.1 that the API uses | Chosen |

The subset is small because mutual TLS comes first: no proxy is in front, so there is no request
smuggling to defend against, and every body has a `Content-Length`. Anything else is refused and
ends the connection. The three files replace aiohttp's server and our adapters to it; aiohttp
remains the client of etcd's gateway and serves the local dashboard proxy. The commit "Run the
weighting in a child process, while updates arrive" is the last with aiohttp's server.

## Results

CPU time of the event loop's thread per round, in ms, for the three replicas. Two alternating runs
at 64 KB and one at 1 MB, on a busy machine. The first replica aggregates.

| | 1,000 clients, 64 KB | 400 clients, 1 MB |
|---|---|---|
| aiohttp | 205-217, 241-254, 217-232 | 651, 567, 474 |
| This server | 178-187, 202-206, 182-187 | 496, 379, 303 (with large writes in threads) |

The profile had promised a third at 64 KB, and the gain is a sixth. The rest of the 0.5 ms per
client is flat: TLS and the kernel 0.23 ms, SHA-256 and the norm 0.05 ms, and no Python function
above 0.02 ms. With 400 clients at 64 KB the round time did not change measurably, because that
round is a chain of latencies and the loops are idle half of the time.

## Back to aiohttp

A bank's security review has to read whatever faces the network, and a proxy or a load balancer may
now be in front. Our server, client and TLS transport were therefore replaced by aiohttp on uvloop;
6a1ceb8 has the old path. What remains ours is the inactivity timer, which watches aiohttp's
connection, and one line that writes an interim reply.

CPU time of the server's event loop per request, in microseconds, with 100 connections. One run each
on a busy machine, where repeats differ by about a quarter:

| | Upload, 64 KB | Download, 64 KB | Upload, 1 MB | Download, 1 MB |
|---|---|---|---|---|
| 6a1ceb8, which encrypts large writes in threads | 278 | 163 | 1,898 | 144 |
| aiohttp, chunks of 128 KB | 252 | 175 | 1,722 | 1,603 |
| With glibc's thresholds raised | 312 | 235 | 1,989 | 1,283 |
| With those and chunks of 256 KB | 272 | 172 | 1,654 | 1,103 |
| With those and a 1 MB read buffer | 320 | 244 | 1,684 | 1,510 |

Only the chunk size was kept. Writing in chunks also avoids most of the memory that
tls-transport.md found: 1.3 GiB at 1,000 clients and 1 MB, and not 2 to 3. Handshakes are back on the
event loop, so a client now allows one twice its inactivity timeout.

The first comparison with Flower gave only 1.4 times its speed at both sizes. aiohttp was the wrong
suspect. The pacer queued transfers on an `asyncio.Lock`, which admits one waiter per iteration of the
event loop, while each iteration also read many uploads.

| Median round at 1,000 clients, one run each | 64 KB | 1 MB |
|---|---|---|
| 6a1ceb8, on a contended host | 0.70 s | 4.2 s |
| aiohttp, and the pacer with a lock | 1.43 s (1.44 times Flower's speed) | 7.8 s (1.39) |
| All covered transfers admitted at once; chunks of 256 KB; bodies joined in a thread | 0.95 s (2.02) | 6.6 s (1.61) |

The floor is 2 at both sizes, so 1 MB missed it. A trace showed 100 updates waiting for three batches,
each of whose transfers took many iterations of the loop. With 400 clients at 1 MB on a busy machine,
up to ten full batches took the round from 3.06 to 2.78 s, and a 1 MB read buffer to 2.09 s, while the
load was falling. Run one after the other, that version took 2.31 s and 6a1ceb8 2.22 s. It has not
been run beside Flower.

The longer handshake timeout at first applied to open connections too. Failover then added 3.0 s in
the median, and 1.9 s after the fix (five losses each, on a busy machine; at most 2.03 s).

## The 1 MB floor

With ten batches in flight per replica, alternately with commit 6a1ceb8 on 32 idle cores, 1,000 clients:

| | Median round of each run, s | Server CPU per round, s | Peak MiB |
|---|---|---|---|
| 6a1ceb8 | 3.55, 3.35, 3.33 | 13.3 to 16.0 | 440 |
| c28d513 | 10.62, 7.16, 5.68 | 16.7 to 30.4 | 1,700 |
| Flower | 10.56, 9.68, 9.57 | 5.0 to 6.2 | 6,360 |

So the guess that the number of batches was the limit was wrong. In two of the runs CPU grew by a quarter
while the round doubled, which points to waiting, perhaps in the pacer, more than to aiohttp.

A trace confirmed it. A replica took its peers' stalled event loops for a slow link, dropped to 2 MB/s, and
was left out (congestion.md). Windows replaced the rate. On 32 idle cores:

| Commit | 64 KB, s | Last accept to commit, s | 1 MB, s | Peak MiB at 1 MB |
|---|---|---|---|---|
| 6a1ceb8, one run | 0.59 | 0.10 | 3.24 | 433 |
| 342ac09: windows; no join on reads; freed blocks kept | 1.07, 0.96, 0.90 | 0.22 to 0.27 | 7.29, 4.76, 5.10 | 1,145 to 1,573 |

A third of the loss at 64 KB is therefore not aiohttp's: the detector has grown, and its scoring lags behind
the uploads. Testing the parent's windows before the updates arrive cut that scoring from 391 to 205 ms of
CPU time, and added 143 ms to the preparation, which overlaps the downloads.

Commit d505d1b has that, leaves waiting uploads in the socket, and starts 256 MB of downloads at once. It ran
alternately with Flower on a host that was heavily contended in the first two runs, so these three changes
are not separated.

| Model | fedspectra, s | Flower, s | Speed-up |
|---|---|---|---|
| 64 KB | 1.27, 1.06, 1.01 | 2.30, 2.12, 1.94 | 1.81, 2.00, 1.92 |
| 1 MB | 6.36, 5.51, 4.19 | 13.37, 11.23, 9.40 | 2.10, 2.04, 2.24 |

1 MB meets the floor narrowly, in a sixth of Flower's memory, and 64 KB misses it. The commit there takes
0.19 to 0.24 s, and encodes, hashes and replicates a detector state of 5.7 MB. That is the next thing to try.
