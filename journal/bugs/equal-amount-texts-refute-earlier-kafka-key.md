# Two texts of one amount refute a role's earlier Kafka key

Found by a model that reviewed [the comparison of earlier keys](earlier-kafka-key-kept-another-meaning.md), on real processes. Open; no fix was attempted.

**Symptom.** `columns` changed from `amount` to `value`. One new record with `"1001"` and `"1001.00"` emptied the amounts of 1,000 earlier records, without a warning. With equal texts, none was emptied.

**Cause.** `has_conflict` compares two columns of one type as they are, so it compares two text columns as text.

**Test.** `test_equal_amounts_in_two_texts_keep_the_earlier_key` in `tests/tables/sources/test_kafka_records.py`, an expected failure.
