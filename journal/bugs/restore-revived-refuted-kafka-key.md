# `restore-bank` brought back a Kafka key that had another meaning

Found by a model that reviewed [the restore of earlier keys](restore-lost-earlier-kafka-keys.md), which had caused it, on real processes.

**Symptom.** Records after the backup had `amount` and `euros` 150 times apart. After the restore, the backup's 1,000 records were read with `amount` as euros.

**Cause.** The merge added the backup's keys without the [comparison](earlier-kafka-key-kept-another-meaning.md) that had removed one from the present spool.

**Fix.** Since c10aa7ae, the merge compares the keys in all parts.

**Cost.** After a change of `columns`, a restore reads two columns of each part that has both keys.

**Test.** `test_backup_brings_back_no_key_that_a_later_record_has_refuted` in `tests/tables/sources/test_spool_merge.py`.
