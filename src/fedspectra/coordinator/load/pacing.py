"""Starting the banks' transfers no faster than a replica's link carries them.

Hundreds of TCP connections that start at once overflow any queue. Raft's packets are then lost with
theirs, and etcd loses its leader.
"""

import asyncio
import math
import time
from collections import deque

_INITIAL_RATE = 1e6
_MIN_RATE = 1e5
_MAX_RATE = 1e10
_BURST_PERIOD = 0.05
"""Seconds' worth of bytes that may start at once."""
_MIN_DELAY = 0.002
_HISTORY_PERIOD = 3.0
_IDLE_PERIOD = 1.0
_FEEDBACK_DELAY = 0.4
_TRANSFER_PERIOD = 0.15
"""A transfer takes about this long on an idle link."""
_MIN_EVIDENCE_PERIOD = 0.7
_MAX_EVIDENCE_BYTES = 4e6
"""Congestion lowers the rate only after 0.7 s' worth of bytes, or after this many."""
_MIN_EVIDENCE_COUNT = 5
_MAX_DECAY_RATE = 4.0
_LIMITED_PERIOD = 2.0
_MIN_UTILIZATION = 0.3
_RESTART_RATE = 2e6
_MAX_GRADUAL_RATE = 16e6
"""From a higher rate, a gradual decrease would take longer than a round's transfers."""
_GROWTH_ACCELERATION = 0.06
_MAX_GROWTH_RATE = 1.5
"""Growth and decay are changes in the logarithm of the rate per second."""


class Pacer:
    """A queue of transfers in one direction, at an adaptive `rate` in bytes per second."""

    def __init__(self) -> None:
        self.rate = _INITIAL_RATE
        self.queued_bytes = 0
        self.peer_queued_bytes = 0
        """What waits at other replicas for the same link. The queues share `rate` by length."""
        self._growth_rate = _MAX_GROWTH_RATE
        self._waiters: deque[tuple[int, asyncio.Future[None]]] = deque()
        self._has_waited = False
        self._credit = 0.0
        self._credited_at = 0.0
        self._history: deque[tuple[float, int]] = deque()
        self._is_paused = False
        self._lowered_at = -math.inf
        self.restarted_at = -math.inf

    def restart(self) -> None:
        """Search for the rate from below, as at the start, if it is far too high."""
        if self.rate > _MAX_GRADUAL_RATE:
            self.rate, self._growth_rate = _RESTART_RATE, _MAX_GROWTH_RATE
            self._lowered_at = self.restarted_at = time.monotonic()
            self._history.clear()

    def was_lowered(self) -> bool:
        """Return whether congestion has ever lowered `rate`, which then describes the link."""
        return math.isfinite(self._lowered_at)

    def is_idle(self) -> bool:
        """Return whether no transfer has started recently."""
        return not self._history or self._history[-1][0] < time.monotonic() - _IDLE_PERIOD

    def is_limited(self) -> bool:
        """Return whether congestion has lowered `rate` within the last 2 s."""
        return time.monotonic() - self._lowered_at < _LIMITED_PERIOD

    def yield_to_transfer(self, byte_count: int) -> None:
        """Delay the queue by a transfer that shares the link, and does not wait."""
        if self.queued_bytes:
            self._credit -= byte_count
            self.record_transfer(byte_count)

    async def admit_transfer(self, byte_count: int) -> None:
        """Return, in arrival order, when a transfer of `byte_count` bytes may start."""
        self.queued_bytes += byte_count
        self._waiters.append((byte_count, admitted := asyncio.get_running_loop().create_future()))
        if len(self._waiters) == 1:
            self._admit_waiters()
        try:
            await admitted
        finally:
            self.queued_bytes -= byte_count

    def record_transfer(self, byte_count: int) -> None:
        """Count a transfer that has started, with or without admission."""
        if self.is_idle() and not self._is_paused:
            self._history.clear()
        self._history.append((time.monotonic(), byte_count))

    def adjust_rate(self, interval: float, is_overdue: bool, is_congested: bool) -> None:
        """Apply the state of the link's probes, `interval` seconds after the previous call.

        An overdue probe only pauses the queue. A congested link also lowers the rate, to the rate
        that would have spread the latest transfers until now.
        """
        now, has_waited, self._has_waited = time.monotonic(), self._has_waited, False
        if self.peer_queued_bytes:  # They may wait for their own link, and not for this rate.
            recent_bytes = sum(size for at, size in self._history if at > now - _IDLE_PERIOD)
            has_waited = recent_bytes > _MIN_UTILIZATION * self.rate * _IDLE_PERIOD
        self._is_paused = is_overdue or is_congested
        if not self._is_paused:
            while self._history and self._history[0][0] < now - _HISTORY_PERIOD:
                self._history.popleft()
            if has_waited:
                growth_rate = self._growth_rate + _GROWTH_ACCELERATION * interval
                self._growth_rate = min(growth_rate, _MAX_GROWTH_RATE)
                self.rate = min(self.rate * math.exp(self._growth_rate * interval), _MAX_RATE)
        elif is_congested and (has_waited or self._is_involved(now)):
            self._lower_rate(now, interval, has_waited)

    def _admit_waiters(self) -> None:
        """Admit the transfers that the credit covers, and schedule the next call if any remain."""
        while self._waiters:
            if (delay := self._add_credit()) > 0:
                self._has_waited = True
                self._schedule_admission(min(max(delay, _MIN_DELAY), _BURST_PERIOD))
                return
            byte_count, admitted = self._waiters.popleft()
            if not admitted.cancelled():
                self._credit -= byte_count
                admitted.set_result(None)

    def _schedule_admission(self, delay: float) -> None:
        asyncio.get_running_loop().call_later(delay, self._admit_waiters)

    def _is_involved(self, now: float) -> bool:
        """Return whether this direction's transfers can be the cause of congestion at `now`."""
        started_at = self._history[-1][0] if self._history else -math.inf
        return now - max(started_at, self._lowered_at) < _FEEDBACK_DELAY + _TRANSFER_PERIOD

    def _lower_rate(self, now: float, interval: float, has_waited: bool) -> None:
        throughput, rate = self._estimate_throughput(now), self.rate
        if throughput:
            rate = max(min(rate, throughput), rate * math.exp(-_MAX_DECAY_RATE * interval))
            self._lowered_at = now
        if throughput or (has_waited and len(self._history) > _MIN_EVIDENCE_COUNT):
            # The rate went on growing while the congestion was not yet visible.
            self._growth_rate /= 2
            rate *= math.exp(-self._growth_rate * _FEEDBACK_DELAY)
        self.rate = max(rate, _MIN_RATE)

    def _estimate_throughput(self, now: float) -> float:
        """Return the highest mean rate from a recent transfer to `now`, or 0 without evidence."""
        min_bytes = min(_MIN_EVIDENCE_PERIOD * self.rate, _MAX_EVIDENCE_BYTES)
        total_bytes, throughput = 0, 0.0
        for started_at, byte_count in reversed(self._history):
            total_bytes += byte_count
            if total_bytes >= min_bytes:
                throughput = max(throughput, total_bytes / (now - started_at + _TRANSFER_PERIOD))
        return throughput

    def _add_credit(self) -> float:
        """Credit the time since the previous call, and return the remaining debt in seconds."""
        now, rate = time.monotonic(), _MIN_RATE if self._is_paused else self.rate
        rate *= (self.queued_bytes + 1) / (self.queued_bytes + self.peer_queued_bytes + 1)
        self._credit = min(self._credit + rate * (now - self._credited_at), rate * _BURST_PERIOD)
        self._credited_at = now
        return -self._credit / rate
