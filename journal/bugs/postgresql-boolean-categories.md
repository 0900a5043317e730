# A PostgreSQL boolean has other category bits than a Parquet file's

A model that tested the clients and connectors gave it as a lead. It is open.

**Symptom.** With the features `x#0` to `x#7`, the same boolean column gives two banks different values, so the model learns it twice. A boolean is a number unless the model has it as a category.

**Cause.** It is spooled as the text "t" and "f", as in PostgreSQL's CSV exports, whereas a typed boolean is hashed as "true" and "false".

**Failed attempt.** d938fe5d spooled it as a boolean, and converted the parts of release 0.4. A model that reviewed it upgraded a real bank whose model had such a category. The same version then had 0 fraud accounts
among its top 100, against 86 before, and the bank was flagged for a `features` fault. As a number, the column gave 86 both times. Trained models and stored examples have the earlier codes, so the change was reverted.

**No local fix exists.** Release 0.4 gives the two banks different codes for one value, so any common code changes the input of a trained model at one of them.
Converting the stored examples would not help, because the failed attempt's 0 of 100 came from the model's weights. Choosing the codes by the model's age needs a new field in the policy, which a bank of 0.4 decodes strictly.

**A fix** must change the codes of all banks at once, together with the model. Giving the model the feature `x` in place of its bits does that.

**Test.** `tests/tables/sources/test_postgresql.py` has the codes of release 0.4, and an expected failure for Parquet's.
