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
- **Open,** an expected failure. Release 0.2 stored no aliases, so a bank must ingest once with this release before the change, and a
  correction then still misses an account that was deleted under 0.2. Not tried: storing the loose key of each row of the labels table, and
  applying it only to examples from loose snapshots. Every bank with text ids would pay for that.
- **Test.** `tests/client/test_id_matching.py`.
