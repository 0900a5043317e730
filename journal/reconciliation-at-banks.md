# Counts through the mailbox, and no pair state

## Problem
The coordinators held every pair's counts. That state was quadratic (95 MB per checkpoint at 1,000 banks, which was the limit), showed
all flows to the operator, and only the operator could recompute its scores. [Counts through the matcher](matching.md) had lost clearly.

## What the old mechanism added
Recorded updates of 24 tuning consortia (232 faults, 1,347 healthy bank-days), decided again without each source:

| Evidence | Caught | In time | Faulty rounds | False alarms |
|---|---|---|---|---|
| Own table | 152 | 105 | 52.8% | 8 |
| With counts | 174 | 146 | 59.3% | 10 |
| With hashes | 189 | 145 | 63.9% | 10 |
| With both | 194 | 160 | 65.5% | 12 |
| Both, without slots; without days | 192; 193 | 150; 157 | 65.3%; 64.8% | 12; 10 |

Beside hashes, counts mainly make flags earlier. But they are all that a bank has by default, and on full windows. So both slots and days were kept.

## Design
The windows, tolerances and daily tests already worked on one bank's series, and were kept with their numbers. What needed the whole matrix was replaced:

| At the coordinators | At the banks |
|---|---|
| Six iterations that find the banks which agree | Each bank marks its own irregular slots, and a robust mean discounts the rest |
| Ratios learned slot by slot, with a rule for each revocation, acceptance and change of codes | A fit of the last healthy slots of a 4-day history, repeated every 3 hours |
| One clock per bank | One offset per pair. Pairs with the same lead are tested for a jump together |
| The consortium's daily limits | The same quantiles, from each reference's published daily effects |
| All pairs of 1,000 banks | At most 160 references; 24, every half hour, at a small bank |

An update is the difference from the previous one, and a gap makes the recipient ask for the history. Updates are sent by time and not when a pair
has rows, which would bias the sample. Counts and hashes share one item per pair. The source has about as many lines as before.

## Results on unused seeds
Counts alone, with the same recorded scores of the own table (that of 71295b31), one run. The code is that of f15b9d86.

| Generator (seeds from 3000) | Faults | Caught: own table; old; new | In time | Faulty rounds | False alarms |
|---|---|---|---|---|---|
| clearing_network (1) | 7 | 4; 5; 5 | 3; 4; 4 | 41%; 64%; 65% | 3; 4; 5 |
| generated (1) | 17 | 13; 16; 16 | 10; 13; 13 | 60%; 84%; 83% | 0; 1; 0 |
| held_out (3) | 17 | 6; 7; 7 | 3; 3; 3 | 31%; 40%; 41% | 5; 5; 5 |
| instant_rail (1) | 9 | 7; 8; 9 | 5; 7; 8 | 57%; 94%; 96% | 0; 0; 0 |
| mixed_rails (2) | 31 | 17; 20; 19 | 11; 15; 14 | 18%; 32%; 21% | 0; 0; 0 |
| wide_network (1) | 19 | 15; 16; 16 | 12; 14; 14 | 62%; 69%; 70% | 1; 1; 1 |
| All, 550 bank-days | 100 | 62; 72; 72 | 44; 56; 56 | 38%; 53%; 52% | 9; 11; 11 |

So it is equal in all, and **not at least as good on every generator**. On mixed rails it lost a 4% drop of 197 steps that began in the history, probably to
the bounds for rows in flight below. The new false alarm is `extra_rows` at a bank with 5 rows per slot. Neither was traced.
On the benchmark's full windows it flags 139 of 213 faulty snapshots against 130 (59, 49 and 31 against 59, 45 and 26 by messiness), and no healthy one in either.
Only 42 are flagged without counts, where release 0.2's page reported 176; that difference predates this change and was not traced.

A later run of `clearing_network` 3001 had **8 false alarms at two banks whose credits carry the payer's time**. Their history is complete, but 60% of a recent
slot's credits are hours away. The old baseline had learned from slots that were 80 minutes old. A bank now measures that share and tolerates it in the one-sided
and scatter tests. In a replay of that seed, which is now a tuning seed, neither bank has an alarming score in 1,700 steps. Two tuning consortia of other
generators gave the same results as before. The cost in recall at such banks was not measured, and the table above predates this change.

## Steps, on tuning seeds
| Step | Effect |
|---|---|
| Marks from the bank's own volume alone | Mixed rails: 33 of 41 like the old, but 4 false alarms against 0 in 102 bank-days. Small postings and paydays stayed unmarked |
| Marks from its effects too | 0 false alarms; 27 in time against 26 |
| A burst that the references share is unmarked | One more in time on `held_out`, whose traffic is bursty on both sides |
| A daily change must exceed half of the common effect, and not be offset by the days before | Removed 2 false alarms in 306 bank-days of `clearing_network`. Subtracting the median bank's weekend had created a deficit |
| No daily deficit while that day's rows still arrive, or in the round that completes it | Aimed at a false alarm that the old code had too. The first half alone did not remove it, and the second was not replayed |
| An excess that nearly all pairs share; a deficit above 20%; three pairs without any row | 28 of 63 faults in the history against 20, and none of 2,275 healthy banks in both |

Healthy deficits reach 13% in all pairs alike, so smaller ones stay undecidable. A healthy excess reaches 25%, but only in some pairs.

Wrong guesses:
- A request for the history that crossed an update caused another history, and each history a fit. Fitting after each reference's history made 76% of the
  first rounds a fit. It now waits for 15% of them.
- Only pairs that had clearly jumped were moved when clocks went back. The small ones then raised `misrouted_rows`. A pair in doubt is now left out.
- The bank's marks of its own incident also hid those slots from its clock fit, so a fault that spanned the history lost all references.
- A first part that has gone was taken for an expiry, but can be a lost shard.

## Cost
One run each, on one core of a busy machine.

| | |
|---|---|
| A hub with 399 counterparties: largest round; start | 29 KB and 0.2 s; 2.6 MB and 1.5 s |
| The same with hashes | 63 KB and 0.25 s; 5.7 MB and 7.8 s |
| Counting 120 million rows with 10,000 members: a round; after a start | 0.11 s; 1.9 s |
| The mailbox at 10,000 banks, without HTTP: a round; the member lists at a start | 102,400 items, 16 MB and 1.1 s; 109 MB and 0.4 s |

## Open
- One round of a bank in `wide_network` 3000 with a vendor's defect took 115 KB with hashes, above the limit of 64 KB. Not traced. An incident's marks are resent for all its slots.
- Keys and histories of 10,000 banks that start at once were not measured. They may exceed the mailbox's 1 GiB, and would then be repeated.
- The scenarios of `benchmarks.reconciliation` ran only with `--quick`. The stream benchmark takes 7 to 35 ms longer per bank and step.
- Timing errors of adjacent slots cancel, so long windows in tidy networks could have a smaller variance.
