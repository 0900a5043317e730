# The slowest download of a large model was aborted in every attempt

A lead of a model that reviewed [the reply budget](slow-readers-fill-the-reply-budget.md). It was reproduced with the real `ReplyTracker` and simulated rounds, not on real processes.

**Symptom.** With a model of 64 MiB, a bank whose download took 40 rounds completed none in 1,000 rounds, beside 24 banks that took 1 to 12. It takes 512 MiB of different models
in progress at one replica, so many banks whose links need several rounds for one model.

**Cause.** Beyond that budget, the replica aborted the readers of the oldest model. The slowest bank is the oldest reader in each attempt.

**Fix.** It aborts the model whose readers have had the fewest aborts in a row, and among those the oldest. A bank's next completed reply resets its count.

| Rounds per download | Completed before | After |
|---|---|---|
| 40 | 0 | 14 |
| 12 | 6 | 46 |
| 8 | 114 | 91 |
| 1 | 500 | 510 |

**Rejected.** Never aborting the oldest 256 MiB lets four banks that trickle keep half of the budget for good.

**Cost.** The others share the aborts. Beside 20 banks that never finish, one that needs 12 rounds completes 42 downloads, where it completed 75.

**Test.** `tests/coordinator/api/test_slow_banks.py::test_slowest_bank_completes_its_downloads_although_others_exceed_the_budget`
