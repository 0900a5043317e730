"""Sending banks away from a slow replica."""

import math
import time

from fedspectra.coordinator.load.slowness import SlownessTracker
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.errors import UnavailableError

_RETURN_PERIOD = 30.0


class BankSteering:
    """Refuses each bank once. One that soon returns has found no other replica, and is served."""

    def __init__(self, replica_name: str, slowness: SlownessTracker) -> None:
        self._replica_name = replica_name
        self._slowness = slowness
        self._refused_at: dict[ClientId, float] = {}

    def check_bank(self, client_id: ClientId) -> None:
        """Raise `UnavailableError` if the bank should use another replica."""
        if not (slowness := self._slowness).cause:
            return
        now = time.monotonic()
        refused_at = self._refused_at.get(client_id, -math.inf)
        if refused_at < max(now - _RETURN_PERIOD, slowness.slow_since):
            self._refused_at[client_id] = now
            raise UnavailableError(f"{self._replica_name} is slow ({self._slowness.cause})")
