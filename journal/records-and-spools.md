# Reading records: types, one schema, and bad rows

The testers of 0.4 found many ways in which JSON files, Kafka and PostgreSQL lost or misread rows. They had three causes: every value became
text, one part's keys were its schema, and a spool's rows were checked by a weaker copy of the reader. Only the chosen options were built,
except where numbers are given.

## A typed number in a column of text

A column of JSON numbers is Int64 or Float64, and `numeric(p, s)` is a decimal. But one string, such as `"unknown"`, makes the column text,
and a `numeric` without a precision has no fixed type. A spool is written before its options are final, so it cannot apply them.

| Option | Result |
|---|---|
| Write the number with the bank's decimal separator | The spool would be wrong after a change of the option |
| A second column, or a mask of the typed cells | Every filter and every reader of the column would have to carry it |
| **`+1023e-0002`** | Chosen. Both locales' patterns already accept it. No writer prints four exponent digits, so categories and ids map it back, and no code of 0.4 changes |

An object or an array is its JSON text after U+FFFC, so that it costs its row and not its column.

The keys of a table's parts together are its columns. A part's own keys were rejected, because Spark omits null keys. The union alone
would read a renamed key as an empty column, so a file is refused if it has an unused key that no part has beside the missing one.
A topic is exempt, because nobody can correct its records. Its renamed keys are [reported](bugs/renamed-kafka-key.md).

## Malformed rows

| Option | Result |
|---|---|
| Drop them, as 0.4 did for a topic | A corrected option cannot bring them back |
| Move them to a part of their own, as 0.4 did for a database | A label that returns would be later than its correction. Two files and the record would have to change at once |
| **Keep the part whole, and hide them** | Chosen. Delta's deletion vectors had the mechanism. The mask is derived data, keyed by the file and the options |

0.4 bisected, which finds only rows that fail by themselves, and gave up at 100. Now the ingest's converter names the rows of each error,
and the larger group is tried first and then precedes the smaller one. So a row in another currency loses to the majority, wherever it is.
Between parts, the first 1,000 rows vote. The first part alone would let one stray record block a topic, and a vote of all rows would
let a new currency remove the ingested rows.

Skipping every bad row would hide a broken producer, which 0.4 reported. So 10 bad rows that are most of the latest parts are a problem
in `/readyz`, until a valid part follows.

## A topic that starts again

The topic id would be the direct evidence. `AdminClient.describe_topics` times out on librdkafka's mock cluster, which names no controller,
so it could not be tested, and the id survives a truncation. Instead each update fetches the last record that it has read from each
partition. A mirror with other offsets has the same records, so each partition [continues after those that the spool has](bugs/mirrored-topic-needed-a-new-spool.md).

## Cost

On 4 cores of a machine at a load of 30 to 50. The ranges include all runs: three after a warm-up, for 0.4 and then for the new code, and
that twice for JSON and `build_graph`.

| Case | 0.4 | Now |
|---|---|---|
| 1M transfers in a JSON file | 0.98 to 1.30 s | 1.35 to 1.59 s. With a dictionary for each line, the first attempt, 2.6 to 2.9 s |
| Ingest of 2M PostgreSQL rows | 2.8 to 3.3 s | 3.3 to 3.5 s |
| Ingest of 360,000 Kafka records | 2.0 to 2.2 s | 2.3 to 2.7 s |
| A spool of 3,000 parts: no new part, one new part | 0.03 s, 0.08 s | 0.09 s, 0.19 to 0.32 s |
| Its first ingest after the upgrade or a change of options (one run) | 3.4 s | 44 s, as each part is checked by itself |
| `build_graph` of 1M transfers, and of 500 | 0.08 to 0.12 s, 0.01 s | 0.21 to 0.25 s, 0.05 to 0.08 s |

## What the code assumes of its sources

| Assumption | Evidence |
|---|---|
| PostgreSQL's TRUNCATE is invisible to an earlier snapshot, and LOCK takes none, also through a view | Tests against a real server |
| librdkafka needs a `group.id`, but fetches assigned partitions without a right on the group | A test against its mock cluster |
| Its end offset is the last stable one under `read_committed` | librdkafka's pull request 3428 |
| A Delta checkpoint keeps tombstones for 7 days by default, and not the operation that added a file | delta-kernel's source, and tests with the `deltalake` package |
| PyIceberg's catalogs set no timeout | Its source |
| Aborted Kafka transactions, added partitions, SASL, a promoted PostgreSQL replica | Not tested |
