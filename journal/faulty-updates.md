# Faulty updates

## Problem

Clipping and the weight cap bound one bank, but reversed or random updates opened no incident.

## Which direction is right

Eight banks train in one process, with the product step, aggregation and detector. Scores of healthy updates, on tuning seeds:

| Reference | Result |
|---|---|
| The other updates of the round | Not tried: a second pass at the commit, and a large faulty bank moves it |
| The server momentum | A cosine of -0.045 with a deviation of 0.06: too weak |
| The parameters | About 0 |
| **The reversed movement of the last 4 versions** | 0.1, deviation 0.025. Negative in the first 15 rounds, and 0.05 with 40 banks |
| **The values that moved by exactly their weight decay** | Strong at first, and 0.003 after 100 rounds |

The last two cover each other. A bank that alone has a new fraud pattern had `restoring` -0.006 and `decay` 0.011, so a positive `decay`
excludes a reversal. An update that is 3 versions old points against the movement of the parent, so each is scored against its own base.

| Other test | Result |
|---|---|
| Random: a cosine near zero | Healthy banks of a consortium of 40 reached 3.5 of the limit of 4 |
| **Random: magnitudes that do not correlate with those of the movement** | Healthy 0.28 to 0.5 |
| Oversized: clipped in every round | Also true of a healthy large bank among many small ones |
| **Oversized: three times the median, and over 0.12 of the largest possible step** | Healthy about 0.03 |

Counting conclusive evidence twice cut the delay from 8 to 10 rounds to 5, from the first round. Scoring took 91 µs per update with 12,000 values on a
loaded machine, which is 0.9 s for 10,000 banks, so the sample was halved. [The model](../docs/model.md#faulty-updates) has the results.

## The target of 1% has a bound

A perfect detector gives the run in which the bank is absent, so the benchmark has that run too. On the unused seeds 70 to 74, absence alone changed the others'
AUPRC by -2.3%, +0.4%, -12.9%, +1.8% and -1.1%. Of the 25 faults, 12 were within 1% of the clean run. Against the absent run they were between -2.2% and +1.5%, and -0.25% on
average. Downweighting a conclusive update in its first round could gain at most that average, and would expose healthy banks to single noisy scores, so it was not built.

Earlier runs, against a clean run: seeds 20 to 23 from the first round, -1.3% to +4.2% (20 faults); seeds 24 to 26 after 30 to 120 rounds, -5.0% to +0.6% (15); the largest bank
with seeds 32 and 40, -11% to -1.6% (10), whose absence cost 8.0% and 2.4%. All 45 were flagged, in 3 to 9 rounds.

## Open

- The model trains on the faulty updates until the flag. With a faulty largest bank, most of the loss is that of its missing data.
- In a converged consortium of dozens of banks, the median alignment is under the 0.08 that the test for a reversal needs.
- `verify` recomputes these tests, but the independent history checker has no model of them.
- The faults are those of a broken bank. A bank that shapes its updates to pass is only bounded.
