# A nightly list of overrides lost to the sharded export before it (open in part)

`bank14/nightly_overrides_lose_to_one_shard`, found by a model testing the rule for replacements. Release 0.2 was right.

- **Symptom.** Each night, one ingest saw all files replaced by changed shards and then an unchanged list. The overrides were lost.
- **Cause.** A shard without a peer counted as an overwritten partition, so the others were classified alone, as exports. The list was a copy.
- **Fix.** A file that follows such a shard in the same ingest, and shares an id with it, is new too.
- **Cost.** One more join.
- **Test.** `tests/graph/test_delivery_histories.py::test_nightly_overrides_win_if_a_middle_shard_has_none_of_their_ids`
- **Open,** an expected failure: `test_nightly_overrides_win_over_shards_that_are_much_larger`. If the 256 sampled ids of a shard miss the
  list, the shard counts as overwritten and the list as a copy. An override is then lost when the export changes its account's row.
- **Left to try.** Finding peers also from the small file's sample, or [this attempt](bug-correction-beside-export-matches-deleted-row.md).
