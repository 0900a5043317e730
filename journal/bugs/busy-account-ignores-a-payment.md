# A busy account's score can ignore the payment that `serve` is asked about

Fixed in part: without timestamps, a payment is read if it is the account's largest. Found by a model testing real processes. It is a cost of the [sample by content](../transfer-sample.md#a-sample-by-content).

**How it showed.** 100 accounts with about 200 outgoing transfers each paid 10, and then 1,000,000. The table counts those whose two scores were equal, in one run each:

| Transfers table | Sample by position | Sample by content |
|---|---|---|
| No timestamps | 0 | 64 |
| Each has 10 transfers that are dated the next day | 0 | 78 |

By position, the larger amount added a median of 15 and 17 to the log-odds. The scores still equal those of the table with the payment.

**Cause.** A payment that is not among the account's 8 latest transfers is sampled only if its hash is among the lowest. The earlier sample kept the last 8 rows.

**Fix.** If none of an account's transfers in a direction is dated, the largest amount is always sampled. The first row of the table is now 0, with a median gain of 3.9.
The sample of an account with a dated transfer is unchanged.

**Failed attempt.** Ordering undated transfers as equal timestamps are puts the 8 largest into the sample. That also gave 0, but legitimate hubs then look like accounts that pay large amounts.
These are banks of 6,000 accounts with log-normal degrees, where 5% are frauds with larger amounts. The scored bank has no timestamps. Each cell has two seeds.
"Hubs" counts the legitimate accounts with over 200 transfers, of 179 and 191, among the 300 highest scores.

| Always sampled | AUPRC, trained by 3 undated banks | Hubs | AUPRC, trained by 4 dated banks and 1 undated | Hubs |
|---|---|---|---|---|
| None | 0.718, 0.702 | 0, 0 | 0.743, 0.748 | 1, 0 |
| The 8 largest | 0.621, 0.583 | 41, 14 | 0.528, 0.516 | 99, 91 |
| The largest | 0.739, 0.755 | 0, 2 | 0.745, 0.769 | 8, 2 |

**Cost.** In 8 more comparisons, with other seeds or with two large payments per fraud, the fix changed AUPRC by -0.002 to +0.037, and the hubs from 0-5 to 2-16.
With the model from before the fix, they were up to 22. An undated hub's amounts are read in each snapshot: 5 to 7 ms for 4M rows, in place of 0.5.

**What is open.** A smaller undated payment, and a payment beside 8 postdated transfers, are still sampled by chance. Forcing the payment into the sample would make `serve` differ from `predict`
once the row is delivered. Sampling the largest amount of dated accounts too would read all rows of every hub in each snapshot. Neither was tried.

**Why the sample stays.** The earlier bug broke a documented promise at any bank that rewrites or compacts a file. This one needs a busy account, and missing, coarse or future timestamps.

**Tests.** `test_amount_changes_the_score_without_timestamps_or_beside_postdated_transfers` in `tests/learning/test_payments.py`, whose postdated case is expected to fail,
and `test_only_the_largest_undated_transfer_is_always_sampled` in `tests/learning/inputs/test_selection.py`.
`test_each_payment_of_a_batch_scores_as_if_it_alone_were_appended` once required every payment to change its accounts' scores. It now allows one hub's score to stay: its payment is late, or has neither time nor amount.
