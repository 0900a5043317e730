# Moving 1,000 payloads through TLS

This transport was later removed: see http-server.md. Commit 6a1ceb8 has it.

## Problem

At 1,000 clients and 1 MB, one replica peaked at 1.9 to 3.2 GiB although it reads only 128 MiB of
updates at a time. `perf` showed 22% of the event loop in libc, mostly `memmove` and `malloc`.
uvloop's TLS transport keeps a 256 KB buffer and two memory BIOs per connection, which never
shrink, and it encrypts a whole reply before sending any of it. aiohttp and our own handler each
copied the model once more for every download.

## The limit

One core, loopback, 1,000 MiB, blocking sockets:

| | Sender's CPU | Receiver's CPU |
|---|---|---|
| Plain TCP | 0.22 s | 0.11 s |
| `ssl.SSLSocket` | 0.55 s | 0.53 s |
| `ssl.SSLSocket` with `TCP_CORK` | 0.7 s | 0.7 s |

Corking was a wrong guess: it was meant to save a wake-up per record.

## Options

1,000 clients at 1 MB. The first three rows are three runs each on one otherwise idle machine, the
last two are single runs on another, busy one, so compare rows only within a group.

| Transport | Round | Peak memory |
|---|---|---|
| uvloop | 5.0-9.2 s | 2.1-3.2 GiB |
| uvloop, with glibc's trim and mmap thresholds raised | 5.2-8.7 s | 2.3-2.8 GiB |
| aiofastnet 1.2, with those thresholds | 4.0-4.7 s | 1.4-1.6 GiB |
| uvloop | 3.5 s | 1.9 GiB |
| A transport on a non-blocking `SSLSocket`, and replies that share the model | 3.2 s | 0.7 GiB |

aiofastnet reads the `SSL_CTX` pointer out of CPython's private struct, which is too fragile for
the port that authenticates banks, and it was no faster at 64 KB. Raising glibc's thresholds gave
nothing repeatable with the new transport either. The chosen transport is 200 lines and uses only
the standard library's public API. The `baseline` tag has the uvloop version.

## Writes and handshakes in threads

OpenSSL releases the GIL for a whole write, but only for one record of a read, so only writes are
worth a thread.

| Change | Effect |
|---|---|
| Writes with a part of 256 KB or more go to three threads | 400 clients at 1 MB: 1.52 s against 1.61 s (one run each) |
| The same for every write whose parts add up to 256 KB | 400 clients at 64 KB: 0.397 s against 0.381 s. Rejected |
| `TCP_CORK` around writes of 16 to 256 KB | 400 clients at 64 KB: 2 to 9% in three runs. The bulk test above had hidden this: a long transfer fills its packets anyway, while a 64 KB one woke its receiver five times |
| No session tickets | The server's side of a handshake: 1.97 ms against 2.28 ms |
| Handshakes in four threads | See below |

A profile of rounds 5 to 15 had 242 handshake calls that should not have been there. When 1,000
clients connected at once, the handshakes kept the event loop busy past the clients' 1.25 s
timeout. They failed over, which doubled their handshakes, and came back during the next rounds.
On a busy machine that happened in one of three runs (270 extra connections), and in none of three
with the handshakes in threads.
