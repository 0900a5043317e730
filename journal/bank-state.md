# A bank's state: damage, restores, erasures and clocks

Models testing release 0.4 lost examples and spooled records through one flipped bit, one wrong clock reading and the advised restore, and got
erased customers back in four ways. Each store had its own idea of "missing", and an erasure was an action that ran once. The options below were
compared by reasoning about their failures; only the chosen ones were built and timed.

## Damage

| Option | Why not |
|---|---|
| Refuse a store whose record is damaged | Nothing is deleted, but one bit stops the bank, and the topic's retention runs meanwhile |
| Rebuild the record from the parts or segments | Offsets, models and the label log are only in the record. Without the log, old fraud would train as legitimate |
| A part's checksum in the record | An erasure rewrites a part in place, so a kill before the commit would look like damage |
| **A second copy of each record, and a checksum inside each part** | Chosen |

The copy is written second and before any deletion, so either file describes parts that exist. A damaged part stays listed, and fails when it is
opened. Leaving it out would have made the graph store, which has the last copy, take its rows for expired.

Medians of 7 runs (2,000 for the log) on a busy machine:

| | 0.4 | Now |
|---|---|---|
| Write a part of 200,000 rows, 7.5 MB | 22 ms | 34 ms |
| Verify it, once per process, from the page cache | | 1.5 ms |
| Write an index of 100,000 labels | 7.8 ms | twice that |
| Read it | 5.6 ms | 7.6 ms |
| Append to `serve`'s log | 14 µs | 19 µs |

## Restore

Taking "the newer spool" fails in the commonest case: after a lost disk the client starts before the restore, and its new spool has later offsets
but lacks the old rows. So a restore joins the two as multisets of rows, by partition and offset where the parts have them. Examples are not joined,
because two label logs cannot be. They keep `--replace`, and damaged segments are filled in by name.

A backup that refused every damaged state would end all backups of a bank that has no copy of one file. It refuses only to replace a backup that has it.

## Erasure

An erasure has to tell the erased customer from a new one with the same id.

| Option | Why not |
|---|---|
| Block the id for a year | Drops a new customer's records |
| Compare the rows' own timestamps | Tables may have step numbers or none, and new rows are often dated back |
| Block the id until a snapshot lacks it | A standby that was down, or a rebuilt store, never sees that snapshot |
| **Compare the time of delivery: a file's, or a Kafka record's** | Chosen. It needs no state, so applying an erasure again is harmless |

That makes the erasure's own time matter. It is at least the latest version's, record's and delivery's, against a clock that is behind. If it is far
after those, and later proves to be in the future, its cutoff is corrected. My first version corrected any erasure. With the bank's and the replicas'
clocks both behind, that would have voided good ones.

Equal keys were stored four times. Once each, the replicas' 1 MiB holds about 95,000 ids. Erasing one id from a log of 300,000 lines takes 2.5 s, of
which writers wait only for the last lines.

## Time

Checking the wall clock against the latest version only at expiry leaves the stamps wrong: examples captured under a clock that was behind would expire
at its correction. So stamps and expiry both use `RetentionClock`. I first stamped all examples of a snapshot with its `recorded_at`, which made a
second capture after a restart indistinguishable from the first.

## What a review of these fixes found

A model that read the change showed seven faults, with scripts. All have tests in `tests/client/state/`.

- The upgrade applied old erasures to a reused id's later examples: 8,000 became 6,437. A store of 0.4 now loses only those of snapshots before each erasure.
- I compared row orders by their number of ingests, and gave a joined spool the backup's id. Both took one store for the continuation of another. Each has a random id now, and a restored spool a new one.
- A backup of 0.4 has no inventory, and counted as empty. It is kept once.
- A repair deleted the graph store, which had the only copy of a held table. It stays now.
- Expiry also waited for the wall clock, so a clock that was ahead at the first start extended the retention for good.
- An erasure's correction was bounded by delivery times from the same wrong clock. Only the replicas' time bounds it now.
