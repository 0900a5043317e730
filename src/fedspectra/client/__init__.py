"""The coordinator's clients: a bank's round loop, outbox and transport, and the operator."""
