# Cost of the fixes to incidents and reconciliation

Release 0.2 against the code after these fixes, on the same new seeds. The later code also has the fixes to the
signature, so the differences are those of both.

## Reconciliation

The windows and scenarios of `benchmarks.reconciliation`, at messiness 0, 0.5 and 1. The windows use 30 banks and seeds
7420-7422, 7430-7432 and 7440-7442; the scenarios use the first seed of each. Every count is the same before and after:

| | Faulty flagged | Healthy flagged |
|---|---|---|
| Full windows | 62 of 66 | 0 of 1,014 |
| Drop from the first snapshot | 6 of 18 | 0 of 162 |
| Shared defect; dominant bank | 1 of 6; 0 of 3 | 0 of 54; 0 of 14 |
| Healthy; clock change | | 0 of 60; 0 of 120 |
| Business falls or surges | | 2 of 120 |

`benchmarks.stream_detection --reconcile` was not run again, and the delay of reconciliation was not measured. By design, a date-only
bank that is ahead of the others is scored two rounds later.

A later run, after the fixes for banks with dates only, gave the same counts but for 1 of 120 after a change in business. The
window benchmark (seed 7480) and both stream benchmarks were also run again, and their documented figures did not move.

## Windows

`python -m benchmarks.detection held_out --banks 80 --seed 7480`, and `--quick --seed 7410`, with two rounds per snapshot:

| | Held out, 7480 | Held out, 7410 |
|---|---|---|
| Healthy snapshots flagged | 0.03% to 0.03% | 0.40% to 0.40% |
| Faults flagged in their first snapshot | 70.7% to 67.9% | 63.5% to 62.2% |
| In any snapshot | 78.6% to 77.9% | 70.3% to 70.3% |
| Snapshots to detect | 1.10 to 1.14 | 1.10 to 1.12 |
| Right kind | 97.0% to 94.2% | 96.3% to 96.3% |

The only cells of first-snapshot recall that changed are those of truncated hubs. That points to the stricter `flat_hubs`, but
no run separated the two sets of fixes. The documented table was not measured again at its full size.
