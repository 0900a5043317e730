# A substitute deleted the prompt items that a restarted host refused

Found by a model that tested the coordinator on real processes. Release 0.4 has no substitutes.

**Symptom.** Of five replicas, one was paused, and a bank's host restarted. None of 5 items that its substitute had taken meanwhile reached the bank, which had to ask for them again.

**Cause.** A restarted host copies the members only once every peer has answered or timed out, and refuses an unknown recipient until then. The substitute deleted the items after any reply.

**Fix.** It keeps a bank's items until the host has accepted those of a sender. The same run now delivers 5 of 5.

**Cost.** Items that the host keeps refusing are offered once a second until they expire, within the limit of one batch. If it refuses only some senders' items, as for a full queue, those are still dropped, and logged.

**Test.** `tests/coordinator/test_mailbox.py::test_substitute_keeps_the_items_until_their_host_knows_the_recipient`
