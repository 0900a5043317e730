# One selection of the scoring version

## Problem

Eight scripts showed a process that scored with a withdrawn version or against a pin ([one](bugs/missed-rollback.md),
[two](bugs/processes-select-different-versions.md)). In each, a fact was inferred from a file that could be late, damaged or unwritable.

## Design

There are three records: the pin in the directives, the number of the accepted version, and the latest rollback. `VersionGate.load_selection` derives the version from
them in every process, and `select_version` ends by calling it. The files of parameters are caches. The accepted number only rises, under a lock that is held for the
writes and not for the assessment, so a paused `predict` rarely blocks the client. Only the end of a pin lowers it.

## Options

None but the last of each group was built, so they have no numbers.

| Question | Option | Verdict |
|---|---|---|
| How does `serve` learn of a rollback on a full disk? | A small file | Passes a size limit, but not a real full disk |
| | Delete the withdrawn copy | `predict` without replicas would accept the withdrawn `model.bin` again |
| | The client uses only what it has stored | Everything agrees, but on the withdrawn version |
| | The numbers are an empty file's name | Chosen: a rename needs no block. A read-only file system still defeats it |
| What does a bank do about a missed rollback? | Accept the latest version untested | A faulty version after the rollback would pass |
| | Download the rollback, and test against it | Chosen |
| Which settings adapt a rollback? | Those of the gate's reference | `predict --version` and a standby would differ |
| | Those that trained the parameters | Chosen. It needed `Lineage.trained_version` |
| What is the API's default? | `fetch_model` returns the selection | Programs poll it for the latest version, our own benchmark too |
| | `score_accounts(graph, None, state_directory)` | Chosen |

## What the seeded histories showed

A bank that returns to a faulty latest version stays at its own accepted one, which can be older than a bank's that saw every version. It reports the hold.
Behind an untrained network it did not, until the predecessor's hold was passed on. A bank that cannot apply a rollback across models keeps its scores and says what it lacks, as before.
