# Reconciliation: from counts per pair to a score per bank

**Problem.** A bank's own table holds no evidence of a small or long-standing drop. A prototype that
treated debits minus credits as a queue helped where records were tidy, and not at all where they
were messy.

**Choice.** Between batch postings a payee books a steady share of what the payer debits. So each
pair has a normal *ratio*, postings are detected and left out, and a bank's effect is a robust mean
over its pairs. The queue was not rebuilt for a direct comparison.

The figures in this section are for reconciliation alone, on a synthetic generator with three
workloads (instant rail only, a wide network, mixed rails) and no channel column. False incidents are
per 400 bank-days, on 6 seeds with 2 sets of faults each.

## What each guard is worth

| Without | Caught | False |
|---|---|---|
| Nothing removed | 43% | 0 |
| The penalty for directions that differ | 43% | 11 |
| The tolerance for one direction alone | 45% | 6 |
| The tolerance for sponsored institutions on a holiday | 43% | 2 |
| Abstaining during a booking outage | 44% | 2 |
| Leaving out the one counterparty that disagrees most | 43% | 1 |
| Finding postings by a spike in volume | 43% | One incident |
| A drift of 0.5 (0.3 instead) | 45% | 2 |

## What failed

- **Excluding every deviating bank at once** gave 521 false incidents. A posting makes all others look
  deficient, they are excluded, and the posting bank then has no reference and passes. Finding
  excesses first, with a tolerance for the counterparties' own effects, gave 5.
- **An excess measured from 0** inverted the verdict when 40 of 400 large banks dropped 30%: the 360
  healthy ones had a small but significant excess, so only the faulty ones were references, and all 360
  were flagged. An excess is now measured from twice the median effect, up to 0.15.
- **Limiting the effect by its leave-one-out value** set most healthy effects to 0, and weak faults
  too. The dissenting counterparty is now chosen from earlier slots.
- **A daily limit from the consortium's spread alone** flagged unexported products and stale codes in
  the wide network. It now also grows with how far debits and credits move apart from day to day.
- **That limit failed on an independent generator** (4 false incidents in 545 bank-days), where only a
  minority books on business days. Each bank's margin now includes its own swing.
- **Payers' bulk files** in a consortium of 10 looked like missing credits there. A large one-sided
  deficit now counts in full only if the bank's own count falls too. One of those 30 banks is still
  flagged: it lacks 6-11% of its counterparties' rows over 14 days, where the others agree.
- **A Sunday as the baseline for a Monday** flagged a bank that does not export wires.
- **Leaving a drop that spans the history to the slots** missed 10% at a small bank for 17 rounds.
  The days now open that incident, and the slots close it.
- **The scatter of pairs over whole days** found no wrong join and raised 5 false incidents. Removed.
- **Publishing each slot's standard error,** even as a power of 2, gave away the rows per round to
  within a factor of 1.5 in 62% of the rounds. A healthy score now has none.

On 6 new seeds with 4 sets of faults (502 distinct healthy bank-days), the first run had 1 false
incident, and 1 more with a channel column: wires that wait for the morning, and reversals during a
sale. Both got a tolerance, which cost 2 points of recall, so these figures count as tuned:

| Caught | Instant rail | Wide network | Mixed rails |
|---|---|---|---|
| Without a channel column | 73% | 34% | 27% |
| With one | | 47% | 34% |

With mixed rails a slot's standard error is 5-10% at these bank sizes, so faults under 15% are nearly
all missed (3 of 126). Counts cannot see a wrong account at the right bank (0 of 56).

## With the bank's own statistics

The targets were 85% caught (95% tidy, 78% messy) and 75% in time. The result on new seeds is 69%
(81%, 70%) and 54%, from 59% and 44% without reconciliation. On 24 seeds of mixed rails it is 62%
without, 64% with half the banks and 67% with all. On 16 new seeds of the independent generator,
reconciliation caught nothing more and added 5 false incidents. A rerun of those three seeds after the
rule for bulk files left 2, both `missing_debits` at bank 2 of seed 114, whose cause is not known.

## Storage

Totals restate the last 7 slots instead of being cumulative, so the bank needs no state and a repeated
update is harmless. The pair state has about 170 MB at 1,000 banks, too much to replicate each round.
So each version stores its totals, every twelfth a checkpoint, and a takeover replays the rest.
Checking a clock only when its lag changes, with smaller temporary arrays, cut a round at 1,000 banks
from 1.36 to 0.89 s (one run each, under a profiler on a busy machine).
