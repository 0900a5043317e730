# An unreadable or half-read source has fewer rows

- **Found by** a model testing release 0.4.

| Symptom | Cause | Fix | Test in `tests/tables/` |
|---|---|---|---|
| An outage after a compaction dropped a third of the rows | The new file was set aside, and those that it replaced were gone | The table is held | `sources/test_objects.py` |
| A compaction renewed the age of the data | Its files had their own delivery time | They keep the latest stored one. A first start still has only theirs | The same |
| A silent catalog stopped all ingests | PyIceberg has no timeout | It runs on a thread that is abandoned after 30 s, and that ends with its connection | The same |
| A failed request was cached as a part without formats | The probe suppressed all errors | It raises `RequestError` | `test_whole_table_checks.py` |
| An atomic reload read as empty | The snapshot preceded the lock | LOCK comes first | `sources/test_postgresql.py` |
| A deletion hid a late commit | Only counts were compared | The cursor values of the last three ranges are fetched | The same |
| A batch that started with `x^` failed | Polars took it for zlib | A line precedes it | The same |
| A delayed partition opened a `drop` | The watermark ignored silent partitions, and was in record time | A topic states none, so a drop waits for `allowed_lateness`, as with files | `sources/test_kafka.py` |
| A principal needed a right on an undeclared group | librdkafka reports the coordinator's refusal | That error is ignored | `sources/test_kafka_records.py` |
