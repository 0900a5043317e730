# A shorter manual

**Problem.** The docs had grown from 36,600 words in 0.3 to 45,600. Each fix had added its case to a table cell, so pages listed tuning
constants and the conditions of errors, and some figures were still those of 0.2.

## What stays on a page

| Option | Result |
|---|---|
| Shorten every sentence | Done before. It produced the cryptic text, such as "an update or label of `11-1` is none of `1-11`" |
| **Keep what a user can act on, in whole sentences** | A setting, a format, a limit, a promise, a method or a recovery step stays. A constant that only tunes a heuristic goes, and so does the exact condition of an error that names its own fix |

The complete earlier text is `docs/` at f4a7bf97. These rules are now only in the source:

| Rule | Source | Entry |
|---|---|---|
| The pause before a seal: a tenth of the elapsed time with at most 4% of the punctual banks missing, half of it under 10%, and otherwise all of it and 3 s | `coordinator/rounds/` | [sealing](sealing.md) |
| The margins of a slow replica: twice the peers' delay for half a second, by 0.1 s for round trips, 0.8 s for a full link, 0.25 s for the disk or 0.05 s for the CPU | `coordinator/` | [slow replica](slow-replica.md) |
| Admission grows to 4 MiB in progress, or 16 transfers; a replica reads 128 MiB of updates at a time | `coordinator/` | [congestion](congestion.md) |
| Adaptation: 3 rounds at 0.15 times the learning rate, of which `n / (n + 50)` is kept with `n` fraud labels; smoothing over 8 and 32 versions | `learning/` | [adaptation](adaptation.md), [epochs](scoring-epoch.md) |
| A label's weight `1/(1+3*age/delay)`; the estimate of an empty label; when a withdrawn label keeps its time; which examples an incident touches | `learning/examples/` | [late labels](late-labels.md) |
| The gate's stricter test, under 60% of the earlier validation AUPRC and for 5 versions after other training settings | `client/scoring/gate.py` | [gate](version-gate.md) |
| Which respelled ids, dates and deletion markers are refused | `tables/` | [input faults](input-faults.md), [declared meanings](declared-meanings.md) |

## Following the guides

Three banks with CSV files of 3,000 accounts and 161,000 transfers each, and three replicas, ran the commands of both guides as real
processes. A bank that repeated a third of its rows was flagged in its first faulty part, and regained its trust after the correction.
No command gave a wrong answer. The bank guide did not say that its first wait lasts until a quorum has reported, and several errors
told a bank to run the operator's commands.

## Earlier figures

These were measured on 0.2. On f4a7bf97, the table's figures for fedspectra came within 0.002 of these. The manual now also has the trees' figures
for random banks and for the uncut graph, which it had omitted, and in which they win on tolokers. Coauthor-CS was stopped after 25 minutes on one core.

- Replacing a replica's key paused commits for 1.1 to 1.9 s in five runs ([method](key-replacement.md#measurements)), and once for 19 s beside a partition.
- With 1,000 banks and a year of versions, the dashboard's overview took 0.2 s and a bank's page 1.1 s. Eight scripts that requested pages slowed a round from 1.9 to 2.0 s
  (`python -m benchmarks.dashboard`).
- The generator took about 0.6 GB of memory per million accounts per 28 days.
- FedSDR's protocol: 85.9±0.5% on PubMed and 34.9±0.5% on Actor.

| AUPRC with static labels, 20 banks | Economy generator | amlsim_fanin | tolokers |
|---|---|---|---|
| One bank with the uncut graph | | 0.872±0.025 | 0.532±0.011 |
| Accounts assigned at random | | 0.780±0.025 | 0.499±0.017 |
| Banks that are communities | 0.777±0.038 | 0.868±0.020 | 0.561±0.023 |
| Those banks pooled: boosted trees on two-hop aggregates and labels | 0.673±0.015 | 0.868±0.018 | 0.578±0.015 |
| The same on features only | 0.045±0.004 | 0.056±0.003 | 0.423±0.019 |

On 0.1, one corrupted bank in 20 did the others no measurable harm even under FedAvg, and a dominant one cost 3 to 4%
([tables](model-quality.md#one-corrupted-bank)).

## Result

The docs have about 39,000 words, and miss the aim of 34,000. The two specifications from which an auditor recomputes a weight have 4,900 words and
could lose no sentence. Plain sentences are longer than the compressed ones that they replace, and the rest is settings, formats, limits and recovery steps.
