"""The round state machine: pure functions, for which the caller owns disk, network and time."""
