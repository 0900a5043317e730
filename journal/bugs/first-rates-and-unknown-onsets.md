# An incident's first rates were biased, and its onset could be the edge of the look-back

Found by a model in the runs [at full size](../full-size.md) and in the demo.

| How it showed | Cause | Fix |
|---|---|---|
| A drop of 50% began as 42%, and of 20% as 10% | The window included the slot of the onset, which is partly healthy. The only later slot was incomplete, and so had little weight | The larger of the means with and without that slot |
| Phantoms of 17% had 22% to 27% | The incident took the highest estimate of up to six statistics. `dormant_pairs` and `new_pairs` extrapolate from a model of the phantoms | The mean of the two highest |
| "Since 2026-01-19" for a fault since 01-05 | A fault of all compared days began with the first of them | `has_unknown_onset`. Reports say "unknown", and "or earlier". Trust and repair still use that day |

The whole detector in one process, on an unused seed of the workload of `benchmarks.full_size`, with 64 banks of about 200 rows per part, half of them faulty:

| Fault | Before | After |
|---|---|---|
| Drop of 50%, first part | 18% to 25% | 42% to 50% |
| The same, second part | 35% to 42% | 50% |
| The same, fifth part | 48% to 54% | 50% to 56% |
| Phantoms of 18%, third part | 21% to 27% | 20% to 22% |
| Drop of 20% at 31% of the banks, second part | 9% to 21%, median 12% | 9% to 25%, median 15% |
| The same, third part | 14% to 25% | 14% to 30% |

- **Open.** A reference with the same drop agrees with the bank, and counts until it is flagged. So a shared defect's first rate is too low by the share of the banks that have it, besides the chance of a few dozen rows.
  A phantom rate that only `new_pairs` or `dormant_pairs` gives has no second estimate: 34% for 19% in one replay, and 25% for 18% at a bank of 1M accounts without counts. The first is an expected failure.
- **What failed.** Always omitting the onset's slot gave a rate of 0 for a fault of one large slot.
- **Cost.** `Interval`, `Incident` and the detector's state have an optional field, and weighting rules 5 changed. A drop's later rates are a few points higher.
- **Tests.** `tests/reconciliation/test_rates.py`, `test_rate_of_phantoms_is_the_mean_of_their_two_highest_estimates`, `test_fault_in_the_history_is_flagged_at_once_until_it_ends`.

## Two failed attempts at the shared drop

Nine of 30 banks drop 20%, on the tests' network with seeds 401 to 403. Cells are the median first rate. Published rates are rounded to steps of 19%, so 17.7% and 21% are the nearest.

| Estimate | Shared, 60 rows per slot | Shared, 300 rows | One bank, 300 rows | One bank, in uneven bursts |
|---|---|---|---|---|
| The net deficit (kept) | 17.7% | 17.7% | 21% | 17.7% |
| Plus the rise in rows that only the bank has, which a reference's drop causes | 17.7% | 17.7% | Not run | Not run |
| Plus half of the pairs' scatter beyond that of a random drop | Not run | 17.7% | 21% | 21% |

The lowest of the 27 rates at 300 rows stayed at 12.5% with the first attempt, and rose to 14.9% with the second. Neither moved the median. The second also takes a bank's own bursts for its references' drops.
The coordinators know how many banks share a drop, but a decision must not depend on who else reports.
