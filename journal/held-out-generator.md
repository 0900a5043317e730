# The held-out generator

A detector scored on the generator it was tuned on overstates its recall. `benchmarks/detection/held_out` was written without reading or running the detector, and shares no code with it. Its parameters are estimates of real payment data, fitted to no data set. Tuning on it, or on this page, ends its value as a held-out test.

## Healthy banks
| Mechanism | Reason |
|---|---|
| One ledger per bank, cut into 7-day windows (sliding by 2 or 3 days) or 30-minute appends | Overlapping windows must agree on their shared rows |
| Six business types, 1,000 to 50,000 accounts, lognormal, Pareto or gamma activity, dormant accounts | Differences between banks exceed most faults |
| Persistent relationships and one-off pairs, with regional preference, households and Zipf external endpoints | Real graphs have repeated pairs, triangles and external hubs |
| Fixed prices, round amounts, batch timestamps, 0.03-5% repeated payments | Identical rows are often legitimate |
| Daily and weekly cycles, a holiday, a shared payday with payroll batches | Volume changes without a fault |
| Growth, mergers (some migrate past rows) and mule waves | Structure changes without a fault |
| Serial ids with gaps, time-based or opaque ids; coarse timestamps; missing columns | No single column is available at every bank |

## Faults
Each block of 120 banks covers ten faults, four rates and three history slots once; one slot has no clean history.

- In sliding mode, about half of the jobs extract the whole window again. The rest load only new rows, so the nominal rate applies to those rows and `fault_rate` rises as they fill the window. A fix reloads the window.
- A wrong join permutes destinations, either in place or in added rows. A row rewired in place counts once, and both "phantom" and "drop" are correct for it.
- A mixture adds half of its rate and drops the other half.
- A small append can contain no faulty row while the fault is active. Its `fault_rate` is then 0.

## Limits
Account features are constant, accounts never close, and no row arrives late except in a merger. Banks do not share transfers with each other.
