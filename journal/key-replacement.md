# Replacing keys

## The problem

One leaked replica kit meant a new consortium. The kit holds a TLS key, which joins etcd, reads every
update from the peers and poses as a replica to banks, and the signing key, which forges versions.

The options below were compared by reasoning. Only the chosen ones were built.

## Who authorizes a successor

| Option | Result |
|---|---|
| The old key signs the new one | Its thief can do the same |
| The operator's TLS key, through the API | It is on every machine that runs `status`, and banks cannot check it |
| **The authority's key** | Every kit of release 0.1 has its certificate. A party that missed ten changes needs only the last record, from anyone |

The cost is that the authority's key itself cannot be replaced.

Keys are refused by a list of revoked digests. With a list of allowed keys, a party with an old record
would refuse the very replicas from which it could learn the new one.

## Making etcd refuse a key

| Option | Result |
|---|---|
| `--peer-crl-file` | It lists serial numbers. Each `renew` gives a key another one, and release 0.1 recorded none |
| Remove the member | The certificate still passes, and its holder can name another member's id |
| Trust the peers' certificates | Each renewal would need a running cluster, which an expired certificate prevents |
| A TLS proxy in the replica | Raft traffic would depend on the Python event loop |
| **Each replica's key as a trust anchor** | It covers both directions, and renewals do not affect it |

etcd reads its anchors once, so every member restarts, which also closes the open connections. That
restart skips [admission](safe-rejoin.md): with the replaced replica gone, the other two of three would
wait for it. This is safe because the same process verified the data a moment before.

A replica that was offline can then reach no etcd peer, so it gets the record over HTTPS first.

## Delivering the signing key

Stored in etcd or fetched from a peer, the key is lost with the disks, and a restored cluster cannot sign.
So the record has it, encrypted to each replica's TLS key with HPKE. One transaction then revokes the old
TLS key and publishes a signing key that it cannot read.

Headers are signed when they are served, so the new key signs the old versions too. Accepting the old key
for old versions would let its thief, with any bank's certificate, forge a proof that halts the replicas.
The cost: a genuine proof from before the replacement no longer halts a cluster that has lost that
version. The bank still refuses that cluster.

## An old backup

After the loss of every disk, an old backup brings back the old keys. Banks have the later record, so they
send its sequence number with each request. A replica with a lower one answers 503, and is sent the record.

## Repeating a command

`replace-replica-key` is identified by its request, so a repetition changes nothing. For the other two
keys, a marker file could tell a retry from a new replacement. But a marker that a kill left behind would
make the command do nothing after the next leak. So each run creates another key.

## Measurements

At `dc0468c`, with etcd 3.4.23, 3 replicas and 10 banks running rounds back to back, on one shared 32-core
machine at a load average of 25 to 85. The new kit was started as soon as the command returned.

| Replaced key | Longest gap between commits in each of 5 runs, seconds |
|---|---|
| A replica's | 1.85, 1.29, 1.31, 1.16, 1.08 |
| Signing | 0.46, 0.47, 0.45, 0.47, 0.65 |
| The operator's | 0.51, 0.44, 0.49, 0.53, 0.55 |

The 12 faults of `tests/faults/injection/keys.py` ran in random order twice with 3 replicas and once with 5,
and 7 of them mixed with 14 other faults. Three runs had no violation. The fourth stopped: a forced
replacement beside a stopped replica ended the quorum before the reply, and the command timed out although
it had succeeded. The operator's client now also accepts a replica that serves its record as confirmation.
That seed then passed, and so did 4 of the faults alternating with additions, moves and removals of replicas.

## Edited kits

The guess was that an edited `kit.json` only crashed. On an intact disk, all six tried edits of the replica
list started without a complaint, and a replica left alone in its list took itself for a majority. A
replica now compares its list with etcd's members and its peers' kits. If it is alone in its list and its
disk is empty too, there is nothing to compare, and it starts a cluster of its own.
