# `accept-baseline` for an offline bank also accepted a later phantom or drop

Found by a model testing release 0.4. The first fix kept only the scores of unrelated kinds.

**Symptom.** A drop that began after the acceptance, and before the bank returned, opened no incident.

**Cause.** The backlog lost all scores of phantoms and drops, because most accepted changes move some of them too.

**Fix.** A side effect shows from the backlog's start. So a phantom's or a drop's statistic keeps its scores after the first hour, unless it was elevated in that hour, or the accepted incident has its kind.

Eight changes on the tests' `RunningBank`, seed 0. Each was accepted at its first flag or an hour later. The bank was offline for 3 hours, and a second fault began after 90 minutes:

| Rule | Accepted changes that open another incident | Later faults that are found |
|---|---|---|
| Before: remove all phantoms and drops | None, by construction | None, by construction |
| Remove only the accepted incident's kinds | 3 of 16, all accepted at their first flag | Not completed |
| Also those of the first hour (chosen) | 0 of 16 | 8 of 14 |

Five of the misses have a kind that the accepted incident also had. The other is a wrong mapping during scaled amounts, which was missed under both rules.

**What failed.** A second fix kept all scores once the accepted statistics had been healthy for 36 slots. On `RunningBank` it found 9 of 11 faults that returned after 6 hours.
It was reverted, because an intended change that runs only in some hours has the same scores. A model tested that on real processes: amounts were scaled for 5 hours a day, and accepted while the client was stopped for 32 hours.
The next day's hours opened and closed an incident in the backlog, where no operator can accept it. Two runs deleted 3,416 of 8,436 and 3,036 of 6,681 examples. Without the second fix, or with the acceptance before the stop, one run each deleted none.

**Not covered.** A later fault of an accepted kind, or within the first hour, or [of silent endpoints after a swap](accepted-swap-reopens-as-drop.md). A bank that learns of the acceptance before it reads its backlog fits its new baseline on those rows.

**Test.** `tests/detection/test_acceptance.py`. A fault of the accepted kind after six healthy hours is an expected failure there: its evidence differs from that of the accepted change.
