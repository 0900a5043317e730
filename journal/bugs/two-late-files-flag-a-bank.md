# Late files in two consecutive slots flag a healthy bank

Fixed for a bank that declares `allowed_lateness`, and open without it. Found by a model that fixed [a late file of a surge](late-file-of-a-surge-flags-banks.md). Seen in one process only.

**Symptom.** A quarter of a bank's rows of two consecutive slots arrives at most 15 minutes late, within `allowed_lateness`. The counts flag the bank if it has had no late rows before.

**Cause.** The counts did not know `allowed_lateness`. They tolerate one slot with missing rows, but not two.

**Fix.** `reconciliation/deferral.py` queues the end of each window that shows missing rows, and scores it again in each round. It publishes the window if the alarm remains once the feed is `allowed_lateness` past it,
or 4 hours, after which a drop would enter the baseline. The cursor waits too, so that the incident gets the same onset and end as without the wait. An alarm of wrong rows does not wait.
A replay with rows showed that matching flagged the same bank for `unrecorded_rows`. The slots within `allowed_lateness` now open no such alarm either.

**Cost.** With a declared `allowed_lateness`, counts and matching flag a drop that much later. The queue is not stored, so a restart loses the alarm of a drop that has ended within that time.

**Why the default does not wait.** Until the late file arrives, every bank has exactly the files of a drop that began in the first slot. So any rule either flags both or delays both.
Counts without matching, one run each on unused seeds: `instant_rail:401-402` and `clearing_network:403-430:bank_count=16:stream_days=1`.

| Rule | Generators | Faults | Caught | In time | False alarms; healthy bank-days |
|---|---|---|---|---|---|
| Before | Both | 81 | 75% | 60% | 0; 368 |
| After, with [the fix for surges](fault-of-one-surge-is-missed.md) and no declaration | Both | 81 | 75% | 60% | 0; 368 |
| Before, and after | `instant_rail` | 25 | 76% | 72% | 0; 34 |
| Counts wait 25 minutes at every bank | `instant_rail` | 25 | 76% | 52% | 0; 34 |

The first two rows have the same delay for every fault. The last is the cost of declaring 25 minutes.

**What failed.** Scoring every third window after the cursor needs no queue, but can skip the only window in which a short drop is significant.

**Test.** `test_files_of_usual_slots_that_are_at_most_15_minutes_late_open_no_incident` in `tests/reconciliation/test_surges.py`. Two slots without a declaration are an expected failure. `tests/reconciliation/test_late_files.py` replays rows through both.
