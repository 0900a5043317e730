# A role's earlier Kafka key was read although it had another meaning

Found by a model that reviewed [the fix for renamed keys](renamed-kafka-key.md), on real processes.

**Symptom.** `columns` changed from `amount` to `euros` before any record had that key. Later records had both, 150 times apart. The 1,000 earlier records were still read with `amount` as euros.
If the change followed those records, their amount was empty, as documented.

**Cause.** The two keys were compared only at the change.

**Fix.** Each new part is compared too. `renamed_keys` still overrides the result. Beside fractions, the values are compared as numbers:
as text, 2 differed from 2.0, which emptied the earlier records of a producer that wrote both keys alike.

**Failed at first.** A part with only whole numbers was still compared as text. In another model's run, one new record with `20` and `"20.00"` emptied 1,000 earlier amounts. Decimals that are all zero are now ignored.

**Cost.** After a change of `columns`, two columns of each new part that has both keys are read once more.

**Test.** `tests/tables/sources/test_kafka_records.py`.
