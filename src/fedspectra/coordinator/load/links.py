"""Probes between the replicas, which measure each link's delay and fetch the peer's report."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Callable
from typing import NoReturn

from fedspectra.protocol.base import ClientId, Message
from fedspectra.protocol.wire import decode_reply
from fedspectra.transport import ConnectionPool

PROBE_PATH = "/peer/report"

_PROBE_INTERVAL = 0.1
_PROBE_TIMEOUT = 5.0
_SILENCE_PERIOD = 0.4
_STALL_DELAY = 0.35
_RECENT_PERIOD = 1.5
_QUEUE_DELAY_LIMIT = 0.02
_QUEUED_PROBE_COUNT = 3
"""So many probes in a row, each this far above the idle round trip, mean a standing queue."""
_LOSS_DELAY_LIMIT = 0.12
"""A single probe that takes this much longer again was lost, or met a long queue."""
_MAX_OVERDUE_PERIOD = 2.0
"""After this long, an unanswered probe means a lost peer rather than congestion."""
_IDLE_SAMPLE_COUNT = 40
_INITIAL_ROUND_TRIP_LIMIT = 0.25
_MAX_JITTER = 0.06
_LOOP_ITERATION_COUNT = 3
"""Iterations of the event loop that a probe takes at each end."""


class LoadReport(Message, frozen=True, kw_only=True):
    """What a replica tells its peers about itself. Durations are in seconds."""

    loop_lag: float
    peak_delays: dict[str, float]
    """The recent maximum of each delay that `SlownessTracker` compares."""
    download_time: float
    """How long its link needs for a round's downloads, or 0 if it has never been full."""
    download_rate: float
    upload_rate: float
    queued_upload_bytes: int
    has_slow_disk: bool
    slow_cause: str | None
    is_committing: bool
    """Whether its etcd transactions succeed promptly."""
    is_aggregating: bool
    duplicate_clients: tuple[ClientId, ...]


class PeerLink:
    """The link to one peer. The callbacks describe this replica's event loop and its traffic."""

    def __init__(
        self, pool: ConnectionPool, get_loop_lag: Callable[[], float], is_idle: Callable[[], bool]
    ) -> None:
        self.report: LoadReport | None = None
        """None if the peer does not answer, is catching up, or runs release 0.1.0."""
        self.is_congested = False
        """Whether the latest completed probes were slow."""
        self._pool = pool
        self._get_loop_lag = get_loop_lag
        self._is_idle = is_idle
        self._sent_at: float | None = None
        self._replied_at = -float("inf")
        self._probes: deque[tuple[float, float]] = deque(maxlen=_IDLE_SAMPLE_COUNT)
        """The time of each recent reply, and its round trip without the event loops' lag."""
        self._idle_round_trips: deque[float] = deque(maxlen=_IDLE_SAMPLE_COUNT)
        self._round_trip_limit = _INITIAL_ROUND_TRIP_LIMIT

    def is_silent(self) -> bool:
        """Return whether the peer has not replied for several probe intervals."""
        return time.monotonic() - self._replied_at > _SILENCE_PERIOD + self._get_loop_lag()

    def is_overdue(self) -> bool:
        """Return whether the probe in progress is slow. The peer's event loop may be the cause."""
        delay = self._get_probe_age() - _LOOP_ITERATION_COUNT * self._get_loop_lag()
        return _LOSS_DELAY_LIMIT < delay - self._round_trip_limit < _MAX_OVERDUE_PERIOD

    def is_stalled(self) -> bool:
        """Return whether probes take so long that etcd's heartbeats would miss their timeout."""
        is_slow = self.is_congested or self._get_probe_age() > self._round_trip_limit
        return is_slow and self.estimate_round_trip() > self._round_trip_limit + _STALL_DELAY

    def estimate_round_trip(self) -> float:
        """Return the round trip that two recent probes exceeded, or the probe in progress has."""
        oldest = time.monotonic() - _RECENT_PERIOD
        age = max(self._get_probe_age() - _LOOP_ITERATION_COUNT * self._get_loop_lag(), 0.0)
        recent = [round_trip for replied_at, round_trip in self._probes if replied_at > oldest]
        return max(age, sorted([0.0, age, *recent])[-2])

    async def run(self) -> NoReturn:
        """Send one probe at a time, until cancelled."""
        while True:
            with contextlib.suppress(OSError):
                # The first request includes the handshake.
                await self._pool.send_request("GET", PROBE_PATH, inactivity_timeout=_PROBE_TIMEOUT)
                while True:
                    await asyncio.sleep(_PROBE_INTERVAL - await self._send_probe())
            self.report, self.is_congested, self._sent_at = None, False, None
            await asyncio.sleep(_PROBE_INTERVAL)

    async def _send_probe(self) -> float:
        """Record one probe's result, and return its duration."""
        self._sent_at = time.monotonic()
        reply = await self._pool.send_request("GET", PROBE_PATH, inactivity_timeout=_PROBE_TIMEOUT)
        duration, self._sent_at, self._replied_at = self._get_probe_age(), None, time.monotonic()
        self.report = decode_reply(reply.body, LoadReport) if reply.status == 200 else None
        loop_lag = self._get_loop_lag() + (self.report.loop_lag if self.report else 0.0)
        self._probes.append((self._replied_at, duration - _LOOP_ITERATION_COUNT * loop_lag))
        if self._is_idle():
            self._idle_round_trips.append(duration)
            samples = sorted(self._idle_round_trips)
            idle_round_trip = min(samples[3 * len(samples) // 4], samples[0] + _MAX_JITTER)
            self._round_trip_limit = idle_round_trip + _QUEUE_DELAY_LIMIT
        excesses = [each - self._round_trip_limit for _, each in self._probes]
        has_queue = min(excesses[-_QUEUED_PROBE_COUNT:]) > 0
        self.is_congested = has_queue or excesses[-1] > _LOSS_DELAY_LIMIT
        return duration

    def _get_probe_age(self) -> float:
        return 0.0 if self._sent_at is None else time.monotonic() - self._sent_at
