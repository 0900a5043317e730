"""When this replica saw the events of the current round. No other replica's clock matters."""

import itertools
import math
import time
from collections.abc import Callable, Iterable

from fedspectra.coordinator.rounds.sealing import Arrivals
from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.coordinator.storage.chain import VersionChain
from fedspectra.protocol.base import ClientId


class RoundClock:
    """Times are in seconds from the round's start."""

    def __init__(self, chain: VersionChain, get_max_commit_age: Callable[[float], float]) -> None:
        self.arrivals = Arrivals(0.0, 0.0)
        self.sealed_at: float | None = None
        self.late_durations: dict[ClientId, float] = {}
        """If a client's latest update has missed its round: its time from that round's start."""
        self._round: int | None = None
        self._previous_start = -math.inf
        self._chain = chain
        self._get_max_commit_age = get_max_commit_age
        self._starts_at = self._observed_at = 0.0
        self._unobserved_time = 0.0
        self._update_count = 0

    def get_elapsed(self) -> float:
        """Return the time since the round's start, which is negative while it is paced."""
        return time.monotonic() - self._starts_at

    def get_age(self) -> float:
        """Return `get_elapsed` plus the part of the round before this replica saw it."""
        return self.get_elapsed() + self._unobserved_time

    def observe_state(self, state: RoundState) -> None:
        """Note what has changed since the previous call."""
        if state.round != self._round:
            # After a start or an outage, this replica sees the commit late. A wrong wall clock
            # can then shift one round's start, within the interval.
            commit_age = max(time.time() - state.head.header.committed_at, 0.0)
            if self._round is not None:
                commit_age = min(commit_age, self._get_max_commit_age(self._observed_at))
            delay = max(state.head.start_delay - commit_age, 0.0)
            self._unobserved_time = max(commit_age - state.head.start_delay, 0.0)
            self._previous_start = self._starts_at if self._round == state.round - 1 else -math.inf
            self._round, self._starts_at = state.round, time.monotonic() + delay
            self.arrivals, self.sealed_at, self._update_count = Arrivals(0.0, 0.0), None, 0
        self._observed_at = time.monotonic()
        if self.get_elapsed() < 0 and state.version in self._chain.versions[-1:]:
            # A new policy can have shortened the interval since the round's start was set.
            interval = self._chain.latest.policy.rounds.round_interval
            self._starts_at = min(self._starts_at, time.monotonic() + interval)
        elapsed = max(self.get_elapsed(), 0.0)
        if len(state.updates) > self._update_count:
            # The round does not wait for stragglers, so their updates must not prolong it.
            punctual_clients = self._chain.latest.punctual_clients if self._chain.versions else None
            new_count = len(state.updates) - self._update_count
            new_clients = [*itertools.islice(reversed(state.updates), new_count)]
            self._record_durations(state, new_clients)
            if not self._update_count:
                self.arrivals = Arrivals(elapsed, elapsed)
            elif punctual_clients is None or not punctual_clients.isdisjoint(new_clients):
                self.arrivals = Arrivals(self.arrivals.first, elapsed)
            self._update_count = len(state.updates)
        if state.head.seal is None:
            self.sealed_at = None
        elif self.sealed_at is None:
            self.sealed_at = self.get_elapsed()

    def _record_durations(self, state: RoundState, client_ids: Iterable[ClientId]) -> None:
        """Note that the updates of `client_ids` have arrived now."""
        duration = time.monotonic() - self._previous_start
        for client_id in client_ids:
            if duration < math.inf and state.updates[client_id].stored.base_version < state.version:
                self.late_durations[client_id] = duration
            else:
                self.late_durations.pop(client_id, None)
