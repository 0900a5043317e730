# A starting replica's mailbox answered with status 500

Found by a model in the runs of the [spread mailbox](../spread-mailbox.md).

**Symptom.** A replica that was starting logged a traceback for a forwarded request, and answered 500.

**Cause.** Paths under `/peer/` are served before the catch-up, but the mailbox needs the enrollments, which the replica had not read yet.

**Fix.** It answers 503 until it has caught up. The forwarding replica refuses the recipients, so their senders post again.

**Cost.** None.

**Test.** `tests/coordinator/test_mailbox.py::test_starting_replica_refuses_a_forwarded_request`
