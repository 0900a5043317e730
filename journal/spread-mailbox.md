# A mailbox at every replica

## Problem

In the [full-size run](full-size.md) of release 0.4, 5.6 GB of histories passed through one replica. It dropped what exceeded 1 GiB without a word, and grew
by 1.7 GiB. Two thirds of the requests were forwarded to it one batch at a time, counts behind histories, and took 0.3 to 1.5 s.

## Options

With `T` bytes and three replicas, the busiest link receives:

| Queues at | Busiest link | Why not |
|---|---|---|
| One replica (0.4) | 1.0 T | The problem |
| The sender's replica, read by each recipient from every replica | 0.4 T | Three requests and connections per idle bank. The cursor of 0.4 cannot name three positions |
| The sender's replica, fetched by the recipient's | 0.64 T | Every read waits for the most distant replica, or replicas must announce who has mail |
| The recipient's replica, all items relayed | 0.64 T | Only that factor: `benchmarks/alternatives/mailbox-relayed-histories.patch` |
| **The recipient's replica; small items relayed, histories posted there** | **0.4 T** | Chosen |

These figures are computed. The shares are 0.2, 0.4 and 0.4, because a bank's host is the replica that it already prefers, and the aggregator has half as many banks.
So a read is local, and needs no table of locations and no new cursor. The relay holds nothing: it splits a request by host and returns the hosts' refusals.
Replicas copy each other's members once a second. The recipient sees a lost queue by its new `mailbox_id`, and asks for what it lacks.

**Bounds.** Fixed quotas fail at both ends: 1 GiB over 10,000 recipients is 100 KB each, and generous quotas let 30% of absent banks fill the memory. The bounds are
therefore shares of the free bytes, like the dynamic thresholds of a switch's shared buffer (Choudhury and Hahne, 1998). Each bulk request names the
recipients of the next, so a refused history is not uploaded in vain.

**Pacing** reuses `TransferWindow`, which follows the probes' delay. While a round's transfers wait, it admits two batches a second.

## Measurements

`python -m benchmarks.mailbox`: 400 banks with the real `CounterpartyWorker`, histories whose sizes span a factor of 140, and three unchanged replicas, 30 to 80 ms apart.
One run each. Replicas, banks and the packet relay shared 4 cores, so **the times at 1 Gbit/s show that machine's limit,** and not the links'.

| 2.4 GB at 1 Gbit/s, rounds of 30 s | Before | After |
|---|---|---|
| Into the three links, MB, rounds included | 1,126, 1,506, 2,359 | 674, 1,087, 903 |
| Growth of each replica's peak RSS, MiB | 543, 980, 1,251 | 230, 365, 431 |
| Banks that had processed all histories when the run ended after 70 s | 0 | 157 |
| Banks that got all items of the round before the start | 66, after up to 85 s | 400, within 5.5 s |
| That round, s | 7.9 | 7.1 |
| The three rounds during the start, s | 16.0, 12.5, 13.7 | 10.0, 8.4, 8.1 |

At 50 Mbit/s, with 1.6 GB and rounds of 45 s, a round took 14.2 s before the start and 14.1 to 16.9 s during it. The replicas grew by at most 215 MiB, and etcd kept its
leader during the start. It had been transferred once in the cold first round, in which a replica counted as slow. 158 banks had all histories when the run ended after 197 s.
The rounds took 75 s of that, and the busiest link needs 102 s. The earlier code was not run at this rate.

Six complete clients with rounds of 50 s finished their start in the round after the first append. Every bank's next part had matching evidence in its own round.
Ten banks of 0.4 had count scores in every sampled update while the replicas were upgraded one at a time, with half of the banks upgraded, and with a replica killed and restarted.

**Cost.** At 10,000 banks, `Mailbox` alone needs 0.7 to 1.0 s a round where it needed 0.45 s, now divided among the replicas. The busiest has about 0.36 s. The bytes per pair
cost cache misses; inlining their updates gained nothing. An idle bank sends no further request.

With HTTP and routing, only 1,500 banks fitted the 4 cores (`python -m benchmarks.consortium --banks 1500 --quick --no-faults --interval 8 --straggler-share 0`):

| | Round, s | Replicas' CPU per round, s |
|---|---|---|
| Before | 3.8, 4.0, 4.0 | 12.3, 12.3, 9.7 |
| Four batches in progress per host, without a pause | 6.9 | 14.4 |
| Further batches only for requests of 8 KiB, and 30 ms between small ones | 4.0, 4.4, and one run stopped after 70 s | 13.1, 9.5 |

The other runs took about 50 s, and the stopped one left no log. The measurements above predate this last change.

## What failed

- **A `Transport` per host, with its usual failover.** 1,600 connections opened at once, timed out after 1.25 s, and repeated their bodies without admission. Handshakes took
  10 s, and the replicas had not recovered after four minutes. Now a bank has one writer, each request is one attempt with a timeout of 10 s, and a failure asks for admission again.
- **Polls on the round's connection.** The long poll occupies it, so each poll cost a handshake: over half of the banks' CPU samples.
- **A lock in front of the window** admitted one transfer per iteration of a busy event loop. With that and the handshakes, a replica received about 1 MB/s.
- **Polls after every round** were dropped once the comparison had moved before the round's start.

## What stands in the way

- The limit of 7 s was not approached. The replicas used 110 s of CPU during the start and its rounds, and the busiest 40 s on its one event loop, mostly in TLS and HTTP.
- The window's cap of 4 MiB allows about 50 MB/s per replica at a round trip of 80 ms.
- A pair's counts wait for that pair's history, since an item that overtakes it would count as a loss.
