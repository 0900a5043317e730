# The stream's fit needed over 1 GiB for some seconds

Found by a model that ran [400 banks](../limits-at-400-banks.md) on shared machines, where it killed 139 clients.

**Symptom.** At its first part after a start, and at each refit, a client with millions of rows needed 0.9 to 1.3 GiB beyond its steady state.

**Cause.** The fit read every column of up to 8M sampled rows, copied them in time order, and computed each feature for all rows at once, mostly in 64 bits. The ledger of rows then read the sample again.

**Fix.** The sample is ordered by its timestamps alone. `RowIndex` then reads the other columns from the graph, 65,536 rows at a time, and keeps only what a measure uses: 75 bytes per row of a sampled pair,
and 11 per sampled id. The measures no longer widen their inputs, and look up tables in place of computing per row.

Peak anonymous MiB of the fit and the ledger, beyond what the monitor keeps afterwards. One run each, on one core, with 14 days of rows:

| Rows | Before | After | Seconds before; after |
|---|---|---|---|
| 15.9M, with a counter as id, end-to-end ids and banks | 1,310 | 647 | 24; 20 |
| 15.9M, with random ids | 1,254 | 557 | 11; 9 |
| 7.9M with dates only | 1,257 | 647 | 18; 15 |
| 4M, without ids | 920 | 490 | 8; 6 |
| 0.6M | 213 | 152 | 2.7; 2.2 |

In all five, the monitor's state, the ledger and the scores of the next eight parts have the same bytes as before.

**Tried.** The chunks alone gave 761 MiB in place of 1,044 at 4M rows, including the 124 that stay. Most of the rest was one cast of the slices' presence to 64 bits, and the search for gaps.

**What remains.** The features of 4M rows, which the measures need together: each one's fit precedes its sums, and the panel precedes both. Computing them twice would double the time.

**Test.** `tests/signature/stream/test_monitor.py`: 303 bytes per row before, and 156 after.
