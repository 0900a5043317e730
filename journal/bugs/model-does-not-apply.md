# Five ways in which a model did not apply to a bank

Found by models testing release 0.4. The tests are in `tests/client/scoring/test_changed_features.py` and `test_directory.py`.

| Script | Symptom and cause | Fix | Cost |
|---|---|---|---|
| `pilot/unimportable_network_stops_ingest` | An `ImportError` stopped every ingest, and a second check called the network installed | `find_architecture` is the only check, and raises `ConfigurationError` | None |
| `pilot/earlier_version_cannot_be_scored` | The store had dropped the version's feature, and replaced the API's graph | Commands read the files into a temporary store, and the API keeps the caller's graph. Both use the stored epoch | A whole ingest for such a version |
| `clients/offline_standby_never_ingests_replaced_feature` | The accepted version's removed column held the accounts table, so the new one was never read | If the files have the latest model's columns and lack only an earlier one's, that model is abandoned, unless it is pinned | The latest version then passes untested. If its network is untrained, the bank has no scores until it is trained |
| `pilot/text_column_in_policy_stops_banks` | A text column was read as numbers, with advice to empty the cells | The error and the operator's guide name `country#0` to `country#7`. The operator's machine has no data from which to tell the type | The policy must still be corrected |
| `pilot/class_change_breaks_score_query` | Files of two class counts have other columns | The documented query concatenates diagonally. The script has a copy of the query, and is ported to that one | Readers must change their copy before `class_count` changes. No rename can change all files at once |
