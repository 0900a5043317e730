# Two texts of one amount refuted a role's earlier Kafka key

Found by a model that reviewed [the comparison of earlier keys](earlier-kafka-key-kept-another-meaning.md), on real processes.

**Symptom.** `columns` changed from `amount` to `value`. One new record with `"1001"` and `"1001.00"` emptied the amounts of 1,000 earlier records, without a warning. With equal texts, none was emptied.

**Cause.** `has_conflict` compared two columns of one type as they are, so it compared two text columns as text.

**Fix.** Two values are equal if the readers' own parsers give them one number, under either decimal separator, or one time. A missing marker equals anything. Two strings of digits stay text,
because the ids `007` and `7` differ. The same mistake affected `20,5`, `EUR 20.50`, and a time with another offset or as Unix time.

**Not covered.** An invalid value beside a valid one still counts as another meaning. So do Unix seconds beside milliseconds, and two words for one label.

**Cost.** The values that differ as text are parsed, up to the first 4,096 rows with a conflict.

**Test.** `test_equal_amounts_in_two_texts_keep_the_earlier_key` in `tests/tables/sources/test_kafka_records.py`, and the pairs of values in `test_renamed_keys.py`.
