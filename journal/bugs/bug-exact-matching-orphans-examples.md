# A change of `id_matching` from loose to exact lost track of deleted accounts

`exact_matching_orphans_examples`, found by a model fixing [the opposite change](bug-loose-matching-orphans-examples.md).

- **Symptom.** A correction missed the examples of an account that had left the tables, `erase` needed the loose id of such an account or
  of a counterparty, and a rewritten label file overrode later corrections.
- **Cause.** The examples and the row order had loose keys. The first attempt reversed the previous snapshot's aliases, which lack deleted accounts.
- **Fix.** The example store keeps the aliases of the accounts that it holds, and drops them with those. It records its latest loose
  snapshot, and `erase` also applies the loose keys to the examples up to that one. The row order is converted with the aliases of the
  last loose snapshot.
- **Rejected.** Computing every id's loose key under exact matching: `007` would take the examples of a deleted `7`.
- **Cost.** Under loose matching, 16 bytes per stored account and two more searches of the aliases per snapshot.
- **Test.** `tests/client/test_id_matching.py`.

## Examples of release 0.2

- **Symptom.** Release 0.2 stored no aliases. A correction missed an account that was deleted under it, and every account if the option
  changed before this release's first ingest.
- **Fix.** If the last snapshot of 0.2 was loose, each stored key is marked, as its own alias. While a marked key remains under exact
  matching, `client/loose_keys.py` reads the ids of each new accounts or labels file, and stores the aliases of the marked keys.
- **Found in review.** A first version missed the correction after a kill between the ingest and that step, and in a part whose labels are
  ambiguous alone, such as only `F`. The step now precedes each snapshot's examples, and reads no label.
- **Found by a model testing this fix** (`bank14/erase_misses_loose_examples_before_first_start`). `erase` before the first ingest found no
  mark, and deleted nothing. It now marks the keys too, and also deletes a label that the last, still loose, snapshot lists.
- **Rejected.** Storing the loose key of each row of the labels table: every bank with text ids would pay for that.
- **Cost.** Such a bank reads the ids of those files a second time, also after each start, until its last marked example has expired.
  If `7` was deleted under 0.2, a later `007` takes its examples: that release had not recorded which of the two it had read.
- **Without `state/graphs`,** nothing was marked. That has [its own entry](deleted-graphs-hid-loose-examples.md).
- **Test.** The `release_0_2` tests of `tests/client/test_id_matching.py`, and `tests/upgrade/test_loose_ids.py` on the release itself. They replace the
  expected failure, which removed the aliases only after the change, and so had a state that no release writes.
