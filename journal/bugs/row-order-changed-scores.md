# Rewriting transfers in another order changed scores

`serving/reordered_rows_change_scores`. Found by a model testing release 0.4.

**Symptom.** Under a pinned version, a file was rewritten sorted by payer. Most scores changed, some by several units of log-odds.

**Cause.** The model sampled an account's transfers by their positions among its rows, and kept the row order of equal timestamps.

**Fix.** The sample is the 8 latest transfers and the lowest hashes of the others, sorted by time, amount and partner. The script now finds no changed score of 2,000.

**Cost.** See [the design](../transfer-sample.md#a-sample-by-content). Scores change once at the upgrade.

**Not changed.** Training still estimates three things from rows at sampled positions: a hub's degree at a cutoff, an account's periods of activity, and the link head's pairs.
So another order can give other examples and updates, as another seed does. An epoch fixes their effect on scores.

**Test.** `tests/learning/inputs/test_selection.py`, whose 8 cases of reordered rows fail without the fix, and `tests/graph/test_adjacency.py`.
