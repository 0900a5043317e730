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

**Second fix.** The backlog keeps all scores once the accepted change has ended. That takes 36 healthy slots with enough rows to show the incident's rate, the longest pause that the detector attributes to one fault.

On `RunningBank`, seed 0, with 10 to 100 rows per slot. Each change was accepted at its first flag, while the bank was offline:

| Backlog | Cases | Another incident |
|---|---|---|
| The change lasts for 22 hours, through a night; also changes of 6% to 25% of the rows | 16 | 0 |
| It ends after an hour | 11 | 0 |
| It ends after an hour, and returns after 6 hours | 11 | 9, and by construction none before. Both misses have 10 rows per slot |

**Cost.** An intended change that pauses for 3 hours in the backlog needs a second acceptance. Weighting rules 5 changed, and the promise checker with them.

**Not covered.** Until the change has ended for 3 hours: a later fault of an accepted kind, or within the first hour, or [of silent endpoints after a swap](accepted-swap-reopens-as-drop.md).
An accepted change that is intermittent, or has such a side effect, gives the same scores, so no rule on the scores can separate them.
A bank that learns of the acceptance before it reads its backlog fits its new baseline on those rows.

**Test.** `tests/detection/test_acceptance.py`. A fault of the accepted kind after one healthy hour is an expected failure there.
