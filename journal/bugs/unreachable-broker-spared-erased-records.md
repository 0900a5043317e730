# An erasure that reached no broker spared old records with later timestamps

Found by a model that fixed [the erasure under a fast clock](fast-clock-erasure-drops-records.md). Fixed for the records that the client had read.

**Symptom.** A producer's clock was ahead, and the brokers did not answer `erase`. The rows left the spool, but returned when the topic was read again.

**Cause.** The erasure had no offsets, and the spool limits a row's time to that of its read, so the cutoff was before the record's own timestamp.

**Fix.** `erase` then records how far the spool had read, as a lower bound. It is recognized in the log, or found in a mirror, like an exact end. Timestamps decide only after it.

**Not covered.** Such a record that was still unread. It is the same input as a new customer's.

**Cost.** The 40 bytes per partition of an exact end, also in the spool's record.

**Test.** `test_erasure_that_reaches_no_broker_covers_the_spooled_offsets` in `tests/tables/sources/test_kafka_erasure.py`.
