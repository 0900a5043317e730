# When a bank ingests and repairs

## Problem

Ingest and repair build graph versions in the background, while a round pins one. The question was
what triggers them. The options were compared by reasoning and by tests of their behaviour; only
the chosen one was built and timed.

## Options

1. **Poll the files and ingest every change.** Rejected. The statistics over a snapshot's new rows
   reach the coordinator only if a round reports that snapshot. With a part file each minute and a
   round each five, four of five appends would never be judged, and an intermittent fault could
   hide in them.
2. **Ingest right after each submission.** Every snapshot is reported and no round waits, but every
   update is trained on data that is a whole interval old, and a fault is flagged one round later.
3. **Ingest at the start of the round, wait a bounded time, and only if the current snapshot was
   counted.** Chosen at first. The data is fresh, there is no polling, and an update that was rejected as
   stale does not lose its snapshot's evidence. An ingest that outlasts a quarter of the deadline
   continues in the background.

Option 3 alone has a flaw. In production each round has a new snapshot, so the repair of snapshot
`s` would finish just as `s + 1` replaces it, and no repaired graph would ever be trained on. A
flagged bank therefore uses option 2: it ingests and repairs when the version arrives, in the idle
time before the next paced round.

A single-snapshot dataset showed a second flaw on paper: its only repair would be judged by version
1, a nearly untrained model. The repair is redone whenever the version number has doubled, which
costs a logarithmic number of repairs.

## Polling after all

Option 3 made ingest depend on the consortium: without a quorum nothing was ingested, and `predict`
scored old data without a word. The objection to option 1 fell when a stream's evidence became a log
with a cursor, which any later report repeats. So the client now polls every 5 s, and also ingests at
the start of a round. It keeps the latest verified version on disk, because an ingest needs the
policy's feature names. Only the simulation still waits until a snapshot has been counted.

- `predict` beside a client waits for the client's next ingest instead of reading the files itself: on
  a hung mount it would hang too.
- `/healthz` ignores overdue steps. A liveness probe would otherwise kill a long first ingest forever.
- Failed training sends a zero update. Skipping the round would cost quorum and the detector's evidence.
- `predict` as root changes the owner of its files at the end. Switching the user at the start would
  also survive SIGKILL, but fails wherever only root can read the installation or the inputs.

## The simulation

- Bank processes fork from a server that has imported PyTorch. Coordinators start afresh, so they
  never load it.
- The simulation uses the production seal rule, not "wait for everyone". That costs exact
  reproducibility: two demo runs gave an AUPRC of 0.585 and 0.587. The gain is that a paused or
  slow bank does not stall it.
- A bank that misses rounds skips no snapshot, and the run adds up to 16 rounds until every bank has
  reported its last one. With 400 banks and 8 stragglers, 20 planned rounds became 36, and one of
  1,600 snapshots stayed unreported.
