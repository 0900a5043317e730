# Meanings of columns and file names are declared

## Problem
0.3 decided from words and shares what a value or a name meant: `DEL` was Delhi beside other three-letter codes, four
names with one-case hashes were parts, and three were downloads. Of 20 exports written after the release, five were
silently misread, and 15 were refused although valid, or got wrong advice. Several refusals had no option.

## Options
| Subject | Tried or considered | Result |
|---|---|---|
| Deletions | One word list for every marker name, without evidence from the table | 10 value lists that 0.3's tests accept became refusals, 6 of them business events such as `login, delete` |
| | The same, except a table of only `C` and `D`, and event columns without a write word | **Chosen.** `A,B,D` and `DEL,BOM` now ask for a declaration, since they equal `A,M,D` and `DEL,MOD`, of which 0.3 misread the first |
| | Drop a change log's `D` transfers | Rejected: the inserted row stays, so the table is silently wrong |
| `t.csv.3fa85f64` | Always skip and list; always read | The first loses a hashed feed, and the second reads about 15% of partial downloads |
| | Refuse until `include` or `exclude` matches | **Chosen.** A download vanishes by itself, and stored rows stay |
| `include` | A whitelist | Rejected: one glob for the transfers would drop the accounts. It only overrides default skips. The first version let `*.csv` bring back copies and `._a.csv` |
| Ids | A third `id_matching` that compares fields | It cannot join `471101` to `47110-1`. `id_format` gives the widths, and joins all three open cases |
| Empty labels | Require `empty_labels` | It would stop every bank with a partial table. The estimate remains the default, so it was not deleted |

The checks for misspelled ids, statement rows and currencies remain: they only refuse, and an option settles each.
The name of the amount column still decides whether several currencies are refused.

## Results
All 20 exports give the right rows or an error with its option, and so do the 30 inputs that 0.2 misread. 15 file cases of
0.1 give their expected counts or refusals; their feature values were not compared again. Of 54 variants of one CSV file, 35
gave the same rows, 5 a deliberately different result, and 14 an error that names the cause.

## Wrong guesses
- `features == ()` was taken to mean the labels table. An accounts table without features has it too, and accepted a change log.
- A Delta commit's version looked like the right order of parts, but a log cleanup removes it. The logged time of a file,
  made monotonic over the remaining commits, survives. Whether a cleaned commit was a rewrite is lost.

## What no reader can decide
Each pair gives the client the same files and the same state, and needs different answers. So these stay limits.

| Files | One situation | The other | Settled by |
|---|---|---|---|
| 25% of the accounts are labelled, half of them 1 | A list of fraud and of cleared alerts: the rest is legitimate | A random sample of a balanced task: the rest is unknown | `empty_labels` |
| The account `47110-00`, and an endpoint `47110.00` | One sub-account in two spellings | The account 47110 of another bank, which a spreadsheet wrote as a decimal | `id_format` |
| Most labels 0 vanish | The bank has withdrawn its cleared alerts | A filter of the export drops them | `empty_labels = "legitimate"`, or `accept-baseline` |
| 9% of the accounts have the label 1, and 16 the label 0 | A fraud list with 16 cleared alerts | A labelled segment with 16 frauds, inverted | The same |
| 700 new labels 0 on accounts that resemble the fraud | A batch of cleared alerts | Confirmed alerts, exported with the wrong value | The same |
| Examples of 0.2 under the key of `7`, no graph store, and a correction of `007` under exact matching | 0.2 matched loosely, and they are those of `007` | 0.2 matched exactly, and they are those of a closed account `7` | Keeping `state/graphs` |

One case is not of this kind. Labels that are shuffled among often confirmed alerts are missed, although a client that saw
them before could count the changed ones. That needs a new published statistic, and was not built.
