# A PyIceberg `overwrite` reverted label corrections

Found by a model that tested the clients and connectors, on real processes. Release 0.4 has it too.

**Symptom.** After `table.overwrite(table.scan().to_arrow())`, 20 of 20 cleared accounts were fraud again, without a conflict.

**Cause.** `overwrite` commits a deletion and an append in one transaction. The merged file counted as the latest append, so its last row applied, which was the oldest.

**Fix.** An append is a rewrite if its transaction has removed rows. A transaction ends where the metadata log has an entry. If the parent has expired, or is a deletion that the log no longer covers,
it counts as a rewrite too. The result is that of a Delta table: the corrections stay, and a conflict is reported.

Taking every append after a deletion for a rewrite was rejected, because a routine expiry of old rows would then turn corrections into conflicts.

**Not covered.** See [separate commits](reloaded-table-reverted-labels.md) and [overwrites that release 0.4 has ingested](upgrade-keeps-reverted-iceberg-labels.md).

**Cost.** At a first start, the oldest unexpired append orders its rows like a rewrite.

**Test.** `tests/tables/sources/test_objects.py`. The original case now has 0 of 20.
