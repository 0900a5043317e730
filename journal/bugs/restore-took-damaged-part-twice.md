# `restore-bank` took the records of a damaged spool part twice

Found by a model, and first recorded with its fix of [the merge of two spools](restore-duplicated-kafka-records.md). No run on real processes is recorded.

**Symptom.** The spool had a damaged part, and the backup had the same records in parts with other boundaries. The restore added them, and they would have been read from the topic too.

**Cause.** The damaged part stayed in the spool's record with its offsets, from which the next update writes it again.

**Fix.** Since d938fe5d, the merge drops a damaged part if the backup adds all its records. If it adds only some, the part loses its offsets.

**Cost.** In the second case, the topic cannot replace the part, so it stays damaged until it expires.

**Test.** `test_backup_with_other_parts_replaces_a_damaged_part` in `tests/tables/sources/test_spool_merge.py`.
