# A redelivery of most of a topic's labels was a conflict

A model that tested the clients and connectors gave it as a lead.

**Symptom.** 50 labels were read, and then 45 of them again. The other 5 were reported as omitted. Reading all 95 records at once gave no conflict.

**Cause.** A part counted as a delivery that may be a snapshot, but a topic's parts end wherever a read did.

**Fix.** A table that only topics feed has `mode = "changes"`, unless the configuration declares a mode.

**Not covered.** A table that has both a topic and files still needs the declaration, which the conflict's message gives.

**Cost.** The upgrade orders such a table's rows once more.

**Test.** `tests/tables/sources/test_kafka_records.py`.
