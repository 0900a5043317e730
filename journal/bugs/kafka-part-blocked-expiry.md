# One recent Kafka record in the first part blocked all expiry

Found by a model that tested the clients and connectors, on real processes. Release 0.4 has it too.

**Symptom.** A topic had 60 days, a window of 7 days, and a partition that was 2 days old. The snapshots had 55 to 62 days. On day 8 they expired at once, and the table was held as shrunken.

**Cause.** The new partition was fetched whole into the first part, and only the oldest parts expire.

**Fix.** [Parts follow the records' times](kafka-parts-followed-fetch-order.md). The same run then had 13 days at first, 20 at most and 8 at the end, and the bank stayed ready. A part still expires only as a whole.

**Cost and test.** Those of that fix.
