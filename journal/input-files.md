# Reading users' files

## Problem
One reader has to stream 600M Parquet rows near decode speed, and turn a spreadsheet export into
the same frames as a clean file, without ever guessing.

## Parser
| Option | Finding | Choice |
|---|---|---|
| Polars `scan_parquet` with `collect_batches` | 59M rows in one file: 0.35-0.52 s, against 0.65-1.24 s for `read_parquet`. Resident memory stayed at 447 MB behind a consumer that slept 0.2 s per batch | Parquet |
| Polars for CSV | 8M rows in 0.3 s with timestamps left as text, but a short row is padded with nulls, so a file cut in its last row would be read silently | Not used |
| PyArrow's streaming CSV reader, all columns as text | Reports short rows, decompresses and transcodes. One thread | CSV, later [in blocks](#parallel-chunks) |

Timings are on 4 threads of a shared machine. 60 part files of 1M rows took 1.1 s against 0.57 s
for bare decoding; the difference is per-file work, and ingest reads parts in parallel.

CSV, 8M rows with ISO timestamps: 3.3 s at first. Polars' formatted date parsing was 1.5 s of that.
Arrow's ISO cast, converting the columns in parallel and parsing the next block meanwhile gave
1.9 s for integer ids and 1.3 s for text ids (measured together, not one by one). Converting 6,805
feature columns one at a time took 4.2 s, and 0.7 s as one query.

Type inference by the parser was never an option: it turns `007` into 7, and decides from the
first rows. Text becomes an integer only if the integer prints as the same text.

## Parallel chunks
CSV took 27 s at 4M accounts against 11 s for Parquet, and a single file used little more than one
core. A file is now cut into blocks at row ends, and each block is parsed and converted on its own.

| Problem | Options | Choice |
|---|---|---|
| Where a row ends | Counting quotes fails on `5" disk`, where the quote is an ordinary character | A scan that follows the parser's rule. It also found that a quote left open in the last column swallowed the following rows silently |
| Row numbers and formats depend on earlier blocks | Waiting for each file's first block leaves the other cores idle once per file | Convert with what is known, and repeat a block if it fails or if its formats differ |
| Compressed parts are serial | One splitting thread would limit a directory of `.gz` files to one core | A thread takes a block from the earliest file that no other thread is in |

One block of 16 MB of transfers, on one thread:

| Parser | Time |
|---|---|
| PyArrow as text, then Polars' casts (chosen) | 22 ms, 6 ms to convert the strings and 16 ms for the casts |
| PyArrow with types | 32 ms, and it turns `007` into 7 |
| Polars with types | 17 ms and 5 ms for the timestamps; it also pads short rows |

Checking an integer id by its first characters replaced printing it again. Plain numeric features
are cast in one query, before any sampling for dates or Booleans. Skipping the UTF-8 validation of
ASCII blocks and a copy of the first column took 8.2 s of user time to 7.2 s at 1M accounts.

Text ids took 4.5 s of user time at 1M accounts. Hashing 8 bytes per load (26 ns to 13 ns per id,
same values) and skipping the clean-up of ids whose bytes need none (23 ns) gave 3.1 s.

## A parser for clean CSV
Kernels that split a clean block into fields and parsed its integers and floats, and left any other
block to the general path, are in commit fe777d7. At 1M accounts:

| Parser | Wall | User time | Memory |
|---|---|---|---|
| PyArrow as text, then Polars (kept) | 1.6 to 2.1 s | 7.0 s | 1.0 GiB |
| The kernels | 1.1 to 1.4 s | 5.2 to 5.9 s | 0.5 GiB |
| The same without Numba's reference counting in their helpers, and with prefetching | 0.9 s | 2.8 s | 0.6 GiB |

They were removed although they were twice as fast: 400 lines defined a second time what a valid
number and a valid row are, and compiled for 1.6 s. PyArrow with typed numbers and text ids would take
about 31 ms instead of 55 ms per block of transfers. It was not built, because a typed column cannot
show which decimal separator a file uses. Blocks of 8 MB saved 130 MiB and cost 5%.

Removing a file's own header by the query for repeated headers took 40 ms with 34 columns. It is now
compared directly.

## Header and separator
A sniffer guesses. Instead, the header is the first line that has the required column names under
one of four separators. That handles title rows for free, and cannot pick a wrong separator.

## Text features
| Option | Problem |
|---|---|
| Dictionary per bank | Index 3 means another country at each bank |
| One-hot over a shared vocabulary | Banks must reveal and agree on their values before the first round |
| Refuse text | Two of the three published bank datasets fail |
| 8 bits of a hash (chosen) | Two categories collide with probability 1/256 |

## Unfinished CSV files
A Linux read lease fails while a file has a writer, which would catch a stalled one. It was built,
passed its test, and was removed: the NFSv4 client returns the same `EAGAIN` whenever it holds no
delegation (`nfs4_add_lease`), so files on a share would have been refused for good. What remains
is a settle time, and a check of size and modification time after the read.

## What about 140 reformatted copies of two sample files found
| Variant | Was | Now |
|---|---|---|
| A `Total` row | One more account | Refused |
| Ids with thousands points (`1.008`) | Silently joined nothing | Refused in CSV |
| A 16-digit id with `.0` | Silently became text | Refused in CSV |
| Spreadsheet serial dates | Read as numbers | Dates: see [input-faults.md](input-faults.md) |

Other mistakes: the "column not found" error suggested the first unused column, which was usually
wrong and was pasted as it stood, so it now suggests none. Parquet text ids of digits came back as
integers in the predictions and broke the user's join, so typed text stays text.
