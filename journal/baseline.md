# The baseline

Commit `4ba6134` (tag `baseline`) is the first that runs the whole job on a replicated cluster and
passes the linters. Later work is measured against it.

The figures are single runs on a shared 32-core AMD EPYC machine with a load average of 50 to 120
from other work, so the times are upper bounds. The installation and demo rows were measured at
`da2605e`, eight commits earlier; the other rows on the working tree that became `186d3da`. No
commit between those and the baseline changed the detector, the model or the round rules.

| Check | Result |
|---|---|
| `make demo` in a fresh clone without etcd: set-up | 73 s, with etcd from conda-forge |
| The demo on 8 cores, and on 2 (24 bank processes, 30 rounds, one coordinator killed) | 24 s, 43 s |
| The demo's result | 2 of 3 corrupted banks caught; 0 of 87 healthy snapshots flagged; AUPRC 0.585, features only 0.099 |
| `fedspectra demo --rounds 8` from a wheel, and from a git URL, with cold kernels | 37 s, 36 s |
| 400 banks in 200 processes, 8 of them 10x slower | 36 rounds in 88 s with start-up. The 392 other banks' pace set the rounds: 1.1 to 2.7 s after the first, with 392 to 398 contributors. `verify` passed |
| The same run's detection | 18 of 20 caught; 0 of 1,543 healthy snapshots flagged; AUPRC 0.644, features only 0.091 |

Public graphs, each split into 20 banks and 3 snapshots, with two banks corrupted. Both passed
`verify`. The features-only model is a logistic regression on the pooled accounts.

| Graph | AUPRC | Features only | Corrupted | Flagged |
|---|---|---|---|---|
| AMLSim `20K_fanin200` | 0.836 | 0.048 | bank-017 (phantoms and drops, 30%), bank-019 (wrong join, 20%) | bank-004 only, wrongly |
| Tolokers | 0.473 | 0.382 | bank-011 (random drops, 50%), bank-019 (dropped time window, 20%) | Both, and no other |

The baseline's weak points were therefore in detection: random drops from the first snapshot (the
demo's miss), and small consortia on a real graph. One fault test also failed once, at `da2605e`:
with five replicas under connection resets, one replica did not become ready within 120 s.

The generator's injector then left a gap in sequential ids next to the rows that it added (fixed in
`d505fa9`), so the detection figures on generated data may overstate the baseline's recall.
