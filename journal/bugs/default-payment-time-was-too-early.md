# `serve` ignored a hub's payment without `timestamp` if the rows were not in time order

Found by a model testing real processes, after the [sample by content](../transfer-sample.md#a-sample-by-content) was merged.

- **How it showed.** In 600,000 rows sorted by payer, by payee or shuffled, payments of 10, 10,000 and 1,000,000 by a hub of 200,000 rows all had log-odds of -15.3.
  In time order they had -15.3, -8.4 and -0.8. The order also changed the payment scores of 46 to 64 of 100 other accounts by over 0.01.
- **Cause.** The default was the end of `estimate_window`, which reads about 8,000 rows. So the payment was not among the hub's 8 latest transfers.
  The sample by position had the same default, but always kept the last row.
- **Fix.** `serve` takes the end from the segments' running maxima, with the same bound on outliers.
- **Cost.** If a segment has a timestamp beyond that bound, `serve` reads its timestamps from there on for each new state.
- **Tests.** `test_default_timestamp_is_the_latest_in_any_row_order` in `tests/client/scoring/test_serving.py`, and `tests/learning/test_window.py`.
