# A revoked bank kept its code

`matching/revoked_bank_keeps_its_code`. Found by a model testing release 0.4.

**Symptom.** After a bank was enrolled under a new id with its old code, all its counterparties got a `drop` incident.

**Cause.** The mailbox updated a member's codes only on that member's own request, and a client never removed a peer. A code of two members names
nobody, so the counterparties counted no row for it, while both ids reported rows. A bank that got other codes while offline had the same effect.

**Fix.** When a code gets a new owner, the mailbox lists the former one again: with its present codes, or without any if it is revoked. A client
discards the counts of a peer that loses a code. A new mailbox never lists a bank that has left, so its members take their codes from those that only an
earlier mailbox listed. The items of a revoked or replaced key are no longer delivered after a readmission.

The first version listed every revoked member without codes. A reviewer showed that this flags banks of 0.4, which keep its counts, after two revocations.

**Cost.** No message has a new field. A bank of 0.4 still keeps the counts of a bank whose code is reused, until it restarts.

**Tests.** `tests/reconciliation/test_bank_codes.py`, `tests/coordinator/test_mailbox.py`
