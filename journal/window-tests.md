# Simpler tests of a window

## Problem

The first release judged windows with 55 tests on 99 reported numbers, and about 110 coefficients that the
repository could not regenerate. It accepted a lasting fault after 8 snapshots. Five banks with one defect
became each other's nearest peers, and cleared each other. The target was the same accuracy with much less.

**That target is narrowly missed.** There are now 24 tests and 8 fitted coefficients. On three pairs of new
seeds they catch 0 to 3 points fewer faults in the first snapshot. [The third fit](#third-fit) has the present figures;
the sections before it describe earlier designs.

## What each part adds

A prototype replayed the first release's signatures of 9 generators, 5 public graphs and 13 stream
histories, and refitted after each change. Figures are percent false flags / recall in the first affected
snapshot, on the generators, in sample, with two rounds per snapshot. Each is one run.

| Design | Result |
|---|---|
| 30 tests, with nearest peers | 0.22 / 77.5 |
| 29 tests, without nearest peers | 0.25 / 77.1 |
| 28 tests with peers, and 17 shared coefficients | 0.13 / 74.8 |

| Change by itself, from 25 tests without peers (0.22 / 77.0) | Result | Taken |
|---|---|---|
| No profile statistics as controls | 0.22 / 76.7 | yes |
| No sender and receiver activity | 0.21 / 76.6 | yes |
| No new baseline after a merger | 0.17 / 76.7 | yes |
| No variance for the previous common shift | 0.23 / 77.0 | yes |
| No prior variance of the history | 0.22 / 76.7 | yes |
| One rule for differences from an alarmed window, not three | 0.24 / 77.0; trust restored 89% against 85% | yes |
| No contrasts | 0.21 / 75.9 | no |
| No `pair_collision` | 0.27 / 76.6 | no |
| No mixture bounds | 0.26 / 75.4 | no |
| No standard errors | 0.33 / 76.0 | no; they are scaled to the rounded sample size |
| Root sum of squares of a kind's levels, not their maximum | 0.21 / 76.8 | no |

The tests of the first fit, in percent of 10,386 faulty windows of the tuning generators (77.0 together), and their
false alarms in 21,600 healthy ones. `silent_senders` adds nothing here, and
stays because it added a point of recall at one round per snapshot.

| Test | Catches | Only it catches | False |
|---|---|---|---|
| `repeated_ids`, consortium | 6.9 | 0.9 | 0 |
| `identical_rows`, consortium | 18.9 | 0.3 | 0 |
| `identical_rows`, history | 8.5 | 0.0 | 0 |
| `near_copies`, consortium | 23.0 | 0.1 | 0 |
| `near_copies`, history | 11.4 | 0.0 | 0 |
| `equal_amounts`, consortium | 23.0 | 0.1 | 0 |
| `equal_amounts`, history | 12.9 | 0.5 | 0 |
| `double_pairs`, consortium | 16.7 | 1.0 | 13 |
| `partner_affinity`, consortium | 6.4 | 1.1 | 9 |
| `partner_affinity`, history | 8.8 | 1.7 | 7 |
| `account_affinity`, consortium | 5.7 | 2.1 | 4 |
| `account_affinity`, history | 4.8 | 0.5 | 4 |
| `foreign_rows`, consortium | 2.5 | 0.5 | 0 |
| `foreign_rows`, history | 1.6 | 0.0 | 0 |
| `late_rows`, consortium | 12.5 | 2.6 | 1 |
| `lost_rows`, consortium | 11.4 | 2.3 | 0 |
| `pair_retention`, consortium | 3.4 | 1.6 | 0 |
| `relative_volume`, history | 8.8 | 1.6 | 18 |
| `silent_senders`, history | 3.2 | 0.0 | 0 |
| `silent_sender_excess`, consortium | 2.4 | 0.6 | 5 |
| `silent_ids`, consortium | 2.9 | 1.4 | 0 |
| `degree_cap`, consortium | 3.2 | 0.2 | 1 |
| `flat_hubs`, consortium | 5.8 | 1.6 | 4 |
| `time_gaps`, consortium | 4.1 | 1.0 | 0 |
| `time_gaps`, history | 1.9 | 0.0 | 0 |
| `id_gaps`, consortium | 7.2 | 1.3 | 0 |
| `id_gaps`, history | 2.6 | 0.0 | 0 |

## Runs on the held-out generator

200 banks per consortium, two rounds per snapshot. "Every" is the share of all faulty snapshots flagged.

| Seeds | Detector | False | With history | From the start | First | Every | False, 10 banks |
|---|---|---|---|---|---|---|---|
| 9100-9105 | First release | 0.18 | 91.3 | 58.8 | 65.3 | 63.0 | 1.1 |
| 9100-9105 | This design, first run | 0.98 | 85.6 | 36.7 | 54.8 | 57.7 | 4.2 |
| 9200-9203 | First release | 0.13 | 89.6 | 66.9 | 65.1 | 60.4 | 0.3 |
| 9200-9203 | This design, tuned after that run | 0.37 | 85.9 | 53.9 | 58.8 | 57.4 | 2.7 |

On 16 cuts of amlsim_fanin, tolokers, pubmed and actor, which the fit does not use, the first release has
0.20 / 77.2 and flags 86% of all faulty snapshots, 94% of them with the right kind. This design has
0.55 / 77.5, 90% and 86%. Its false flags are nearly all at two banks.

Most of the remaining gap is copies at 10% where banks differ in their columns, uniform phantoms, and lost
time ranges in the first snapshot. A fitted multiple per test gained 4 points on the first held-out seeds, for
26 more coefficients and 1.15% false flags instead of 0.35%, so it was not taken.

## Second fit

Among 10 banks, the false flags on seed 9100 all came from the affinities and `silent_sender_excess`, compared
with the other banks. Healthy values are skewed: `partner_affinity` has a median of -0.08 and a 5th percentile of
-0.64. Meanwhile, one multiple of the error for all tests was too large for copies.

Options were fitted on 11 to 14 tuning consortia and compared on held-out seeds 9100 and 9101 (240 banks,
without hysteresis). Figures are percent false flags / first-snapshot recall. One bank is up to 0.4 points of either.

| Step | 120 banks | 10 banks |
|---|---|---|
| First fit | 0.21 / 59.3 | 3.06 / 63.2 |
| The tail excludes 2 of 10 to 14 banks, not 3 | 0.21 / 59.3 | 2.36 / 62.2 |
| More weight on false flags, above all in small consortia | 0.14 / 58.9 | 1.53 / 60.3 |
| `identical_rows` as a control of `near_copies`; no history test for either | 0.21 / 60.3 | 1.53 / 60.8 |
| The `skewness` term | 0.14 / 60.3 | 0.49 / 57.4 |
| The `duplicate_error` term | 0.14 / 63.6 | 0.49 / 57.9 |
| `account_affinity` alone against the other banks | 0.21 / 63.6 | 0.49 / 58.9 |

Not taken: sender and receiver activity (1 point for 8 more numbers, and more false flags on public graphs),
`double_pairs` in the joint test of copies (0.5 points), and terms for the sampling error, the common shift, the
baseline and the median (under 1 point each).

The final fit uses 22 consortia, not the first one's 36, and a stronger prior. It raised `duplicate_error` from 3
to 4.1, and little of the gain in recall carried over to other seeds. Cells are first release / final code.

| Data | False | False, 10 banks | First | Every | Right kind |
|---|---|---|---|---|---|
| Held-out, 9200-9203 | 0.13 / 0.19 ± 0.16 | 0.3 / 0.64 ± 0.42 | 65.1 / 59.7 | 60.4 / 58.6 | not recorded / 96 |
| 16 public cuts, from seed 9000 | 0.11 / 0.14 | 0.24 / 0.19 | 68.7 / 71.4 | 82.2 / 86.0 | 92 / 89 |
| 8 public cuts, from seed 9300 | 0.09 / 0.75 | 0.17 / 0.90 | 67.9 / 67.9 | 83.8 / 83.8 | 92 / 86 |

- Among 10 held-out banks, first-snapshot recall fell from 61% to 55%.
- The 16 cuts first had 0.43% false flags, mostly from `silent_ids`. Its prior floor was then raised, so only the 8
  cuts are untouched. There, `label_separation` at one pubmed bank gives 119 of the 140 false flags.
- `pair_retention` named phantoms that change with each export as drops. Requiring a fall in volume raised the right
  kind from 94% to 97% on 8 other cuts. It needs a healthy history, and the test still gives most wrong kinds.
  `relative_volume` as a control variate was worse (92%).
- Dropped time ranges from the first export are 28 of the 276 held-out misses. The first release tested for them,
  but a first export can start a stream, where that test is unsafe.

## Streams

The stream replay had omitted these tests. With them, healthy banks were flagged from their first round, for good:

| Data | Flagged | Cause |
|---|---|---|
| Independent stream generator, seed 701 | 2 of 24 banks | `id_gaps`: counters that skip 3% and 6% of their ids |
| Real traffic | 4 of 21 banks | `identical_rows`: invoice lines, at 5 to 6 times the threshold |
| Payment rails, one seed of each workload | 0 of 196 banks | `double_pairs` reached 0.8 of the threshold |

No threshold separates these from faults, but a bank's time slots do. So tests with a routine size skip streams. A first
window with timestamps may begin one, so it gets them only once it has lasted a round. That costs 10 to 20 points of
first-snapshot recall at one round per snapshot, and nothing at two. A large bank's first appends have no evidence, because it
is still fitting, so a stream is recognized by the missing `relative_volume`.

Afterwards, about 590 healthy bank-days of the independent generator (other seeds), real traffic and payment rails, without
features, had no alarm. The highest level was 1.05 of the 1.5 needed. 49 days of `generate --append` had two alarms, at the banks whose
accounts triple: the replay had given them their later accounts too early. Such steps now have no signature.

A signature of 4M accounts and 60M rows takes 0.14 CPU seconds per round, and 0.68 with the window (medians of 4 warm runs on a
shared machine). The window was described hourly, and is now described when 2% of its rows are new.

## Third fit

Cells are percent false flags / first-snapshot recall on recorded test results, without hysteresis: 400 held-out banks, then 600 of
generators outside the fit. The fit now includes held-out seeds 9100 to 9103, and needs no generator from the Git history.

| Change by itself | Held-out | Outside the fit | Taken |
|---|---|---|---|
| A floor per test, refitted | 0.00 / 64.1 | 0.17 / 71.3 | no |
| One floor | 0.08 / 63.5 | 0.36 / 71.7 | no |
| One floor, and one for routine copies and gaps | 0.08 / 64.1 | 0.17 / 71.3 | yes |
| That, without `degree_cap` and two history tests | 0.08 / 63.5 | 0.17 / 71.3 | yes, but `time_gaps` returned |
| That, without the `growth` term | 0.08 / 63.5 | 0.17 / 71.3 | yes |
| That, without `merger` | 0.38 / 64.7 | 0.69 / 72.5 | no |
| That, without `own_variation` | 0.08 / 63.8 | 0.31 / 71.1 | no |
| That, without `unreported_event` | 0.08 / 62.1 | 0.14 / 70.5 | no |

At equal false flags, over all data, these added points of recall in large and in 10-bank consortia: endpoint activity in the
test for uniform phantoms, without `skewness` (0.6, 0.6); no `few_banks` in history tests (0.2, 1.0); no `merger` for lost rows
(0.4, 0.4); a test of `identical_rows` alone (0.2, -0.1); all of them with two history tests (1.5, 2.3).

- `pair_persistence` returned, in place of the rule that renamed `pair_retention`. On 8 public cuts the right kind rose from 84% to
  89%, and recall from 71% to 76%.
- `silent_senders` caught faults only in a snapshot's first round, and there flagged 31 of 400 healthy banks on seeds 9600 and 9601.
- Each new set of public cuts had a bank that was flagged in every snapshot: by `label_separation` (0.75% false flags), then by
  `binary_features` and `silent_ids` (1.59%). The first is now compared across banks only for a rare class, the second only where banks
  agree, and the third needs 15%. The fit lowers the routine sizes if it may, because generated banks have few peculiarities, so they are fixed.

Cells are first release / this design at the time, at two rounds per snapshot. Only the last two rows are of the final code, and
informed no change.

| Data | False | False in any round | First | Every | Right kind | First, one round |
|---|---|---|---|---|---|---|
| Held-out 9500, 9501 | 0.19 / 0.34 | 0.37 / 0.48 | 65.4 / 63.1 | 61.7 / 61.2 | 97 / 97 | 58 / 48 |
| Held-out 9600, 9601 | 0.26 / 0.40 | 0.48 / 1.71 | 67.1 / 67.1 | 65.0 / 65.1 | 96 / 95 | 60 / 49 |
| Public, from 9510 | 0.34 / 1.59 | 0.34 / 1.60 | 67.7 / 78.7 | 83.5 / 90.0 | 90 / 95 | 54 / 55 |
| Held-out 9700, 9701 | 0.09 / 0.13 | 0.82 / 0.25 | 66.3 / 63.3 | 61.9 / 61.7 | 97 / 95 | 62 / 43 |
| Public, from 9700 | 0.10 / 0.11 | 0.10 / 0.11 | 77.9 / 76.3 | 86.7 / 85.1 | 95 / 94 | 69 / 63 |

## Wrong guesses

- **Seven generators are enough for the fit.** That fit had 0.60 / 68.4 on two earlier held-out generators,
  where the first release, which was tuned on them, has 0.47 / 74.2. The second fit read those two from the
  Git history.
- **A gap in time is a safe test.** `time_gaps` alarmed 45 of 922 healthy stream histories of about a week.
  It now needs a second full export, and no other test alarms one of them.
- **A first export should need 1.5 times the threshold,** since it may start a stream. That lowered false
  alarms in first windows from 11 to 5 of 6,482, and their recall by 5 to 10 points. It needs that only in its first
  round now.
- **`time_coverage` is stable.** It gave most false flags of the first held-out run, when an event moved
  it at some of the banks. Alone it caught 0.3%, so it is retired.
- **Alarmed banks should always leave the reference.** Among 10 banks, each removal narrowed the spread and
  alarmed the next. They now leave only once they are more than the robust summaries set aside.
- **A feature that is 0 at one bank is a fault.** Flags of real graphs are often 0 in one community. Against
  other banks, the count is therefore of features with only 0 and 1.

## Labels

The global model's validation figures fall for a new fraud pattern as they do for shuffled labels, and use few
labels. A regression on the bank's own labels has neither problem. Its separation is 0.55-0.8 on generated
banks, 0.75-0.99 on amlsim_fanin and 0.3-0.7 on tolokers, against 0 ± 0.85 / sqrt(labels) after a shuffle. Of 45
stream banks with at least 16 fraud labels, the comparison with other banks alone caught 43 shuffles and 45
inversions, and alarmed none of 230 healthy banks. The limits were widened afterwards; [windows.md](../docs/windows.md#measurements)
has their figures.

## Traffic in the published scores

`tests/detection/test_traffic_privacy.py` predicts a bank's rows per round from the nearest entries of
banks with known counts. Guessing is within a factor of 1.5 in 15% of the rounds.

| Published | Within a factor of 1.5 |
|---|---|
| Every slot's standard errors, as powers of 2 (a similar set of banks) | 69% |
| The same for reconciliation | 79% |
| Slot errors only where the accumulation needs them, with `sampled_rows` | 39% |
| `sampled_rows` alone, which stops growing at about 131,072 rows | 36% |

Rounding each error was not enough, because a dozen errors cross their powers of 2 at different counts.
