# A PostgreSQL boolean has other category bits than a Parquet file's

A model that tested the clients and connectors gave it as a lead. It is open.

**Symptom.** With the features `x#0` to `x#7`, the same boolean column gives two banks different values, so the model learns it twice. A boolean is a number unless the model has it as a category.

**Cause.** It is spooled as the text "t" and "f", as in PostgreSQL's CSV exports, whereas a typed boolean is hashed as "true" and "false".

**Failed attempt.** d938fe5d spooled it as a boolean, and converted the parts of release 0.4. A model that reviewed it upgraded a real bank whose model had such a category. The same version then had 0 fraud accounts
among its top 100, against 86 before, and the bank was flagged for a `features` fault. As a number, the column gave 86 both times. Trained models and stored examples have the earlier codes, so the change was reverted.

**A fix** must change the codes of all banks at once, together with the model. Giving the model the feature `x` in place of its bits does that.

**Test.** `tests/tables/sources/test_postgresql.py` has the codes of release 0.4, and an expected failure for Parquet's.
