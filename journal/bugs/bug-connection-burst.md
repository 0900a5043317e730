# A burst of connections made banks repeat their handshakes

K26, found by a model running benchmarks. [Earlier attempts](bug-long-history-and-memory.md) found the cause. **Fixed.**

- **Symptom.** When 1,000 banks connected to one busy replica at once, that round took up to minutes.
- **Cause.** The replica began all handshakes in one iteration of its event loop, and sent no interim reply meanwhile.
  Connected banks then timed out too. It also answered the ClientHello of connections that were already closed.
- **Fix.** `HandshakeQueue` begins 16 handshakes per iteration, round-robin by address, and skips closed connections.
  A limit on the handshakes *in progress* was not written, because silent connections would hold it. No other batch size was tried.
- **Cost.** One more iteration of the event loop per connection. A peer or an operator that shares the banks' address, as behind
  a load balancer, waits in their queue.
- **Tests.** `tests/coordinator/http/test_handshake_queue.py`. All fail without the fix.

Every round that finished, with one replica whose event loop was pinned to one core, 1,000 new connections from three processes, and a load average of 70 to 90
on 32 cores. The variants alternated, and other programs used the same cores.

| Core | Code | Round, s | Connections | Replica's CPU, s |
|---|---|---|---|---|
| No added load | Before | 35, 37, 53 | 5,481 to 6,198 | 23 to 30 |
| | After | 13, 18, 22, 33 | 2,092 to 3,872 | 9 to 14 |
| Shared with a busy loop for up to 100 s | Before | 161 | 15,885 | 69 |
| | After | 29, 37 | 3,931 and 4,318 | 12 |

With three busy loops, the earlier code was stopped after more than a minute, and the new code was not run.

**Left by that.** A bank that waited in the queue for over 2.5 s connected again, and the replica cannot send it an interim reply before its handshake.
A longer timeout would slow the failover from a dead host.

## The bank keeps its attempt

A timeout now moves the request on, but leaves the connection attempt running. The next request to that replica takes it over, unless it is
10 s old, so the failover is as fast as before and the bank keeps its position in the queue. Only banks and operators do this: a peer's stale attempt
could delay a recovery.

That alone left 63 handshakes for 30 banks. Batches grew with the previous iteration's time, so handshakes of 150 ms kept them at 16, and
connected banks timed out. A bound on the iteration's time was tried, but gave one handshake per iteration to a loop that is busy with other work. The
spacing now follows the measured cost of a handshake. The test passes and has lost its mark. Each half was not run alone on real processes.
