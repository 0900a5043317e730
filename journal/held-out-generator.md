# The held-out generator

A detector that is tuned and scored on the same generators can learn their constants. `benchmarks/detection/held_out` was written from the list of required faults and healthy cases, without reading or running the detector, and shares no code with it. Its parameters are a model's estimates of payment data, not fitted to any data set. Once a detector is tuned on its results or its source, it is no longer held out.

## Healthy banks

Each bank has one ledger in continuous time, and snapshots are intervals of it. Overlapping windows therefore agree on their common rows, and the faulty history differs from the healthy one only by the fault.

| Part | Mechanism | Reason |
|---|---|---|
| Calendar | Shared daily cycle, day-to-day noise and a 30-day payday with a spending surge; weekend volume per business type | Volumes move together, but not equally |
| Profile | Six business types; 1,000 to 40,000 initial accounts; Pareto, lognormal or gamma activity; dormant accounts | No single density, degree law or cross-bank share is normal |
| Payments | Lasting relationships, one-off payments, small peer groups, regional preference, standing orders, payroll, refunds | Repeated pairs, triangles and feature similarity have separate causes |
| Identical rows | Repeated purchases, common amounts, batch timestamps, coarse timestamps | A repeated row is not proof of a fault |
| Fraud | Unrelated victims pay mule accounts, which forward the money | Real fraud resembles phantom rows |
| Events | Growth campaigns, fraud waves, and mergers in which external accounts become own accounts, with or without their earlier rows | Benign changes alter structure as well as volume |
| Export | Optional columns; integer or string ids; sequential (with gaps), time-ordered or random transfer ids; three row orders | No export convention can be assumed |

## Faults

Each block of 120 banks holds every combination of ten faults, four rates and three history slots (one with no clean history) once, in shuffled order.

- A fault applies to everything that a snapshot delivers, as when a job exports the whole window again. In 60% of banks it selects the same rows in overlapping windows.
- Batches, partitions and time intervals are taken whole, except the last, which is cut to meet the rate. Counts round up, and `fault_rate` is the realized share.
- Hub truncation is a row limit per own account. A wrong join permutes destinations, which preserves all degrees; its diagnosis is `phantom`.
- A cancelling mixture drops and adds the same number of rows. Either diagnosis is correct, and its rate counts one side.
- Added rows are sorted like the other rows and have realistic amounts and times. New sequential ids come from a separate range.

## Limits

An append holds 0.3% to 2% of a window's expected volume, more than five minutes' worth, because five minutes at a 1,000-account bank would usually be at most a few rows. Faults are independent across banks. Only the balance feature changes between snapshots, and accounts never close.
