# One bad record costs its part, or the topic

- **Found by** a model testing release 0.4.
- **Symptom.** A stray key, another currency, an invalid feature or a 40-digit number set a part aside, or all later ones. A corrected option did not help. An accounts topic could gain no feature.
- **Cause.** The check read only ids, ran once, and found only rows that fail alone. Skipped records added their keys to all later parts. Two JSON parsers had to agree.
- **Fix and cost.** See [the design](../records-and-spools.md#malformed-rows).
- **Not covered.** Records that 0.4 skipped are not in the spool. A duplicate account without `account_updates` still sets its part aside.
- **Test.** `tests/tables/sources/test_kafka_records.py`
