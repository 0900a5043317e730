# A full queue drops the items of a bank of 0.4

Found by a model. Release 0.4's own mailbox dropped them too, without a line in the log. **Open.**

**Symptom.** The post gets 200, and its item for a recipient with a full queue never arrives. The recipient asks for it again, and has no evidence of that pair meanwhile.

**Cause.** A client of 0.4 keeps no item that it has posted, and refuses a reply with the field `refused`.

**Considered, not built.**

- An error makes that client drop the rest of its items and skip its read, so more is lost.
- Holding the request would delay all of the bank's counts in every round, for as long as one recipient is absent.
- Keeping the refused items at the replica is a larger queue, which has a bound too.

Upgrading the bank ends it.

**Test.** The expected failure `tests/client/test_mailbox.py::test_full_queue_keeps_the_item_of_release_0_4`.
