"""Replays a bank's files through the detector offline, as they are and with injected faults."""
