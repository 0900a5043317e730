# A role's earlier Kafka key was read although it had another meaning

Found by a model that reviewed [the fix for renamed keys](renamed-kafka-key.md), on real processes.

**Symptom.** `columns` changed from `amount` to `euros` before any record had that key. Later records had both, 150 times apart. The 1,000 earlier records were still read with `amount` as euros.
If the change followed those records, their amount was empty, as documented.

**Cause.** The two keys were compared only at the change.

**Fix.** Each new part is compared too. `renamed_keys` still overrides the result.
The comparison had bugs of its own, with [a number's type](number-type-refuted-earlier-kafka-key.md), [whole numbers](whole-number-refuted-earlier-kafka-key.md) and [two texts](equal-amount-texts-refute-earlier-kafka-key.md).

**Cost.** After a change of `columns`, two columns of each new part that has both keys are read once more.

**Test.** `test_record_after_the_change_of_columns_shows_the_other_meaning_too` in `tests/tables/sources/test_kafka_records.py`.
