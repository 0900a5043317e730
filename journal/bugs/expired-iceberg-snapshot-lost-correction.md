# A correction in an Iceberg table of format version 1 was lost once its snapshot had expired

Found by a model that tested [the order of such tables](iceberg-version-1-had-no-order.md), on real processes. That fix caused it, so no release has it.

**Symptom.** A correction's snapshot expired while the client was stopped, and the label stayed. One that the client had read from an overwrite was reverted after its expiry, by the next deletion of any row.
Nothing was reported.

**Cause.** A file whose snapshot has expired has the sequence number 0. Only an append that the client had seen kept its earlier number, and so superseded every such file.

**Fix.** Every known file keeps its number. A new one gets the highest that is saved, so that no saved file supersedes it.

**Cost.** None is known.

**Test.** `test_correction_outlasts_the_expiry_of_its_snapshot` in `tests/tables/sources/test_reloaded_tables.py`.
