# The items at a substitute host are not delivered once the host returns

Found by a model that tested the replicas as processes. It came with the [spread mailbox](../spread-mailbox.md). **Open.**

**Symptom.** An item that was posted during a replica's outage, and not read before its return, stays at the substitute for an hour. The recipient sees another `mailbox_id` and asks for
it again, which hid the loss from complete clients.

**Cause.** A bank's host changes at once, and nothing moves its queues.

**Considered, not built.** The substitute could post its queues to the host. They would arrive behind newer items of the same pairs, and with items that were read but not acknowledged.

**Test.** The expected failure `tests/client/test_mailbox.py::test_item_at_a_substitute_is_delivered_after_the_host_has_returned`.
