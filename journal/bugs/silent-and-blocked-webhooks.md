# Webhooks were silent in a halt, and one rejected event blocked the rest

`operations/webhook_silent_after_proof_of_loss`, `state/rejected_event_blocks_webhook`. Found by models testing release 0.4.

**Cause.** Only a ready replica, or one without a majority, reported a stall. Each event was repeated without limit before the next one.

**Fix.** An unready replica reports a halt that leaves no other ready. Later events pass one that was rejected three times. It is given up only after three more
rejections that follow a later event's acceptance, so a wrong token or an unavailable receiver loses nothing.

**Cost.** An event that the receiver keeps rejecting is only logged, and one that it accepts late arrives out of order.

**Test.** `tests/transport/test_ordered_delivery.py`, `tests/coordinator/incidents/test_notifier.py`.
