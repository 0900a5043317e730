# An outage made a bank abandon its accepted model

Suspected by a model that read `client/readiness.py`, and confirmed by a unit test.

- **How it showed.** A source's outage ended between two reads, so the earlier features seemed unreadable and the new ones readable.
- **Cause and fix.** A transient error counted as a property of the table. See [the failed read](failed-read-kept-bank-unready.md), whose fix covers both.
- **Test.** `test_readiness.py`.
