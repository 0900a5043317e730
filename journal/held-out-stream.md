# A held-out stream generator

## Problem

The stream detector was tuned on generators whose authors knew it. Thresholds that fit one generator
had already given 90 times the false alarms on another, so those figures say little about real banks.

## The generator

`benchmarks/stream_detection/held_out/` was written by a model that had read neither the detector nor
another generator's source. It had read the scoring rules, `docs/input-files.md` and
`docs/simulation.md`, which lists the product generator's traffic and faults in outline. Commit 0bb5701
has it, from before the detector first ran on it. Its parameters are estimates, not fitted to real data.

| Aspect | Model |
|---|---|
| Banks | Five businesses, four time zones, six non-members; 6 to 36 rows per account in 28 days |
| Arrivals | Daily, weekly and monthly cycles, holidays, correlated noise, outages, sessions, sales and launches |
| Batch runs | Standing orders, payrolls, payouts and direct debits, moved to the next business day |
| Records | From tidy to messy: settlement cycles, held and rejected credits, fees, coarse or shifted clocks, outdated bank codes, unexported accounts |
| Exports | A lag that varies by row, late rows, periods of up to an hour, nightly and random pauses with catch-up |
| Incidents | 20 mechanisms at 1% to 50%, for 15 minutes to a day, or permanent |

## First result

The detector of commit a234bc6, with its defaults, run once. Every later result on this generator
counts as tuned. One `--quick` trial, on seed 0, preceded it to check the adapter and the speed; its
output was discarded unread.

```sh
python -m benchmarks.stream_detection.held_out --seeds 1 2 3 4 5 6 7 8 9 10 11 12
python -m benchmarks.stream_detection.held_out --seeds 50 --banks 6 --min-accounts 300000 \
  --max-accounts 1000000 --faulty-share 0.5
```

Pooled, these have 545 healthy bank-days (10 at the large banks) and 45 incidents of 100 rows or more.

| Measure | Own table | Reconciled | Volume monitor: usual defaults | Volume monitor: quietest |
|---|---|---|---|---|
| False incidents | 87 | 89 | 379 | 22 |
| The same per 400 bank-days | 64 | 65 | 278 | 16 |
| Healthy rounds flagged | 6.9% | 7.7% | 4.5% | 0.3% |
| Caught | 21 (47%) | 22 (49%) | 53% | 18% |
| Caught in time | 16 (36%) | 16 (36%) | 33% | 16% |
| Faulty rounds flagged | 27% | 28% | 13% | 3% |
| Duplicates; phantoms; drops caught | 11/11; 4/17; 6/17 | 11/11; 5/17; 6/17 | | |

That is far from the aim of one false incident per 400 bank-days and 85% caught.

| False incidents | Statistic | True cause |
|---|---|---|
| 63 | `id_gaps` | Ids are assigned at booking, and rows are exported out of that order. Most of the missing ids are in other parts. In one case they belonged to accounts that are never exported |
| 18 | `feed_age` | An export pause of up to 5 hours, after which every row arrived. An operator may want this alarm; the scoring counts it as false |
| 3 | `clock_offset` | A part of one to three rows at night, of which one was hours late. None closed |
| 2 | `dormant_pairs`, `new_pairs` | Batch runs |
| 1 | `dense_block` | It followed a settlement cycle; not traced further |
| 4, reconciled only | `missing_daily_rows`, `extra_daily_rows` | Batch credits booked on the next business day: 0.35 to 3.1 times a day's credits. Two of them absorbed an incident above |

No incident of these mechanisms was caught from the own table: declined payments between real
partners (5), old rows with a new time and id (5), a load test among real accounts (2), lost credits
(2) and randomly lost rows (1).

## Larger and tidier banks

A later run, at commit e48a190, had 80 healthy bank-days and no incident:

```sh
python -m benchmarks.stream_detection.held_out --seeds 60 61 62 63 64 65 66 67 --banks 10 --days 1 \
  --min-accounts 60000 --max-accounts 1000000 --faulty-share 0 --messiness 0.3
```

The own table gave 3 false incidents, all `id_gaps`. Reconciliation added 6, four of them
`missing_daily_rows` in the first two rounds, and raised the flagged rounds from 1.0% to 4.4%.

## Limits

- With 45 incidents, a share near 50% is uncertain by 15 points. A false incident that overlaps a fault
  counts as catching it.
- The median bank has about 20,000 accounts and a few dozen rows per part. A production bank has
  thousands, which helps recall and rules out the `clock_offset` cases. The six large banks still had one
  false `id_gaps` and one false `feed_age` incident.
- A quarter of the banks have an incident, and most records are messy. Both weaken reconciliation.
