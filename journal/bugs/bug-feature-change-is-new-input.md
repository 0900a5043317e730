# A feature change counted as a new input

`pilot/feature_change_accepts_vanished_table` and `pilot/feature_change_removes_export_repair`. Found by a model testing release 0.4.

**Symptom.** When the operator added a feature, a bank accepted tables that it was holding as vanished, and deleted nine tenths of its rows. A flagged full export lost its repair.

**Cause.** The features are one of the input options, and any other options made the plan start from no stored parts. The size check then had nothing to compare with. The
unchanged export also became a new snapshot whose predecessor had the same parts, which repair takes for a stream.

**Fix.** Options are compared per table, and the features affect only the accounts, so the transfers and labels stay as they are. Sizes are compared with the stored parts under
any options. If a table must keep its rows, but those were read under other options, the ingest fails and reports the problem, and the whole snapshot stays. The client then
ingests the stored features, and is unready for a model that needs more. Another option that leaves the transfers equal is no new export.

Filling the added features of the stored accounts with NaN was rejected: the bank would train and score on values that it never had.

A model that tested this fix found a regression: a table that was held for a missing column stayed held after the model had dropped that column. The stored features are now given
up if the files lack only those that no model needs (`tests/client/test_readiness.py`).

**Cost.** A bank that changes an option and halves a table at once now needs `confirm-input`. A feature change no longer reads the transfers.

**Tests.** `tests/graph/test_store_option_changes.py`, and the last test of `tests/client/test_model_change.py`
