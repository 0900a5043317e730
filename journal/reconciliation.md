# Reconciliation: from counts per pair to a score per bank

This describes releases 0.2 and 0.3. The same tests now run [at the banks](reconciliation-at-banks.md).

**Problem.** A bank's own table holds no evidence of a small or long-standing drop. A prototype that
treated debits minus credits as a queue helped where records were tidy, and not at all where they
were messy.

**Choice.** Between batch postings a payee books a steady share of what the payer debits. So each
pair has a normal *ratio*, and postings are left out. Each slot is compared once for all banks, and a
bank's score is that of its strongest window of slots.

## Targets and results

With the bank's own statistics, at ece8d53, on seeds 300 to 308 of three workloads (403 faults). The
first design was measured on other seeds and with a weaker own-table detector.

| Measure | Target | First design | Own table | Now |
|---|---|---|---|---|
| Caught | 85% | 70% | 69% | 79% |
| Tidy; messy | 95%; 78% | 81%; 70% | 72%; 69% | 92%; 75% |
| In time; faulty rounds | 75%; 70% | 54%; 52% | 55%; 51% | 64%; 65% |
| False incidents per 400 bank-days | 1 | 2.2 | 1.5 | 2.0 |
| Drops of 5% to 20% from the first snapshot, tidy | 80% | | 0 of 6 | 6 of 6 |
| Full windows | 95% | 91% | 83% | 94.8% |

On the independent generator, seeds 201 to 208 gave 19 of 31 caught against 18, and 3 more false
incidents in 358 bank-days. After the fix for trailing credits below, seeds 221 to 228 gave 13 of 33
either way, and 1 more in 359. Its median bank has a few dozen rows per part, so a slot's standard error
is 20% or more.

## Three designs

Reconciliation alone, on tuning seeds, for the faults that a bank's own table finds hardest: drops,
phantoms and joins to a wrong row. Each cell is caught; in time.

| Design | Instant rail | Wide network | Mixed rails |
|---|---|---|---|
| A sum of single slots' scores (02a6057) | 82%; 77% | 44%; 15% | 26%; 13% |
| Windows, on the same 346 faults | 92%; 90% | 62%; 32% | 48%; 18% |
| A queue per pair, on 194 of them | 27%; 8% | 33%; 2% | 12%; 0% |

The queue is `benchmarks/alternatives/reconciliation_queue.py` in b202ae6. It follows each queue's
minimum over 1, 3 or 12 slots (the best is shown), removes the peer's excess, and has the threshold that
flags 1% of the healthy banks. It has none of the guards below, so it understates what a tuned queue
could do. A minimum is exact only over a whole settlement cycle, which is longer than most faults.

The package grew from 1,900 to 2,200 lines. Slots and days are still two mechanisms, because date-only
stamps and full windows have no slots.

## What counts can show

With `K` changed rows at rate `r`, the best deviation is about `sqrt(K r / d)`. The dispersion `d` is
0.03 on the instant rail and 0.6 with mixed rails. At a threshold of 5, a 5% drop with mixed rails thus
needs several hundred lost rows outside postings and paydays. Most of the remaining misses are below
that bound, or are:

- a wrong account at the right bank, or a count-neutral fault that spans the history;
- a fault under 30% that spans the history where records are messy;
- a fault of hours at a bank with date-only stamps.

A stalled job is always late, because counterparties see the same during a planned export outage.

## What each guard is worth

Recorded windows of 613 such faults, scored again without one guard, at a deviation of 5.

| Without | Caught | In time | Healthy bank runs flagged |
|---|---|---|---|
| Nothing removed | 334 | 241 | 0 |
| Confirmation by the bank's own volume | 324 | 225 | 2 |
| Ignoring a large deficit while that volume is steady | 338 | 245 | 3 |
| Tolerances while other banks post | 344 | 256 | 7 |
| The tolerance for one direction alone | 337 | 245 | 16 |
| Trimming the largest slot | 351 | 267 | 31 |
| Ignoring the bank's own postings and outages | 394 | 301 | 32 |
| The limit by the weaker direction | 348 | 253 | 47 |

## Wrong answers, and what failed

- **Unexported products** were flagged wherever few other banks had one. Counts cannot tell them from a
  drop, so the limit now follows the pairs' daily dispersion. The price is every such drop under 30% in
  a messy consortium: 0 of 12 in the scenarios.
- **Timestamps rounded to hours** caused the first design's false `missing_debits` on the independent
  generator. Such a bank now sends no slots.
- **Removing the median effect while choosing references** locked on to the banks with a payroll on a
  payday. It caused many of an early run's 51 false incidents in 860 bank-days.
  The median is now only a tolerance.
- **A variance from the observed scatter** gave the least weight to the slots that showed the fault.
  Only differences beyond chance widen the error now.
- **One day of history** had a dispersion of 0, so a messy consortium looked tidy. Only a run with
  larger banks and a shorter history showed it.
- **Nights.** The tidy workload ends at 21:00. A run of four days gave 22 false `misrouted_rows` in 159
  bank-days, because learned dispersions sank below the floor at which they have any effect. Now 0, and 0
  in 208 bank-days of mixed rails with a weekend.
- **Credits that trail an outage** looked like missing debits. A fall in the counterparties' own counts
  now widens the tolerance.
- **A bank's own posting closed its incident,** because it hid the drop.
- **Numba kernels** were replaced by NumPy: the coordinator does not import Numba.
- **Halving the own-table thresholds while counts look suspect** caught 2 more of 115. Not built.
- **The pairs' scatter over whole days** separates wrong joins in tidy consortia, but healthy banks of
  the independent generator reach ten times the median. Not built.

Open: each of the final runs has one false `missing_daily_rows` in its first round: one healthy bank
lacks a third of its rows on all days, and one a quarter on its last day. An earlier run of the scenarios,
with every clock shifted, flagged 2 healthy banks; that was not traced. And if an undetected
fault in the history cancels a bank's normal deficit, its fix opens an incident that needs an acceptance.

## Cost

Three alternating runs at 1,000 banks, and of a bank with 120 million rows, on one core of a busy machine.

| Seconds | First design | Now |
|---|---|---|
| Median round | 0.71-0.80 | 0.58-0.80 |
| A round with a new day | 2.9-3.3 | 1.4-2.0 |
| A round with half hours | 5.3-8.3, daily | 4.3-5.1, once |
| Replay of 10 rounds at a takeover | 4.7-5.1 | 6.4-7.2 |
| The bank after a start | 2.4-3.2 | 0.17-0.25 |

Baselines now learn from each slot that leaves the ring, so half hours are needed only once. The bank
sorted every part's times at a start, and now sorts 26 parts.

## The first design

It ran on separate machines with real clients, stragglers and a replica that was cut off. With 400 banks
and 72 rounds it flagged 11 of 20 faulty banks and none of 380 healthy ones; with 20 banks of a million
accounts and 289 rounds, 3 of 4 and none of 16. Neither run violated a promise.

The figures in this section are for reconciliation alone, on a synthetic generator with three
workloads (instant rail only, a wide network, mixed rails) and no channel column. False incidents are
per 400 bank-days, on 6 seeds with 2 sets of faults each.

### What each guard is worth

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

### What failed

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

### With the bank's own statistics

The targets were 85% caught (95% tidy, 78% messy) and 75% in time. The result on new seeds is 69%
(81%, 70%) and 54%, from 59% and 44% without reconciliation. On 24 seeds of mixed rails it is 62%
without, 64% with half the banks and 67% with all. On 16 new seeds of the independent generator,
reconciliation caught nothing more and added 5 false incidents. A rerun of those three seeds after the
rule for bulk files left 2, both `missing_debits` at bank 2 of seed 114.

### Storage

Totals restate the last 7 slots instead of being cumulative, so the bank needs no state and a repeated
update is harmless. The pair state has about 170 MB at 1,000 banks, too much to replicate each round.
So each version stores its totals, every twelfth a checkpoint, and a takeover replays the rest.
Checking a clock only when its lag changes, with smaller temporary arrays, cut a round at 1,000 banks
from 1.36 to 0.89 s (one run each, under a profiler on a busy machine).
