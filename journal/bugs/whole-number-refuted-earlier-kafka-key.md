# A whole number beside its text with decimals refuted a role's earlier Kafka key

Found by a model that reviewed [the comparison of each new part](earlier-kafka-key-kept-another-meaning.md), on real processes.

**Symptom.** After a change of `columns`, one new record with `20` and `"20.00"` emptied 1,000 earlier amounts.

**Cause.** A part with only whole numbers was compared as text, because a float cannot hold every id.

**Fix.** c10aa7ae ignored decimals that are all zero. That missed [two texts](equal-amount-texts-refute-earlier-kafka-key.md).

**Test.** `test_whole_number_equals_its_text_with_decimals_in_a_new_part` in `tests/tables/sources/test_kafka_records.py`.
