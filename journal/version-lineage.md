# The lineage in each header

Banks inferred the latest rollback and a network's age from the last 8 headers, and so [kept withdrawn models](version-selection.md). Headers and manifests now record
`rollback_version`, `network_version`, `trained_round_count` and `trained_version` in one optional field, so the format changes once.

- **A count of rounds, and not only a first version.** A skip to the floor, a new policy and a rollback all make the difference of two numbers wrong.
- **In the manifest too,** because a lost header is rebuilt from its manifest.
- **Only after the takeover.** Release 0.4 decodes headers strictly. The head's format 6 stops its replicas, as format 5 stopped those of 0.3. Their code is deleted, and they are refused.
- **Derived once for an earlier history.** Only the versions that are not the next round's result are read, and for a rollback the headers back to its source. A pass over all headers would read
  100,000 per year of history. `tests/coordinator/test_lineage.py` compares the derived values with the recorded ones, for an upgrade at each version.

A restore has no chain when it publishes, so for a history of 0.4 the next round derives the lineage. A restore by 0.4 whose floor was its parent's number, in a history without amendments, counts as one round.
