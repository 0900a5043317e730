"""One bank's process: the round loop, the outbox and the transport."""
