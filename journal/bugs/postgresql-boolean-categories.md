# A PostgreSQL boolean had other category bits than a Parquet file's

A model that tested the clients and connectors gave it as a lead.

**Symptom.** With the features `x#0` to `x#7`, the same boolean column gave two banks different values.

**Cause.** It was spooled as the text "t" and "f", whereas a typed boolean is hashed as "true" and "false".

**Fix.** It is spooled as a boolean, and the parts of release 0.4 are converted with their `numeric` columns. A deletion marker "t" or "f", and `label_values` with both letters, still match.

**Cost.** The upgrade reads such a table's parts once more. A boolean that a model uses as a category changes its bits then.

**Test.** `tests/tables/sources/test_postgresql.py`.
