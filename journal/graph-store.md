# The graph store

## Problem

A bank has up to 600M transfers, gains 0.1% of them every five minutes, and trains on a pinned
version while the next one is built. The same code must be cheap for 400 banks of 1,000 accounts on
one machine. A rebuild of SciPy's CSR takes about 36 s at that size and has no amounts or times.

Unless a figure says otherwise, it is one run on 8 threads of a shared 32-core EPYC machine, at 4M
accounts and 60M transfers.

## Layout

| Option | Bytes per transfer | Append | Verdict |
|---|---|---|---|
| CSR and CSC, each with neighbour, amount, time and row | 40 | Rewrites everything | Not built: 24 GB at 600M, and features need 5 GB more of a 32 GiB machine |
| One self-contained segment per append | 28 | Proportional | Not built: every kernel would loop over segments for every column |
| **Append-only columns in file order, and per-segment indexes of row numbers** | 28 | Proportional | Chosen |

A snapshot is a prefix of each column file, so a column is one flat array however many appends made
it. Expiry only advances the first row. The price is one random access per column for each sampled
row. At 40M accounts that is about 15 s per pass over all nodes, and inference makes two.

A large segment has an offset per node. An append has a sorted list of its nodes, because dense
offsets would write 340 MB for 600,000 rows. Degrees, labels and the id table are derived in memory
and never stored, for the same reason. An append of 0.1% takes 0.06 s at 4M accounts and 0.2 s at
40M.

Compaction merges a segment with its successors when they have a quarter of its rows. Without it,
the CPU time of a signature and a training round grew from 0.9 s to 1.4 s over nine appends.

Expired rows leave external nodes behind. Renumbering nodes in a compaction would invalidate the
overlays of a version that keeps its id. So an ingest renumbers, by reading the window again, each
time that the node count has doubled.

## Ingest

| Step | Time at 4M |
|---|---|
| Decode, map and write one batch at a time | 9.8 s, of which 4.4 s copy into the page cache |
| Four reader threads, background writes, and fsync from the start (measured together) | 4.0 s |
| Keys inside the hash table's slots | 2.7 s; 3 to 5 s when the machine was loaded |
| Six or eight readers | No gain within the noise, and 0.1 to 0.5 GiB more |

The first table held only a node index per slot and compared through the key array. I expected
prefetching to hide the second access. It hid only that of the first probe, and lookups took 15 of
the 38 s of a 40M ingest. With 12-byte slots the id mapping runs at the machine's random-access rate.

[The first update](first-update.md) describes the pipeline that replaced this one.

## Appends

An append of 0.1% took 48 to 69 ms at 4M, and now takes 27 to 32 ms on the same loaded machine (15
to 18 ms at 1M on a quieter one). At 40M it went from 160 to 200 ms to about 65 ms.

| Cost at 4M | Change |
|---|---|
| 8.6 ms to mark all accounts for the duplicate check, and the account rows of all nodes again | One buffer of account rows is extended, and copied only if a counterparty becomes an account |
| 1,400 page faults (6 ms) on the new mappings; 10,800 at 40M | A file is mapped once, past its end |
| 8 ms to start reader threads and their memory | Three lasting threads read an input under 8 MB |
| 4,000 part files: 79 ms per append | Paths stay strings and names are classified once: 44 ms. The `stat` of each file remains, as it detects a rewrite |

About 17 files are still synced, in parallel, in 4 to 6 ms. Packing a segment's six arrays into one
file would change the format for a part of that, and was not built.

A client's memory had risen from 102 to 121 MB over 600 appends, so a longer run followed: a sliding
window of 100 parts, with ingest, signature, training and compaction after each append. Anonymous
memory was 267 MiB after 250 appends and between 271 and 276 MiB from 500 to 2,250. Descriptors, mappings
and the store's size were flat. Objects that the cycle collector tracks still grow by about one per append.

## Compaction beside ingests

A compaction held the write lock, so a round at 40M could take 19 s. Splitting it into short steps
would have needed a stored state. It now builds its arrays without the lock, and takes the lock to
apply them to whichever snapshot is the latest: the rows appended meanwhile are copied, and their
indexes are reused, because an index numbers rows from its own start. At 4M the slowest append during
a compaction took 0.24 to 0.38 s instead of 0.74 to 1.29 s. I attribute the rest to the shared disk.

## Ids

Polars' hash is not stable across releases, and a stored dictionary of text ids would cost as much
as the transfers. An id in the signed 64-bit range is its own code, as an integer or as canonical
text; any other id is hashed to 64 bits. The first plan took integers modulo 2**64, which would have
silently joined -1 with 2**64 - 1.

## Later labels

A later accounts part could restate an account. But then a part file that was copied twice would
pass unnoticed, and an accounts table without features could not be told from a label update. A
third table keeps duplicate account ids an error.

## Wrong guesses

- A failed ingest dropped the shared id table, but a failure to write the record came after that
  guard. The next append then referred to nodes without a key. A builder now compares the table's
  size with its base.
- The first overlay id was a plain digest of the snapshot id and the overlay. The snapshot id is
  published, so a small overlay could be guessed. Ids are now HMACs under a random key per snapshot.
- I left the arrays without checksums because they can be recomputed. But unchanged input files are
  never read again, so one flipped bit crashed every start or gave wrong scores for good. A sum of
  position-weighted words can be extended by an append and verified in parallel, which a CRC chain
  cannot: 0.08 s for 2.4 GB in the page cache. Without the page cache it adds about 4 s to a restart
  at 40M, which is the time that the disk needs.
- Read-only mappings would enforce immutability, but Numba compiles each kernel again for read-only
  arrays. Copy-on-write mappings protect the files and keep one specialization.
