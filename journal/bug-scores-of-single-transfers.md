# Scores described one transfer, or the busiest account

K28, found by a model reviewing privacy.

- **Symptom.** `degree_laplacian` was about the busiest account's transfer count. A slot of very few rows had
  scores of their content.
- **Cause.** A dominant node outweighs all others in d'Ld / d'd. The minimum of 4 rows counted copies and
  bursts, which the statistics omit, and did not cover the duplicate statistics.
- **Fix.** The score omits the nodes above the 20th largest degree. Pair, role and amount statistics need 4
  routine rows, `id_gaps` and `one_way_flow` 4 rows, and the duplicate statistics 2.
- **Failed attempt.** Requiring 4 rows for the duplicate statistics too, which would leave the smallest banks
  untested for copies.
- **Cost.** Under the `fedsdr` baseline, which is defined on all nodes, a bank still publishes the exact
  score; it costs one pass over the rows in each round.
- **Test.** `tests/signature/test_small_groups.py`.
- **Still open,** expected to fail: the score under `fedsdr`, in `tests/client/test_hub_privacy.py`.
