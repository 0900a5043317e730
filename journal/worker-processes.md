# Rounds of 10,000 banks: HTTP workers, forked scoring and batched records

[The earlier entry](ten-thousand-banks.md) left a round of 21 s, a failover of 123 s more, and a restart of 240 s.
Figures marked *loaded* are single runs on a machine that other work kept at a load of 25 to 110. They rank
options, and their times are too noisy to state a gain. The others are from an idle 32-core machine.

## The profile

At 1,500 banks (loaded), a replica's one event loop spent 1.6 ms per upload and 0.6 ms per download. With 40% of
10,000 banks that is 9 s. A TLS handshake took 7 ms on each side with OpenSSL 3.0, so the first version of
10,000 banks took four minutes there. The weighting process took 0.3 ms per update. The scrubber hashed a whole
version twice a second: 40 MB at 10,000 banks.

## Where TLS and HTTP run

| Option | Outcome |
|---|---|
| Handshakes in threads | Not built. uvloop owns the memory BIOs, so it needs a TLS transport of our own, and leaves HTTP and validation in the loop |
| Workers that only relay decrypted bytes | Not built. It doubles the descriptors, and leaves aiohttp in the loop |
| Workers with a copy of the state, which answer downloads | Not built. Revocations, readiness and checkpoints would each need a protocol between the processes |
| Workers that parse and validate, and ask the replica's handler | Chosen |

- The handlers did not change. A worker decides nothing, not even an interim reply, so a paused replica is silent.
- A frame is one pickle of an iteration's messages, so the model is copied once for up to 128 downloads.
- A body is read only when the handler asks, which keeps the memory budget. Bodies up to 16 KiB go with their head.
- Peers stay in the replica: their probes measure its loop, and segments would cross the socket pair twice. A
  certificate is known only after the handshake, so a peer names itself in ALPN, and the replica peeks at that.
- Workers start at 500 banks, or at 250 waiting handshakes, because a restarted replica does not know its size yet.
- Workers first ran at niceness 5, to protect etcd. In a loaded run a round then took 24 s. The cause was not
  isolated from the second connections below, but the niceness had no measured benefit, and was removed.
- A field that could not be pickled was added to `Identity` later, and every request hung without a log line.
  Such a failure now ends the worker, with a traceback.
- A paused worker was never replaced, and its replica still looked ready. The replica now pings each one.

## Each change

| Change | By itself |
|---|---|
| HTTP workers | 1,500 banks, loaded, CPU-seconds of a replica with 40% of them: uploads 1.0-1.2 to 0.5-0.7, downloads 0.4 to 0.2, the first round 6.8 to 1.5 |
| Window findings of unchanged records are computed before the round, and selected with NumPy | Scoring 10,000 updates: 2.5 to 1.6 CPU-seconds (loaded), with identical bytes |
| A float16 table in place of NumPy's cast | 72 to 24 microseconds per update, in validation and again in the sum |
| A backlog is scored in up to four forked processes | Not timed alone. The records cross as JSON: `omit_defaults` compares floats by identity, so a decoded record can encode differently |
| The next replica prepares a paced round too | Takes 1 to 2 s of preparation out of a takeover. Not timed alone |
| `RoundState` derives its sums from the previous state | Removes four passes over all banks per record. Not timed alone |
| Partial batches start 0.5 ms apart per earlier record, not 10 microseconds per bank | By arithmetic, 1,500 records in a round of 200 s instead of 6,000. Every transaction makes etcd read all of them |
| Deferrals and stale refusals share a record; held updates are checked by one task | 600 notes took at most 4 transactions instead of 600 |
| Mailbox requests are forwarded in batches | Beyond 10 concurrent ones, each had opened a TLS connection. Found by reading |
| An untrained upload polls on a second connection after three timeouts, not 2 s | Otherwise a handshake per unlabelled bank and round. Found by reading |
| The averager downloads without entries | Each missed version cost the replica a pass over its manifest, about 0.2 s. Found by reading |
| Scrubbing is bounded in bytes | It was a tenth of a replica's samples at 1,500 banks |
| The User-Agent is matched once, and routes were cached | 52 to 41 microseconds for a mailbox request, 90 to 98 for a download: noise. The cache was removed again |

## Stragglers in a paced round

A bank whose update was one round late counted as punctual, so every second round waited a quarter of the interval
for a bank that needs longer than that. Dropping the wait was rejected: the largest banks are the slowest, and
would be scored in every second round only. Now the clock notes how long a late update took, and the round omits the
wait only if every missing bank needed longer than the round would last. A bank that fits the quarter is still waited
for. The benchmark's interval went from 12 + banks / 300 to 12 + banks / 1,000 seconds. At the former 45 s its
stragglers (10 s) fit the quarter, and by this rule every round would last 10 s.

## The weights with a long tail

`python -m benchmarks.quality.long_tail`: three banks of 60,000 accounts, and 36 of 300, of which half have no labels.
The tail has 46% of the weight. AUPRC of the large banks, seeds 100, 101 and 102:

| Consortium | 30 rounds | 100 rounds |
|---|---|---|
| Without the tail | 0.699, 0.732, 0.742 | 0.714, 0.744, 0.751 |
| With it | 0.685, 0.727, 0.730 | 0.709, 0.744, 0.746 |
| With it, unlabelled banks at almost no weight | 0.695, 0.735, 0.735 | |

Seeds 1 and 2 gave +0.007 and -0.007 at 30 rounds. At 100 rounds the tail's own AUPRC was 0.525, 0.637 and 0.649, against
0.509, 0.612 and 0.649 from the large banks' model. The guess that the tail's median norm would clip the large banks was
wrong: all norms were 0.65 to 1.55. Unlabelled banks shorten the step, which costs a few rounds and little quality, so
the weights did not change. The quorum counts accounts, which the tail does not move.

## Results

`--banks 10000 --quick`, with two measured rounds per run. The starting figures had other traffic and a loaded machine, and
the two versions were not timed alternately.

| Run | Rounds, s | Failover, s more | Restart, s | GiB | CPU-seconds per round |
|---|---|---|---|---|---|
| Target | 5 | 10 | 45 | 6 | |
| Still with a pause of 0.1 T for stragglers | 9.5, 8.0 | 1.2 | 30 | 3.7 | 73 |
| Final | 8.9, 6.7 | 1.4 | 29 | 3.8 | 72 |
| Final | 8.0, 7.7 | 2.0 | 33 | 3.7 | 69 |
| Final, without the mailbox | 8.1, 6.2 | | | 3.7 | 61 |

Of a round of 6.7 s, the uploads take 4.1 s, the seal to the first download 1.6 s, and the downloads 1.0 s, in which the load
generator is saturated. In the first round of each run etcd used about twice the CPU, probably for the periodic check of its
state. The second version, whose reports have 24 intervals, took 12 to 17 s. etcd lost its leader in one of the three runs with
faults; the run did not record whether that was at the kill.

On the tests' relay at 50 Mbit/s (300 banks, loaded, alternately), a round took 5.7, 5.7 and 6.7 s before, and 5.7, 5.6 and 6.0 s after.
Banks uploaded 300, 304 and 300 times before, and 321, 301 and 311 times after.

## Left

[The critical path](critical-path.md) and [three sites](three-sites.md) followed this list.

- **The round misses its target.** A replica's own loop spends about 1.2 ms per bank, on two to five requests, and its profile
  is flat. Workers would have to write and replicate the segments, and forward mailbox requests themselves.
- Beside Flower the speed-ups are 2.3 and 1.5, where the targets are 3 and 2.
- Nothing was measured at 1 Gbit/s, or in three sites.
- A bank still abandons a connection that waits for its handshake. A batch of handshakes grows with the previous iteration's
  time, so by reading, handshakes above 12 ms keep it at its maximum.
- An entry is bounded at 256 KiB, but 12,000 such entries were not run, and would exceed 6 GiB. The largest manifest had about 130 MB.

## What did not work

- **Batched notes first looped.** A note that arrived during the pause before a write was written one call early, and a second
  update of the same bank replaced it before its sender looked. A call now takes its notes before it waits.
- **The sum in threads.** Groups of 8 updates in 4 threads took 0.2 s instead of 0.74 s without reading files. With the
  reads and checksums they took 1.1 to 2.4 s against 1.4 to 1.6 s (loaded): the GIL changes hands too often.
- **float16 by shifting bits** takes 11 microseconds, but yields subnormal numbers, which a thread that flushes them loses.
