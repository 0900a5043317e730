# A damaged spool part without another copy keeps the bank unready

Open. Found by a model. It remains after the fix of [damaged parts](mirrored-topic-needed-a-new-spool.md).

**Symptom.** A part is damaged, the topic has deleted its records, and no backup has it. Later records are ingested, but the bank stays unready until the part expires or the spool is deleted.

**Cause.** Each ingest reports the part as an input problem, and any such problem fails `/readyz`.

**Test.** `test_damaged_part_that_the_topic_has_deleted_leaves_no_lasting_input_problem` in `tests/tables/sources/test_kafka_records.py` is an expected failure.
