"""When this replica saw the events of the current round. No other replica's clock matters."""

import time

from fedspectra.coordinator.rounds.sealing import Arrivals
from fedspectra.coordinator.rounds.state import RoundState


class RoundClock:
    """Times are in seconds from the round's start."""

    def __init__(self) -> None:
        self.arrivals = Arrivals(0.0, 0.0)
        self.sealed_at: float | None = None
        self._round: int | None = None
        self._starts_at = 0.0
        self._update_count = 0

    def get_elapsed(self) -> float:
        """Return the time since the round's start, which is negative while it is paced."""
        return time.monotonic() - self._starts_at

    def observe_state(self, state: RoundState) -> None:
        """Note what has changed since the previous call."""
        if state.round != self._round:
            delay = state.head.start_delay
            if self._round is None:
                # This replica did not see the commit. A wrong wall clock can shift one round's
                # start, within the interval.
                delay -= min(max(time.time() - state.head.header.committed_at, 0.0), delay)
            self._round, self._starts_at = state.round, time.monotonic() + delay
            self.arrivals, self.sealed_at, self._update_count = Arrivals(0.0, 0.0), None, 0
        elapsed = max(self.get_elapsed(), 0.0)
        if len(state.updates) > self._update_count:
            self.arrivals = Arrivals(
                self.arrivals.first if self._update_count else elapsed, elapsed
            )
            self._update_count = len(state.updates)
        if state.head.seal and self.sealed_at is None:
            self.sealed_at = self.get_elapsed()
