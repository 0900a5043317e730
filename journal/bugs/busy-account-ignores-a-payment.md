# A busy account's score can ignore the payment that `serve` is asked about

Open. Found by a model testing real processes. It is a cost of the [sample by content](../transfer-sample.md#a-sample-by-content).

**How it showed.** 100 accounts with about 200 outgoing transfers each paid 10, and then 1,000,000. The table counts those whose two scores were equal, in one run each:

| Transfers table | Sample by position | Sample by content |
|---|---|---|
| No timestamps | 0 | 64 |
| Each has 10 transfers that are dated the next day | 0 | 78 |

By position, the larger amount added a median of 15 and 17 to the log-odds. The scores still equal those of the table with the payment.

**Cause.** A payment that is not among the account's 8 latest transfers is sampled only if its hash is among the lowest. The earlier sample kept the last 8 rows.

**Why it is open.** Forcing the payment into the sample would make `serve` differ from `predict` once the row is delivered. Reserving part of the sample for the largest amounts
would keep both promises, but needs another cache per hub and new measurements of quality. Neither was tried.

**Why the sample stays.** The earlier bug broke a documented promise at any bank that rewrites or compacts a file. This one needs a busy account, and missing, coarse or future timestamps.

**Test.** `test_amount_changes_the_score_without_timestamps_or_beside_postdated_transfers` in `tests/learning/test_payments.py` is expected to fail.
