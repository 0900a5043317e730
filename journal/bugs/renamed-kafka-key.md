# A renamed Kafka key gave an empty column without a report

Found by a model that tested the fix of [JSON keys](json-keys-and-types.md).

**Symptom.** After a producer renamed `amount` to `value`, all later transfers had no amount, and the bank stayed ready.

**Cause.** An absent key is null. The rule that refuses a file with a renamed key exempted topics, and compares whole headers, which a part with both kinds of record passes.

**Fix.** Each part's check stores its key counts. An unused key replaces a used one if it is new, never has another value beside it, and the used key's share has fallen by at
least half of its share. That holds across the parts' boundaries, for one of several producers, beside omitted values, and after a period with both keys. It is a problem of the table until the key returns or is in `ignore`.

| Option | Result |
|---|---|
| The latest 10 records lack the key | Would report a run of cash payments, and miss one producer of several |
| Hide the records, as malformed ones | A new kind of record, such as cash with `atm_id` for `dst`, has the same keys. It would lose valid rows until somebody acts |
| Read the new key as the old one | A guess: `amount_cents` is not `amount` |

**The values.** The report left those records with an empty column, and mapping the new key in `columns` emptied the earlier records instead, without a report. Now a part's projection merges two keys, so no spooled byte changes
and a wrong setting can be taken back. The pairs come from the URL's `renamed_keys`, which also serves features, and from the keys that the spool has recorded for each role. Erasures are applied again
after such a change, because an id under an unread key had escaped them.

Falling back to a role's default name was rejected: beside `amount_eur`, a key `amount` may be in another currency. For the same reason, an earlier key is dropped if any spooled record has two different values.

**Not covered.** A key that both old and new records have, or that changes its case, is not reported as new.

**Cost.** About 150 bytes per part in the spool's record. A changed pair makes the graph store read the topic's parts again. A new kind of record that lacks a used key is reported until its own key is in `ignore`. A bank with a topic gets no error for a misspelled name there.

**Test.** `tests/tables/sources/test_renamed_keys.py`, `test_kafka_records.py`, `test_kafka_erasure.py`.
