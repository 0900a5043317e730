# One number in two types refuted a role's earlier Kafka key

Found by a model, and first recorded with its fix of [a key with another meaning](earlier-kafka-key-kept-another-meaning.md).

**Symptom.** A producer wrote both keys alike. After a change of `columns`, the earlier records' amounts were empty.

**Cause.** A column's type depends on the other records of its part. Columns of two types were compared as text, in which 2 differs from 2.0.

**Fix.** ba0c2261 compared them as numbers if either has fractions. That missed [whole numbers](whole-number-refuted-earlier-kafka-key.md).

**Test.** `test_equal_numbers_of_different_types_keep_the_earlier_key` in `tests/tables/sources/test_kafka_records.py`.
