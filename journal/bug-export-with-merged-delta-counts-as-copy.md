# An export that merged a small delta file counted as a copy (open in part)

`export_with_merged_delta_counts_as_copy`, found by a model testing label deliveries. A regression of b39bcb6.

- **Symptom.** A new export and a copy of its review replaced the earlier ones and a delta file. The export's only new rows were the delta's,
  and an earlier correction overrode it.
- **Cause.** The test for a rewrite accepted the rows of every deleted file that the sample of ids had missed, not only those of shards.
- **Fix.** It accepts only ids that the replaced export lacked, from files that were delivered with that export within a minute
  ([longer for a slow export](bug-erasure-from-slow-export-reverts-review.md)), or of which a
  rewritten file has rows.
- **Cost.** Four more joins when files are replaced under new names.
- **Failed attempts.** The condition on ids alone left deltas with new ids wrong. Without the condition on the delivery time, an erasure that
  emptied the last shard reverted a review (`test_review_survives_an_erasure_that_empties_the_last_renamed_shard`).
- **Test.** `tests/graph/test_rewritten_shards.py::test_export_that_merges_a_small_delta_file_overrides_an_earlier_correction`.
  Of 150 seeded histories with a delta, 37 were wrong at 86cbbfc, 114 at 95c705e, and the same 37 now. Of 150 erasures: 26, 0 and 0.
- **Open,** an expected failure in `test_export_that_merges_a_sampled_delta_file_overrides_an_earlier_correction`. In those 37 the delta adds an id.
  If the sample finds it, it can count as a shard, and the export as a compaction. No fix was attempted. `labelled_at` decides it.
