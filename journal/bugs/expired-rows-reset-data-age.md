# Rows that left a PostgreSQL view reset the data's age

Found by a model that tested the clients and connectors, on real processes. Release 0.4 has it too.

**Symptom.** No row had arrived for 45 s, and the metric and `predict` said 3 to 6 s.

**Cause.** The oldest part was written again without the expired rows, and a part's modification time is that of its delivery. A table without a cursor, and an erasure in a topic's spool, did the same.

**Fix.** A rewritten part of a spool keeps its modification time, plus 1 ms. Without a cursor, the new parts get the previous time if they only lack rows. Unlike a rule in the ingest, that outlasts a rebuild of the graph.

**Not covered.** Parts that a restore writes, and a spool that is rebuilt, count as delivered then.

**Cost.** Without a cursor, an update that finds fewer rows reads the old and the new parts once.

**Test.** `tests/tables/sources/test_postgresql.py`. The original case now reports 46 s.
