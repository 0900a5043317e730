# The slowest download of a large model was aborted in every attempt

A lead of a model that reviewed [the reply budget](slow-readers-fill-the-reply-budget.md). It was reproduced with the real `ReplyTracker` and simulated rounds, not on real processes. It is fixed in part.

**Symptom.** With a model of 64 MiB, a bank whose download took 40 rounds completed none in 1,000 rounds, beside 24 banks that took 1 to 12. It takes 512 MiB of different models
in progress at one replica, so many banks whose links need several rounds for one model.

**Cause.** Beyond that budget, the replica aborted the readers of the oldest model. The slowest bank is the oldest reader in each attempt.

**Fix.** It aborts the model whose readers have had the fewest aborts in a row, and among those the oldest. A bank's next completed reply resets its count.

| Rounds per download | Completed before | After |
|---|---|---|
| 40 | 0 | 14 |
| 12 | 7 | 46 |
| 8 | 109 | 88 |
| 1 | 519 | 519 |

**Rejected.** Never aborting the oldest 256 MiB lets four banks that trickle keep half of the budget for good.

**Cost.** The others share the aborts.

**Open.** If more slow banks than the budget has models start in different rounds, each abort gives its victims the highest count, so they displace each other in turn.
Of 20 banks that need 100 rounds, beside four that need 1 to 12, some completed nothing in 4,000 rounds, before and after. The four kept their numbers within 4%.
A timeout that doubles with each abort would let the slow ones finish, but would abort the youngest downloads, those of the faster banks. It was not built.

**Test.** `tests/coordinator/api/test_slow_banks.py::test_slowest_bank_completes_its_downloads_although_others_exceed_the_budget`, and the expected failure after it.
