# Passwords and users reach the log

- **Found by** a model testing release 0.4.
- **Symptom.** The password in a catalog's JDBC `uri`, and the user of a failed PostgreSQL login, were printed.
- **Cause.** Only parameters with a secret-looking name were hidden, and libpq's errors were quoted whole.
- **Fix.** A library's message loses the URL's user, its password and all its parameters but numbers, the credentials nested in those, the secrets of PyIceberg's configuration, and the query of any other URL.
- **Cost.** Such a message also hides harmless values, such as that of `sslmode`.
- **Test.** `tests/tables/test_secrets.py`, `tests/tables/sources/test_postgresql.py::test_error_has_no_user`
