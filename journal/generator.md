# Generator and injector: realistic, and not easy

## Problem

The detector is designed on generated banks. Any trace that the injector leaves and a real job would
not is recall that does not exist in production. Any oddity of the healthy banks that a real bank
would not have is a false flag that someone will tune against.

## One ledger

Independent graphs per bank are simpler, but their cross-bank rows lead nowhere and fraud rings
cannot span banks. We draw one ledger and cut it. Each account owns an arc of a circle whose length
is its popularity, and a payee is the owner of a point near the payer. One sorted search then gives a
power law, communities and feature similarity together: 400 banks with 12.8 million rows in their
first snapshots take 6.5 s in memory on 4 threads.

Does the structure carry signal? Boosted trees on 40 pooled banks, one seed, 2.2% fraud, AUPRC on the
withheld labels:

| Inputs | AUPRC |
|---|---|
| Features | 0.08 |
| With degrees, amounts and one-hop means | 0.41 |
| With two-hop means | 0.44 |

The second hop adds little for mean aggregates, so this generator is a weak test of deep models.

## Artefacts

Avoided from the start: phantom rows between two other banks' accounts, timestamps finer than the
bank's resolution, jitter on date-only columns, amounts from another distribution, and added rows at
the end of a sorted file. Two were missed, and both were found by reading the evidence of a flag:

1. **Holes before a merger.** Sequential ids were assigned to all of a bank's rows, including the
   acquired bank's rows that stay hidden until the merger. Healthy snapshots had holes, exactly like
   a drop. Those rows now have their own sequence.
2. **A jump before injected ids.** To avoid colliding with later true ids, added rows took ids from
   an unused range. A bank with 20% duplicates was flagged as a 67% drop, with `id_gaps` at 1,122
   standard deviations: caught, for a reason that no real job supplies. Added rows now continue the
   sequence, and later appends shift past them. Detection figures from before this change overstate
   recall for banks with sequential ids.

One compromise remains: in full windows, an added row's id can be a true row's id in the next window.
Shifting the true ids instead would leave holes in the healthy snapshots after a fix.

## Partitioning a real graph

Share of the transfers with both endpoints in one of 20 banks of unequal size:

| Method | AMLSim fan-in | Tolokers |
|---|---|---|
| Random assignment (calculated) | 6% | 6% |
| Cut the order of the Louvain hierarchy | 21% | 20% |
| Then move single accounts, sizes within 15% | 32% | 35% |

A cut through the order ignores the edges between the communities that it puts side by side, and
splits large ones arbitrarily. The refinement reuses the same kernel with a bound on the sizes.
