# Files that loaded with wrong values

## Problem
At 6a1ceb8, ordinary exports of pandas, Spark and databases gave another graph without an error:
inverted labels, merged rows, external endpoints, times in the wrong unit. One invalid part blocked
all later ones, and a table that had mostly vanished was believed.

## Decisions
| Question | Options | Choice |
|---|---|---|
| Formats across parts | Store the table's formats, which makes an append and a rebuild differ; one format per table, which refuses parts that are each unambiguous | A file's own evidence first, then a sample of 32 parts chosen by a hash of the name. A stored assumption that a new part refutes causes a full read |
| Spellings of ids | Rewriting the text changes the ids in a bank's scores | IBANs, UUIDs and `7.00` are folded in the key only. Other spellings can be different ids, so a sample of unmatched endpoints is respelled in the shapes of the accounts, and 10% of hits is an error |
| Quotes | Two stray quotes are valid CSV, so no choice of dialect finds them | The scan that cuts blocks also counts misplaced quotes under both escapes, and refuses a record whose first and last lines both look like rows |
| Statement and change-data rows | Converting them needs the bank's sign convention and keys | An error |
| `NA` as a category | Always missing loses Namibia and North America; always a value misreads R's exports | A value only if its batch has a two-letter or region code. A part with only Namibian accounts therefore has a missing country |
| Category collisions | More bits only where values collide gives banks that call `build_graph` different widths; more bits everywhere changes the released feature names | Still 8 bits |
| A separate currency column | The amounts may already be converted | An error, unless the amount's name implies a conversion or the column is ignored |
| Debit and credit marks | A payer-to-payee export can have a `direction` column too | An error only if a fifth of the debits have a mirrored credit, or `dst` is named as a counterparty |
| Cash | One shared node is a hub; one per row hides repeats | One node per account |
| Order of label files | Names are random under Spark, and the order of arrival is lost in a rebuild | Modification time. A copy that drops the times can still reorder corrections; `labelled_at` cannot |
| Replaced file of equal size and mtime | A content hash reads every file in every check | The inode change time. `chmod` then costs a full read |
| ENOMEM of a private mapping | `MAP_NORESERVE` has no effect under strict overcommit | A read-only shared mapping. A write to a stored array now ends the process |

## Mistakes
- Accepting empty endpoints made a `Total` row and a wholly empty `dst` column load. 270 re-saved
  copies of five files showed both, and that ids differed under NFD and no-break spaces.
- "Under half of the rows" held a table whose first file, with the whole history, had expired. The
  limit is 20% while half of the files remain.
- Not comparing snapshots across the upgrade was not enough. A real 6a1ceb8 client with millisecond
  times was flagged after its upgrade, because the coordinators' history had `time_coverage` in
  milliseconds. They now drop a bank's window history at its first upgraded window.

AMLSim written by Spark, partitioned, as Parquet and as gzipped CSV, has the clean files' counts and
31 of its 39 scores. The other 8 are estimated from samples that follow the row order, which Spark
changes; the largest difference was 2.9 standard errors. Those samples now take the rows and
accounts with the lowest content hashes, within a budget of 524,288 rows.
