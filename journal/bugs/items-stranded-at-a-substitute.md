# The items at a substitute host are not delivered once the host returns

Found by a model that tested the replicas as processes. It came with the [spread mailbox](../spread-mailbox.md).

**Symptom.** An item that was posted during a replica's outage, and not read before its return, stays at the substitute for an hour. The recipient sees another `mailbox_id` and asks for
it again, which hid the loss from complete clients.

**Cause.** A bank's host changes at once, and nothing moves its queues.

**Fix.** Once a second, a replica posts about 512 KiB of its prompt items to the healthy replicas that their recipients prefer to it. Items move only toward the front of a bank's order,
so replicas with different views of health do not exchange them.

**Cost.** Such an item can arrive behind a newer one of its pair, or twice. A pair treats that like a loss or a retry. One that the host refuses is dropped, with a line in the log.

**Failed at first.** During a rolling upgrade, the replicas of 0.4 keep all items at the last replica. If that one and another were upgraded, it moved items to the other, where no bank
could read them before the takeover: 2 of 8 recipients in a reviewing model's run. Items now move only after the takeover (`test_items_stay_in_the_mailbox_of_release_0_4_until_the_takeover`).

**Open.** Histories stay at the substitute, and are asked for again. Moving up to 384 MiB would need the admission of both links.

**Test.** `tests/client/test_mailbox.py::test_item_at_a_substitute_is_delivered_after_the_host_has_returned`, with an expected failure for the bulk lane.
