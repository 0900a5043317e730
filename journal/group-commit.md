# Recording accepted updates

## Problem

An update needs a majority fsync and an etcd transaction before its receipt, and a round has
1,000 of them. One file and one transaction per update would be 2,000 fsyncs per replica at about
0.3 ms each on the fastest disk measured, and 1,000 raft proposals through the JSON gateway.

## Options

The first two were rejected on these counts and never built.

| Design | etcd writes per round | Why not, or why |
|---|---|---|
| A transaction per update, comparing a per-client high-water mark | 1,000 transactions | Too many round trips; each is 30 ms between sites |
| A transaction per batch, with one key and one comparison per client | 2,000 keys | One duplicate fails the whole batch, and every replica decodes every key |
| One key per batch; the first record of a client wins | About 20 keys at 64 KB, and 130 at 1 MB | Chosen |

## The chosen design

- A batch is one segment file: the request bodies, concatenated. Its etcd record has each body's
  offset, SHA-256 digest and XXH3 checksum. A read checks XXH3, because SHA-256 runs at 2 GB/s
  here and would add 0.5 s to the aggregation of 1,000 updates of 1 MB.
- The transaction compares only three keys: the head, the enrollment and the incarnation. Two
  replicas can therefore record the same client in one round. The state machine keeps the earlier
  record, and a receipt is always read from the state, never from a transaction's outcome. That
  removed all special handling of timeouts and lost races.
- High-water marks are not stored. An update that is not stale can only have counted in the last
  `staleness_limit` versions, so the marks are read from those manifests.
- The incarnation key closes a gap that the comparison of the head leaves. Replica B acknowledges
  a segment, loses its disk and catches up; only then does the paused replica A record the
  segment, which now has one copy. Every start changes the key, so A's write fails and A stores
  the segment again.
- A segment goes to the aggregator and to as many other peers as a majority needs. The remaining
  copies are made only if the round lasts 10 s or a replica is unhealthy.

## What went wrong

- A replica that was still aggregating a round began to preload the next one, which reset the
  shared cache and crashed it. The fault tests found this within minutes.
- Version blobs went to every peer without a bound, so a paused peer collected five connections
  per version. The soak showed it as a growing descriptor count.
- One batch in flight instead of three was slower (0.90-0.94 s against 0.83-0.87 s a round), and
  six were no faster at 1 MB.
