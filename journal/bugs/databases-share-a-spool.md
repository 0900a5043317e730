# Two databases share a spool

- **Found by** a model testing release 0.4.
- **Symptom.** Of two PostgreSQL URLs that differed only in `dbname=`, the second was never read.
- **Cause.** The directory was named after the URL as messages print it, without the user and the query. Kafka had the same gap for `bootstrap.servers`.
- **Fix.** A spool records a digest of the settings that select its rows. The first source to use a directory of 0.4 keeps it, and compares all its rows at once. So does a table that was truncated or replaced. An erasure empties the spool of a former URL.
- **Cost.** Another user is another spool, because row security and the search path depend on it.
- **Test.** `tests/tables/sources/test_postgresql.py`, from `test_urls_that_differ_in_a_parameter_have_separate_spools` on
