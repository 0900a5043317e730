"""A window for transfers that give way to those of a round."""

import time
from collections.abc import Callable

from fedspectra.coordinator.load.window import INITIAL_LIMIT, LinkState, TransferWindow

_MAX_DELAY = 1.0
"""The least window opens once in so many seconds, so back-to-back rounds starve no transfer."""


class BackgroundWindow(TransferWindow):
    """Admits hardly any transfer while `must_yield` returns true."""

    def __init__(self, must_yield: Callable[[], bool]) -> None:
        super().__init__(is_bank_traffic=True)
        self._must_yield = must_yield
        self._opened_at = time.monotonic()

    def observe_state(self, state: LinkState) -> None:
        """Apply one sample of the link, with the cautious gain of a limited one."""
        self.observe_link(state, is_limited=True)
        self._admit_waiters()

    def _admit_waiters(self) -> None:
        if not (self.waiters and self._must_yield()):
            self._opened_at = time.monotonic()
            super()._admit_waiters()
            return
        # A window that is not used proves nothing about the link.
        limit = min(self.limit, INITIAL_LIMIT)
        if time.monotonic() - self._opened_at > _MAX_DELAY:
            self._opened_at, self.limit = time.monotonic(), 0
            super()._admit_waiters()
        self.limit = limit
