# Object stores and PostgreSQL as sources

## Problem
Each bank wrote an export job, and a simple one for PostgreSQL lost 100 of 200 rows that committed out of order.

## Object stores
The selection of parts works on a `Directory` interface, so a prefix has every rule of a local directory, and Delta tables.
PyArrow's S3 client needs no further dependency, but gives no ETag. A revision is the size and the time in seconds, and a
reader waits until that second is over. A reader opens a part several times, so objects up to 32 MiB are fetched once, ahead.

| SeaweedFS on loopback; busy machine; seconds | PyArrow's `to_table` | Whole ingest | The same from local files |
|---|---|---|---|
| 100 parts of 75,000 rows, three runs | 0.43, 0.46, 0.63 | 1.35, 1.45, 1.22 | 2.02, 1.07, 1.14 |
| 8,000 parts of 200 rows, one run | 9.44 | 4.92 | 4.6 |
| One more part beside those 8,000 | | 0.6 | 0.21 |

The target of 70% of the library's speed is missed on large parts (32-52%), although that time includes building the graph.
`iter_transfers` does not prefetch, and took 53 s for the 8,000 parts; the ingest does not use it.

A Delta compaction is read like a
correction. Listing the files from before it would avoid that only until the next VACUUM.

## PostgreSQL
| Option (the first three only reasoned) | Why not |
|---|---|
| `xmin` against a stored snapshot | Views have none, and it has no index |
| Wait until older transactions have ended | A session can draw or cache a sequence value before it has a transaction id |
| Query the gaps in the ids again | A filtered view has as many gaps as rows, and times have none |
| **Compare ranges of the cursor with the spool, as multisets** | Chosen. One mechanism covers late commits, updates and deletions, and keeps duplicates for the detector |

A first read of 2M rows took 2.03, 1.83 and 2.12 s, against 1.58, 1.51 and 1.53 s for psycopg's COPY into a buffer
(72-83%). An append of 75,000 rows took 0.4-0.5 s, but 2.5-3.7 s while the refresh passed the large initial ranges,
because each update compared at least one range. The refresh is now paced by time; that was not timed again.

## Kafka
| Option (the first two only reasoned) | Why not |
|---|---|
| A consumer group, with a commit after each fsync | A kill between the two repeats a part, and a rebalance can give a partition to another process |
| Part names that hold the offsets | One name cannot hold hundreds of partitions |
| **Assign all partitions, and store the offsets in the spool's record** | Chosen. The group's offsets are only informative |

Values are spooled as text, so the rules for JSON lines apply and a later option can change their meaning. One invalid value
would set aside a whole part, which nobody can export again. So the reader itself checks each batch, and bisection finds the
records that it refuses. Only their offsets are kept, because `erase` could not search their content. Unlike a database's
spool, a damaged one is not rebuilt silently: the topic may have less than the window.

## Iceberg
The catalog names the snapshot, because the latest metadata file can be uncommitted. PyIceberg lists the files, and the
ordinary Parquet reader reads them by field id. `plan_files` was not used: it reads every manifest at each listing, and omits
the sequence numbers that order label rows. Delete files are refused, as no test could write them with PyIceberg.

## Speed of a first read
Seconds, three runs each, at a load of 27 to 47 on 32 cores. The two versions ran one after the other, not alternately.

| | The library | `iter_transfers` | With the ingest's prefetch |
|---|---|---|---|
| S3, 100 parts of 75,000 rows | 0.16-0.24 | 0.73, 0.55, 0.54 | 0.71, 0.89, 0.60 |
| S3, 2,000 parts of 200 rows | 1.7-2.0 | 7.4, 7.9, 7.7 | 7.3, 7.4, 8.1 |

The guess that `iter_transfers` waits for downloads was wrong on loopback, so the prefetch was removed again. The target of
70% is missed. The next candidates, not profiled, are the two HEAD requests per object and the reader's cost per part.

Spooling 160,000 Kafka records took 1.76, 0.95 and 0.77 s. A consumer that only fetched their bytes took 0.17, 0.19 and 0.39 s.

## Compactions
The detector read no row of a compaction as new, but the report counted the whole table as another full export, and dropped the undated
appends that had not counted yet. A snapshot is now marked as a compaction if the log says so of every new file (`dataChange = false`, or
Iceberg's `replace`) and an order-independent hash of the rows is unchanged. The hash alone would hide a stale export, and the log alone
an append that was compacted before the client saw it. The Iceberg case is untested, because PyIceberg cannot write such a snapshot.

The files are still read. Only reasoned: the ingest could keep the stored parts that a compaction replaces. But `PartReader` reads text ids from a
stored part's file, which VACUUM deletes. The store must instead rename those rows' parts, and a compaction can reorder rows.

## A repeatable comparison, and malformed database rows
`benchmarks.sources` alternates the library, a read and an ingest. Its library side now ends with typed columns, as ours does. The earlier
Kafka baseline only fetched bytes, so the share of the library's speed rose without any gain. At a load of about 20 on 32 cores:

| Seconds | Library | Read | Ingest | Share of the library's speed |
|---|---|---|---|---|
| S3, 100 large parts | 0.32, 0.36, 0.28 | 0.48, 0.57, 0.55 | 1.25, 1.31, 1.15 | 58% |
| S3, 1,000 small parts | 1.12, 0.96, 1.25 | 4.9, 4.4, 4.5 | 1.98, 2.07, 2.11 | 25%; the ingest 54% |
| PostgreSQL | 2.94, 2.82, 2.99 | 3.2, 3.3, 3.2 | 3.5, 3.5, 4.0 | 91% |
| Kafka | 1.46, 1.22, 0.92 | 2.4, 2.4, 2.2 | 2.5, 2.7, 2.5 | 52% |

| Attempt | Result |
|---|---|
| Open an object with its listed size, without a HEAD request | Kept: two requests per object instead of three. Its gain is within the noise: the shares before it were 65% and 36%, at twice the load and with 2,000 small parts |
| Drop the HEAD request after a download | Rejected unbuilt: a CSV object that grew after the listing would be read cut off at its old size |
| `map(Message.offset, ...)` for Kafka's positions | 2.09 and 2.24 s against 2.14 and 2.25 s. Reverted |

Kafka's profile is flat. Beyond the library's 3.5 microseconds per record, checking that a value is one JSON object, reading its position and
time, validating the rows and writing the spool take 2.7, and each serves a promise. The largest bank's 250 records a second use 0.2% of a core.

One invalid row had set aside a whole part of a database's spool, up to 64 MB. Kafka's bisection now serves both. The refused rows stay in the
spool as a part that is not listed, so the comparison with the table finds nothing missing, and a corrected row needs no rule of its own.

Not tried: one listing in place of the HEAD requests after many downloads, and spooling a batch of Kafka records while the next is fetched.
