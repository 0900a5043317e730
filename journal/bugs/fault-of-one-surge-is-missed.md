# Counts by slot missed a fault that is confined to one surge

Fixed for large surges. Found by a model, as the cost of [the fix for a surge's late file](late-file-of-a-surge-flags-banks.md).

**Symptom.** A bank dropped or added 20% of a slot with 30 times the usual rows, and no incident opened.

**Cause.** A surge counted for at most 2.5 usual slots, also when its rows could no longer be late.

**Fix.** The surge's window waits in [the queue of alarms](two-late-files-flag-a-bank.md), where it is scored with its full weight. It is published after `allowed_lateness`, by default 25 minutes.
An excess waits at least that default, because the late rows would be the references'.

Counts alone, on the tests' network with 12 banks, seed 401. Three banks have a drop of 20%, a drop of 5% and phantoms of 20% in the surge alone:

| Rows per slot; batch share | 5 times the rows | 10 times | 30 times |
|---|---|---|---|
| 300; none | None flagged | All three | All three |
| 1,000; 30% | None | None | The drop of 20% |

At 10 and 30 times, these opened no incident: 1% to 30% of the surge in an adjacent slot, rows or credits that are booked up to an hour later, another share of batches, and 5% rejected credits.

**What failed.** With the full weight at every bank, one that never exports a product was flagged if that made up 5% of its usual rows and 19% of the surge. A bank whose days lack over 2% now keeps the limit.

**Cost.** A surge's file that is later than `allowed_lateness` now opens an incident, as two usual slots do. So does a product that a bank never exports and that occurs only in the surge.
The incident ends a slot late, which lowers its rate. One more window is scored in each round for 6 hours after a surge.

**Open.** A smaller surge is too little evidence; an expected failure. Within `allowed_lateness` no fix is possible: the earlier expected failure demanded a flag after three rounds,
for the counts with which `test_surge_with_late_files_opens_no_incident` forbids one for five.

**Test.** `test_fault_of_the_surge_alone_is_flagged_once_its_rows_cannot_be_late` in `tests/reconciliation/test_surges.py`, and the three tests after it.
