# Weak, lasting and intermittent faults in a bank's own table

## Problem

On the 179 faults of seeds 1000-1005 (with counts, without matching), 53% of the faulty rounds were flagged. The rest were in
missed faults (34 points), before the first flag (9), and in gaps between two incidents of one fault (4). Those seeds are tuning seeds from here on.

The experiments replay each bank alone, with only the stream's accumulators ("own table"). That has no discount of common events, so one
payday of `generated` raises `new_pairs` at several banks, before and after these changes.

## Windows from 5 minutes to a day: almost no gain

I expected the fixed drift per slot to hide most weak faults. The test: precision-weighted moving sums of each statistic over 1, 3, 12, 48 and 200
slots, each with the limit max(1.6 times the history's peak, 1.1 times the highest healthy bank), on 121 faults and 868 healthy bank-days.

| Statistic | Highest healthy value at 1, 12, 200 slots | Gain |
|---|---|---|
| `new_pairs` | 4.5, 9.2, 5.5 | None |
| `dormant_pairs` | 4.1, 6.9, 10.6 | One fault a step sooner |
| `id_gaps` | 9.9, 13.0, 10.4 | None |
| `near_copies` | 3.2, 3.2, 6.1 | Three faults sooner, two at banks with under 10 rows per slot |
| `reversed_pairs` | 1.9, 3.8, 3.6 | One swap in time, by the shortest windows |

No window caught a missed fault. Healthy banks drift for hours by more than weak faults move these statistics. So there is still one
accumulator per statistic, and the work went into the two causes that the table shows.

## What was changed

| Change | Why | Own table |
|---|---|---|
| `id_gaps` measures among all delivered ids. Its smallest error went from 2.5% to 0.8%, and its drift from 0.75 to 0.5 | It had fitted the gaps within each slot, so a complete counter whose order differs from the timestamps' looked sparse, with an error up to 15 times too wide | Five more drops of 2 to 8% caught, after 6 to 21 steps. Two others after 12 and 14 steps, not 80 and 115 |
| Slots are pooled until they have 10 rows, and a slot without a score costs a tenth of the drift | A small bank paid the drift in every slot, also in empty ones | Copies at 1 row per slot after 180 steps, not 437. Four faults were 1 to 2 steps later |
| Thresholds: `near_copies` 9.5 to 7. Drifts: `repeated_ids` 1 to 0.5, `identical_rows` 1 to 0.75 | The highest healthy totals in 2,007 bank-days were 3.7, 0 and 1.9 | Most retries one step sooner; 180 to 112, 19 to 7 and 20 to 12 steps |
| An alarm ends after 3 times the longest pause of its fault (12 slots at most), also if a pause of up to an hour had closed an incident | One intermittent fault was up to five incidents | Not measured by itself. A first pause of over 6 to 10 slots still splits the incident: it equals an end |

The first two were one run: 55% of the faulty rounds flagged against 49%, but with false alarms that inflate it. Their gains are told apart by the statistic that alarmed.

Failed on the way:
- Gaps among all ids of a history raised alarms at four healthy banks, since a six-digit counter wraps. A history is now added in chunks.
- Credit for late ids made a history's usual rate negative, so that a complete counter looked faulty. The rate is at least 0.
- A smaller surge error for swaps when the usual direction is missing raised one deviation from 2.3 to 3.1, and changed no delay. Removed.

## The false alarms of earlier runs

| Statistic | Cause | State |
|---|---|---|
| `id_gaps` (`clearing_network` 1002, 2000) | A backlog drains beside live rows, and their ids alternate. The "missing" ids had been delivered, but waited for later slots or had aged out | Fixed |
| `thinning` (`mixed_rails` 2000) | Each third of the reference hour had a short batch, which raised its level | Fixed: the level is at most the median slot's |
| `missing_backlog` (`clearing_network` 1002, after pooling) | The night interrupted a draining backlog, and the morning's backlog replaced its record | Fixed |
| `missing_backlog` (`clearing_network` 2002) | A small bank records the payer's time, and its first export after a closure lacks rows that arrive over the next hours | Open |
| `feed_age` (`clearing_network` 1000) | A bank with a row per slot | Open, not diagnosed |

`silent_banks` or `silent_channels` also alarmed outside any fault at three faulty banks of `clearing_network` (1004, 1005, 2000). The
scoring counts those as rounds between faults, not as false alarms. They are not diagnosed.

## Against release 0.3

`python -m benchmarks.detection --seed 2100 --banks 60` printed identical results under 0.3 and under this change. With two rounds per window, the recall in
any window was 73.5% on `held_out` and 88.4% on `generated`.

Of the three lost catches on streams, the 35% random drop has a deviation of 6.3 against a threshold of 14.5 that the bank's own history sets. The feed that
stopped for 15 minutes probably looks caught up, since its forecast is about 15% low. The 2% loss of routes is reconciliation's.

## Identical observations

| Case | Fault | Healthy bank with the same rows |
|---|---|---|
| A swap beside routine returns takes up to three times their length, where 0.3 took an hour | The first hour of the swap | The returns were moved to that hour. `test_first_hour_of_a_swap_has_the_rows_of_returns_that_were_moved` compares the rows. 0.3 flagged both |
| Unknown pairs after a restart, when the rows from before the incident have left the window | The mapping changes to another wrong one | The mapping is fixed. In both, every pair is new to the window. Only stored pairs could decide, and those would outlast an erasure |
| A drop without ids that falls to 7% | 7% are still lost | The drop has ended, and business is 7% below its forecast. With counter ids it now stays one incident |

## Not done

The code did not shrink: the earlier ablation found one useless statistic, and this work added about 150 lines. Full windows and the accounts table still
have their own alarm rule. A drop still waits 25 minutes for late rows unless the bank declares otherwise.
