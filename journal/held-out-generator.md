# The held-out generator

Reading this file, or the code in `benchmarks/detection/held_out/`, ends the generator's
independence for whoever then changes the detector.

## Problem

A detector tuned on its author's generators can learn their constants. This generator was written
from the list of faults and healthy behaviours alone, without reading or running the detector, the
signature or the other generators. Its author knew the early survey of candidate statistics (repeated
row identities, feature energy of one-off pairs, gaps in ids or time). The parameters are a model's
estimates of real payment data. None was fitted to a real ledger or changed after the first run.

## Healthy banks

Each bank has one continuous ledger, and snapshots are queries on it. Overlapping windows therefore
share rows, and relationships persist across disjoint windows.

| Part | Mechanism | Reason |
|---|---|---|
| Calendar, per seed | Window of 7, 14 or 28 days. Sliding step of 1 to 7 days; append step of 1/56 or 1/112 of a window. Friday payday every 14 or 28 days, then 30-90% more consumer spending that decays over days. Weekends and holidays | Shifts that hit all banks at once. Every history contains a payday |
| Size | 1,000 plus a lognormal count of accounts, at most 200,000; 2 to 30 discretionary rows per account and window | Many small banks and a few large ones |
| Business type | Retail, cooperative, wallet, commercial, acquirer, private: different mixes of purchases, peer payments, acquiring and invoices | Reciprocity, repetition, amounts and daily cycles differ by product |
| Degree law | Pareto, lognormal or gamma activity; 2-30% dormant accounts | Heavy and light tails |
| Counterparties | A hash of (owner, rank) fixes the counterparty, direction and typical amount. Most are near the owner on a latent ring, weighted by activity. Relationships last 120 to 720 days; 4-80% of a product's rows are one-off | Repeated pairs, triangles and legitimate one-off pairs without a stored graph |
| Cross-bank rows | 5-95% by bank, to a pool of external parties with its own hubs | Usually the majority |
| Features | Eight columns, noisy functions of ring position, activity, segment and fraud status; strength and offsets vary by bank | Homophily and activity are only partly predictable |
| Scheduled rows | Payroll and direct debits in batches that share one timestamp | Bursts and equal timestamps are legitimate |
| Identical rows | 0.1-4% repeats with their own ids, fixed amounts and price points | Coarse or missing columns raise the share much further |
| Operations | Half of the banks post 0.2-3% of rows late; 30% have a weekly maintenance gap; 25% have self-transfers; accounts open and close | Healthy history is not perfectly stable |
| Export | Half have all three optional columns and 10% have none; 20% use dates only; ids are dense, gapped or opaque; rows are sorted by posting time or by source | No column or order can be assumed |
| Events | 12% of banks grow by 3-12% a snapshot (a fifth of that in append mode), 6% acquire a bank of an independently drawn type, and 12% have a fraud wave that adds 3-20% to the new rows | Benign changes as large as the faults |

A bank's own event takes precedence over `payday` in `Snapshot.event`.

## Faults

A fault affects `ceil(rate * rows)` rows of a delivery: the whole window, or the appended rows.

| Fault | Effect |
|---|---|
| `replayed_batch` | Exact copies of time batches (8 to 100 per delivery) |
| `duplicate_new_id` | Copies of random rows with new ids |
| `duplicate_jittered` | Copies delayed by up to 2-900 s; 40% of banks keep the id |
| `uniform_phantom` | Uniform endpoints, with times and amounts from real rows. At half of the banks both endpoints are internal; the others keep the cross-bank share |
| `wrong_join` | `dst` permuted among random rows; every degree is preserved. Diagnosis: phantom |
| `random_drop` | Independent rows |
| `dropped_partition` | Partitions (16 to 64) by source hash or by branch |
| `dropped_time_window` | Time batches |
| `truncated_hubs` | A per-account row limit, which loses the latest rows of the busiest accounts |
| `cancelling_mixture` | One drop and one duplicate or phantom fault, each at the full rate. Either diagnosis is correct |

At 60% of banks the defect is deterministic, so overlapping windows repeat the same bad rows.
Half of the banks share the onset of their fault kind, as after a vendor release. A ramp reaches
its nominal rate in the last snapshot. Each aligned block of 120 banks is balanced over fault, rate
and history in a shuffled order, so that choosing every twentieth bank selects no particular fault.

## Options rejected

These were decided by reasoning; measuring them would have needed the detector.

- **Appending faulty rows at the end of the file, or giving phantoms arbitrary amounts and times.**
  Either reveals the fault through an artifact. Rows are sorted after injection.
- **Renumbering ids after the fault.** It changes every clean row of an overlapping window. A new
  row takes an adjacent unused number, or, where ids are dense, a number above the ledger's range.
- **Permuting `dst` over internal and external parties together.** It creates rows with no endpoint
  at the bank, which one lookup finds.
- **Five-minute appends.** A bank with 1,000 accounts would deliver about one row, and a 5% rate
  would be undefined. Appends span 1.5 to 12 hours, so the five-minute case is not covered.

## Measured

One run per mode of `generate_bank(seed, index, mode, 6)` for 400 banks, with one Polars thread on a
loaded AMD EPYC machine. Row figures describe the first snapshot.

| | `append`, seed 901 | `sliding`, seed 902 | `disjoint`, seed 903 |
|---|---|---|---|
| CPU seconds per bank: mean, maximum | 0.10, 1.5 | 0.30, 5.0 | 0.48, 8.7 |
| Accounts: median, maximum | 3,564, 136,146 | 4,153, 123,301 | 3,996, 158,565 |
| Rows: median | 30,451 | 42,077 | 37,023 |
| Cross-bank share: 10th to 90th percentile | 0.28-0.83 | 0.25-0.86 | 0.26-0.87 |
| Rows equal to an earlier row, ignoring ids: median, 90th percentile | 0.6%, 14% | 0.6%, 11% | 0.6%, 15% |

## Limits

Some faults are invisible by construction, such as random drops from the first snapshot at a bank
that exports only `src` and `dst`. They are kept, because real consortia have them. Banks share no
counterparties, and the labels are not designed for comparing fraud models.
