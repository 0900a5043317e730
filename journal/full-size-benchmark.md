# The full-size benchmark

**Problem.** `benchmarks.multi_site` ran simulated clients on snapshots, several per process, with rounds back to back. It could not show what a first run of 400
complete clients did: evidence that was discarded, and histories that overflowed the mailbox. That run's scripts checked no receipt and injected no fault.
`benchmarks.full_size` replaces both. `multi_site` keeps the banks without graphs.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| How a client is observed | Wrappers around nine methods. A missing method or parameter raises at the start, so the test fails | Log lines, which have no phases. The recorder of `tests/faults` stores every body |
| Where mailbox bytes are counted | At the connection pool. That needed no change when the mailbox got a second lane | At `post_to_mailbox`, which no longer sees the histories |
| When a replica is killed | Its supervisor polls the status every 20 ms, and kills it once a tenth of the banks have reported. All four kills below came after 3 updates | A fixed delay, which misses uploads of under a second |
| When clients are killed | When their machine's first update is ready | At the previous commit, tried first: all were back before the round, so no upload was interrupted |
| A round's start | The time that the replicas announce | The first training, which hides a late start |

The first tracer imported the client before the command had limited the allocator's arenas and frozen the imported objects. The present one keeps the command's order.
Output is 12 KB per bank and 65 KB per machine for half an hour, under Zstandard.

## The scenarios on one machine

Each is one run on 4 cores, with rounds of 100 s and 60 rows per account. B and C shared their cores. The clients queued for CPU, so the times say nothing about the limits.
Most banks had 20,000 accounts and about 225 rows per part. Such a client needed 0.55 GiB, and 0.9 GiB for its first live part.

| Run | Commit | Banks | Scenarios | Parts until the flag |
|---|---|---|---|---|
| A | c2f58632 | 30 | All five | Copies 2, phantoms 3, a 20% drop 4. Of nine banks with the shared drop, two after 3, and seven not by then, when the run ended |
| B | ddb47fff | 16 | The shared drop, the large part | Copies 2. The shared drop: four banks after 2, one after 3 |
| C | 8a65cbe7 | 16 | Both kills, the restart | Copies, phantoms and a 20% drop 2. A 50% drop at a restarted bank 3 |

The checker found no violation, and no healthy bank was flagged. etcd changed its leader once, in C, when that was killed.

- In A, the loss of the only mailbox delayed matching's first evidence by 6 to 9 rounds at 20 banks. In C, with a mailbox per replica, it took 3 rounds, as in B without a fault.
- A restart costs matching more than its downtime, because only an append starts an exchange. In C the six restarted banks had no matching evidence for 6 rounds, or two slots.
- Matching repeats an unchanged verdict once per slot. With rounds of 100 s that looks like a delay of two rounds, which was at first taken for late evidence.
- Phantoms of 17% were reported as 18 to 20%. Drops of 20% were reported as 9 to 21%. No flag came from matching: counts or the bank's own table were earlier.
