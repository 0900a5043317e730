# Who books first, and each pair's lag

## Problem
On traffic that the project had never seen, matching raised 42 false alarms per 400 bank-days, most of them `unmatched_rows` from direct debits. Its main evidence is
a credit without its debit, and no generator had a credit that comes first.

## Traffic
Two generators got that behaviour before the matcher changed:

- `clearing_network:SEED:bank_count=40:stream_days=2:direct_debit_share=0.25:late_bank_share=0.2` has a few collectors per bank, lags of up to 2 hours, and late posting.
- The external `mixed_rails` was patched so that two thirds of the banks credit their collectors at initiation or submission. Any business account can collect there,
  beside its instant credits. The patch is not in the repository.

## Decision
- **Collectors are accounts.** An account whose credits have preceded their debits is no evidence, at the bank and, through the existing `is_repeat` flag, at its peers.
  No message changes, so banks of 0.4 keep matching with upgraded ones.
- **Unknown collectors** count once per account and 3 hours, and the bank's rate of new collectors is part of the expectation.
- **A lag per pair and side** is the median of the latest samples of its prompt credits, relative to the other bank's watermark. The history gives the first sample.
- **A credit can match for 5 days,** not 36 hours. A collision with an old credit is retracted when the true credit arrives.

Rejected on paper, and not measured: a leading share in each pair's baseline, which would tolerate faults of up to the share of direct debits; and excluding all busy payees, who
receive over a third of the ordinary credits.

## Steps
One run each, on tuning seeds. The steps are cumulative.

| Step | `clearing_network:1-6`, whole detector: false alarms in 343 bank-days; caught and in time of 36 | `mixed_rails:1:scale=0.5`, matching alone: false alarms in 34 bank-days; caught of 14 |
|---|---|---|
| Release 0.4 | 16; 31; 25 | 11; 6 |
| The four changes above | 5; 31; 23 | |
| The test of the history expects the latest direct debits to be unmatched; a margin on lags | The 5 were at the start of seed 3, and none of those banks has a fault there now | 1; 5 |
| 16-bit counts per account; the last day is not in the rate of new collectors | | 0; 4 |

On `instant_rail:1:scale=0.5`, which has no direct debits, the third step caught the same 8 of 8 faults as 0.4, seven in the same step and one 8 steps later.
A round's mean CPU time at the busiest bank rose from 13 to 17 ms, on a loaded machine.

## Unused seeds
One run of 0ce28a54 with the whole detector, on the seeds 101 to 103 of the same `clearing_network`: 18 of 19 faults caught, and **3 false alarms in 152 bank-days, or 7.9 per 400.**
The target of 2 is missed, though the sample is small. None was `unmatched_rows`. All were `unrecorded_rows` in seed 103: bank_000 at the steps 44 and 507, and bank_018 at 240.
Release 0.4 was run on seed 103 alone. It had one false `unmatched_rows` there and none of these three, so **the changes above cause them,** as the next section shows.
Matching alone, without the banks' incidents, does not raise the first.

## Unknown collectors
The seeds 103 to 112 then had 28 false alarms in 563 bank-days, or 20 per 400, and 37 of 48 faults caught. Release 0.4 had 44, and 40 caught. For each alarm of matching, the
unmatched rows were looked up in the counterparty's table.

| Alarms | Cause | Change |
|---|---|---|
| 15 `unrecorded_rows` | The peers' unknown collectors, for which the payer's bank had no allowance | [Both sides expect them](bugs/bug-unknown-collectors-flag-payers.md) |
| 3 `unmatched_rows` | The bank's own, at 2 to 5 times its estimate | The same |
| 3 `unrecorded_rows` at the start | Pending direct debits in a history with the originators' timestamps | The same |
| 1 `unmatched_rows` at the start | The history's oldest day | The same |
| 3 `silent_channels` | A batch with a later value date | [It waits](bugs/bug-value-dated-batch-advances-feed.md) |
| 2 `missing_rows`, 1 `new_pairs` | Not diagnosed | None |

Accounts separate little in this traffic: at seven banks, 3% to 14% of the credits of accounts without any record came first, and 3% to 31% at those with a few prompt ones. A share per
account's record was therefore not built. At 40M accounts, a cell of the table has 40 accounts anyway.

The tolerance is a factor on a peak day's unknown collections, in single rows and in bulk. These are tuning seeds, with matching alone and one run each. The rows with
other factors than 1.2 and 2.4 were judged in every third round of that run, with its peers' statuses.

| `clearing_network:103-117` | False alarms in 843 bank-days | Caught of 74 | Caught of 48 together with the other tests, on 103-112 |
|---|---|---|---|
| Before | 28 | 22 | 37 |
| 1.2 and 2.4, against the prompt credits within 3 hours | 1 | 13 | 36 |
| 1.2 and 1.2 | 1 | 13 | 36 |
| 0.8 and 3.2 | 1 | 18 | 37 |
| 1.2 and 2.4, within 12 hours | 0 | 10 | 36 |
| 0.9 and 3.2, within 12 hours | 1 | 12 | 36 |

On ten of those seeds, 2 and 5 caught 5 of 50 faults, and 0.4 and 1 caught 16 with ten more false alarms. The choice is 0.9 and 3.0. With all changes, matching alone caught 10 of 13 faults
for 11 without direct debits (seeds 22 to 24), 14 of 39 for 15 on the patched `mixed_rails:1-3`, 12 of 18 for 11 on the patched `wide_network:1`, and the same 8 on `instant_rail:1`, all at a scale of 0.5
but the first. None had a false alarm. Seed 21 has one with and without the changes, at a small bank whose rows came up to 21 hours late.

Not built: full evidence from the credits that a settlement has passed. It would find weak faults a day late, and flag collectors whose lead is longer than the others'.

## Result
One run on the unused seeds from 201. It caught 75% of 80 faults, 65% in time; without matching 70% and 63%, at 6 false alarms. It was planned for 20 seeds, and time ended it after 18, and after 12 for release 0.4.
It has 11 false alarms in 1,096 bank-days, or 4.0 per 400, and catches 44 of the 60 faults of which 0.4 catches 52. **Both targets are missed:** 2 per 400, and 3 points of recall.

| Seed, bank and steps | Statistics | Cause |
|---|---|---|
| 216, bank_000: 59, 168, 393, 486 | `unmatched_rows` | Direct debits. The bank exports 100 minutes late, and the rows' limit was 1% to 4% at a share of 6%. Probably its prompt credits pass for batches, which cancels the tolerance |
| 215, bank_014: 147 | `unmatched_rows` | Not diagnosed |
| 206, bank_001: 24, 309 | `silent_channels`, `new_pairs` | Not diagnosed. They are a day apart, like those of a value-dated batch |
| 204, bank_000: 42 | `silent_accounts` | Not diagnosed |
| 208, bank_000: 222; 214, bank_003: 259 | `new_pairs` | Not diagnosed |
| 217, bank_004: 50 | `clock_offset` | Not diagnosed |

None is `unrecorded_rows`, and none comes from counts. The next step for the first row is to add the bank's own export delay in `_is_batch_credit`.

The eight faults that only 0.4 catches all had an incident with `unmatched_rows`, its usual false alarm here. Two are drops, of which that statistic shows nothing, and four
were flagged in their first step. So some of its lead is chance, by an amount that was not measured. The other six are phantoms of 3% to 17%.

## Diagnosis of that run
| Seed and bank | Cause | Result |
|---|---|---|
| 216, bank_000, four alarms | [Its export delay](bugs/late-exporter-direct-debits.md) | Fixed |
| 214, bank_003; 206, bank_001 at step 24 | [A late posting advanced the feed](bugs/late-posting-advances-feed.md) | Fixed |
| 215, bank_014 | All 20 unmatched credits were direct debits. Its four main payers give those the collector's timestamp, so the history showed a leading share of 1.4%, and the live rows had 15% | Open |
| 217, bank_004 | [A backlog became the live series](bugs/first-backlog-passes-for-live-rows.md) | Open |
| 206, bank_001, now at step 311 | Probably its daily posting, in whose slots 84% of the pairs are new, for 65% to 75% before | Open |
| 204, bank_000 | Probably the weekend: on that Sunday, 25 of its 60 busiest external senders had no row for over 5 hours | Open |
| 208, bank_000 | Unknown. `new_pairs` drifted at 1.1 deviations on a Saturday evening, without a batch or late rows | Open |

The seeds 201 to 212 were then run again with both fixes: the same 44 of 60 faults and 63% in time, and 3 false alarms for 4, none of them from matching.
That run preceded the last changes to restarts. The seeds 214 and 216 were run only for the bank or for matching alone. All are tuning seeds now.

**Recall.** Release 0.4's matching was run alone on the seeds 203, 207 and 209, where 0.5 misses seven faults. It flags six of them. In four, its flag had begun 45 to 458 steps before the fault,
as a false alarm that lasted. The other two are phantoms of 6% and 16%, which it flags after 50 and 73 steps. So most of the gap on those seeds is 0.4's false alarms.
The rest is probably the tolerance for unknown collectors, which was not changed.

## The release's run

One run of 0162c332 on the unused seeds 301 to 330; docs/detection.md has the table. No later commit changes detection.
It has 15 false alarms in 1,745 bank-days, or 3.4 per 400, so **the target of 2 is still missed.** Release 0.4 was not run on these seeds, so the gap in recall was not measured again.

| Statistics | Seed, bank and step |
|---|---|
| `missing_daily_rows` | 309, bank_003: 1; 309, bank_011: 89; 312, bank_000: 217, with `unmatched_rows`; 314, bank_012: 20; 328, bank_005: 1 |
| `extra_daily_rows` | 304, bank_004: 454 |
| `unmatched_rows` | 306, bank_003: 535; 309, bank_003: 351; 316, bank_004: 88 |
| `silent_accounts`, `silent_channels` | 313, bank_000: 569; 323, bank_000: 413; 314, bank_001: 12 |
| `missing_backlog`, `feed_age` | 301, bank_000: 556; 330, bank_002: 562; 302, bank_005: 453 |

None was diagnosed. Six involve the daily counts, which had none on the seeds from 201, so I ran four of their seeds on c6dee05b. On 309, 312 and 314 it has the same six alarms.
On 304 it lacks this one, and has two of `unmatched_rows` at another bank.

## What failed, and wrong guesses
- **Letting old credits match exposed the test of the history.** Its usual share had included each weekend's expired direct debits, and so had excused the pending ones by accident.
- **8-bit counts forgot a busy collector within a day,** because the history's last day has only its prompt matches.
- **A lag without a margin** was one slot short, and all rows of that slot are unmatched. The lower third of the samples followed one hash collision, so it is the median.
- **A lagging peer's credits passed for batches,** which hid a drop at the prompt bank.
- **One row per account and 3 hours** ended an alarm of copies at a few accounts. The rule is off during an alarm.

- **A peer that posts all its debits every 4 hours** made collectors of ordinary accounts, and hid phantoms. A reviewer found that. Such a pair now has a long lag instead: a posting's credits
  lead only if later ones of the pair have overtaken them. `mixed_rails` stayed at 0 and 4.
- **Invented credits of three accounts** were never flagged, where 0.4 took 4 parts. They now count after 3 hours, or [after the bank's next settlement](bugs/bug-phantom-credits-pass-for-collectors.md).

## Cost and open work
Both faults that `mixed_rails` lost began in the history, at 5% and 10%, which pending direct debits can explain. A replay of the same accounts is flagged later: 10 steps for 1.

Counts had no false alarm on this traffic, whose largest banks have only 400 rows per step. [Synthetic counts](bugs/bug-counts-after-weekend.md) show one cause at larger banks.
