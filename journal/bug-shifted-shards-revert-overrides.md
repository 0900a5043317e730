# Rows that moved to a neighbouring shard reverted their overrides (open in part)

`bank15/shifted_shards_revert_overrides`, found by a model testing the rules for rewritten files. Release 0.2 was right.

- **Symptom.** A job rewrote four shards of equal size under the same names, and then an unchanged list of overrides. The table had grown by 3%,
  and each overridden account that crossed a shard boundary had its exported label again.
- **Cause.** A row counted as moved only if most of its source or of its target had moved. Otherwise it was new.
- **Fix.** A row has also moved if it leaves a file that still has rows, and enters an earlier file that shared no id with that one, in one ingest.
- **Cost.** One more join of the ids of such files. A row that is moved between them to repeat a decision keeps its position.
- **Test.** `tests/graph/test_rewritten_shards.py::test_overrides_survive_a_shift_of_the_shard_boundaries`.
- **Open,** expected failures in `test_override_survives_if_its_row_moves_to_a_new_or_later_shard`. A few rows that move to a shard with a new path,
  or that one ingest misses and the next finds in another shard, are still new. A decision that is repeated in a new part has the same files
  as the first case (`test_row_that_moves_to_a_file_of_corrections_is_new`). No fix of the second was attempted. `labelled_at` decides both.
