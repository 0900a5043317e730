"""Sampling this replica's links, disk and CPU, for its windows and its `SlownessTracker`."""

import asyncio
import contextlib
import logging
import math
import time
from collections import deque
from collections.abc import Callable, Iterator

from fedspectra.coordinator.load.background import BackgroundWindow
from fedspectra.coordinator.load.capacity import CapacityMeter
from fedspectra.coordinator.load.links import Direction, LoadReport, PeerLink
from fedspectra.coordinator.load.saturation import MIN_LIMITED_TIME, LinkSaturation
from fedspectra.coordinator.load.slowness import SAMPLE_INTERVAL, SlownessTracker
from fedspectra.coordinator.load.window import LinkState, TransferWindow
from fedspectra.coordinator.peer_pools import PeerPools
from fedspectra.protocol.limits import INACTIVITY_TIMEOUT, MAX_INACTIVITY_TIMEOUT
from fedspectra.transport import ConnectionPool

logger = logging.getLogger(__name__)

_LAG_SAMPLE_COUNT = 6
_IDLE_PERIOD = 1.0
_TIMEOUT_ROUND_TRIP_COUNT = 3
_TIMEOUT_SHARE = 0.2
"""The banks' timeout grows by this share of the time for which a link is saturated."""
_BANKS_PER_TIMEOUT = 400
"""In a larger consortium the timeout grows with the square root, to 6.25 s at 10,000 banks. That
bounds the rate of interim replies, and leaves a replica time for a burst of all its banks."""


class LoadMonitor:
    """Probes the peers through `pools`, which it owns. `get_disk_delay` returns seconds."""

    def __init__(self, pools: PeerPools, get_disk_delay: Callable[[], float]) -> None:
        self.uploads = TransferWindow(is_bank_traffic=True)
        self.downloads = TransferWindow(is_bank_traffic=True)
        self.copies = TransferWindow()
        """The segments that this replica sends to its peers."""
        self.prompt_uploads = TransferWindow(is_bank_traffic=True)
        self.prompt_downloads = TransferWindow(is_bank_traffic=True)
        """The mailbox's prompt lane. Its bursts queue no update, and are no sign of slowness."""
        self.bulk_uploads = BackgroundWindow(self._is_link_needed)
        self.bulk_downloads = BackgroundWindow(self._is_link_needed)
        """The mailbox's bulk lane."""
        self.bank_count = 0
        self.saturation, self.capacity = LinkSaturation(), CapacityMeter()
        self.slowness = SlownessTracker()
        self.links: dict[str, PeerLink] = {}
        """`run` keeps one for each peer."""
        self._copy_count, self._copied_at = 0, -math.inf
        self._pools = pools
        self._probes: dict[tuple[str, ConnectionPool], asyncio.Task[None]] = {}
        self._get_disk_delay = get_disk_delay
        self._sampled_at = time.monotonic()
        self._cpu_time = time.process_time()
        self._loop_lags: deque[float] = deque(maxlen=_LAG_SAMPLE_COUNT)
        self._cpu_waits: deque[float] = deque(maxlen=_LAG_SAMPLE_COUNT)

    def get_loop_lag(self) -> float:
        """Return the longest recent delay of a timer in this process."""
        return max(time.monotonic() - self._sampled_at - SAMPLE_INTERVAL, 0.0, *self._loop_lags)

    def needs_admission(self) -> bool:
        """Return whether admission and compression are worth their round trips and CPU time.

        They are not within one site whose links carry the rounds, where the CPU is the limit.
        """
        links = [link for link in self.links.values() if link.report]
        return any(not (link.is_local() and self.saturation.is_sufficient()) for link in links)

    def is_latency_bound(self) -> bool:
        """Return whether copies wait for round trips between sites, and for no link or disk."""
        return (
            any(link.report and not link.is_local() for link in self.links.values())
            and self.get_saturated_time() <= MIN_LIMITED_TIME
            and not self.slowness.has_slow_disk
            and not any(each.has_slow_disk for each in self.list_reports())
        )

    def start_round(self) -> None:
        """Note that a version has committed."""
        for window in (self.uploads, self.downloads, self.copies):
            window.start_round()
        self.saturation.start_round()
        self.slowness.start_round(time.monotonic())

    def get_saturated_time(self) -> float:
        """Return the longest recent period, in seconds, in which any replica's link was full."""
        reported = (each.saturated_time for each in self.list_reports() if not each.slow_cause)
        return max([self.saturation.get_longest_duration(), *reported])

    def get_inactivity_timeout(self) -> float:
        """Return the banks' timeout. A full link loses interim replies, and is loaded by them."""
        margin = _TIMEOUT_SHARE * self.get_saturated_time()
        if self.saturation.duration:
            margin += _TIMEOUT_ROUND_TRIP_COUNT * self.estimate_round_trip()
        return min(self.get_size_scale() * INACTIVITY_TIMEOUT + margin, MAX_INACTIVITY_TIMEOUT)

    def get_size_scale(self) -> float:
        """Return the factor by which the consortium's size extends timeouts and windows."""
        return max(math.sqrt(self.bank_count / _BANKS_PER_TIMEOUT), 1.0)

    def estimate_round_trip(self) -> float:
        """Return the recent round trip to the nearest peer, or 0 if none answers."""
        links = self.links.values()
        return min((each.estimate_round_trip() for each in links if each.report), default=0.0)

    @contextlib.contextmanager
    def track_copy(self) -> Iterator[None]:
        """Note that a file moves to or from a peer during the block."""
        self._copy_count += 1
        try:
            yield
        finally:
            self._copy_count, self._copied_at = self._copy_count - 1, time.monotonic()

    def is_transferring(self) -> bool:
        """Return whether this replica has recently moved an update or a version, or has to."""
        is_replicating = self._copy_count > 0 or time.monotonic() - self._copied_at < _IDLE_PERIOD
        return is_replicating or not (self.uploads.is_idle() and self.downloads.is_idle())

    def is_busy(self) -> bool:
        """Return whether background copies would compete with a round's transfers."""
        is_limited = self.saturation.is_limited() or self.is_disk_bound()
        return is_limited and (
            self.is_transferring() or any(each.is_transferring for each in self.list_reports())
        )

    def list_reports(self) -> list[LoadReport]:
        """Return the latest report of each peer that answers."""
        return [link.report for link in self.links.values() if link.report]

    def is_disk_bound(self) -> bool:
        """Return whether every majority of the live replicas includes a slow disk."""
        reports = (link.report for link in self.links.values() if not link.is_silent(_IDLE_PERIOD))
        are_slow = [self.slowness.has_slow_disk, *(each.has_slow_disk for each in reports if each)]
        return any(are_slow) and are_slow.count(False) <= (len(self.links) + 1) // 2

    async def run(self, rank_peers: Callable[[], list[str]]) -> None:
        """Sample until cancelled. The first of `rank_peers` receives this replica's segments."""
        try:
            async with asyncio.TaskGroup() as tasks:
                while True:
                    self._update_links(tasks)
                    await asyncio.sleep(SAMPLE_INTERVAL)
                    self._sample_event_loop()
                    self._sample_link(rank_peers()[:1])
                    self._compare_delays()
        finally:
            await self._pools.aclose()

    def _update_links(self, tasks: asyncio.TaskGroup) -> None:
        """Probe exactly the current peers, with one task in `tasks` for each."""
        peers = set(self._pools.items())
        for name, pool in self._probes.keys() - peers:
            self._probes.pop((name, pool)).cancel()
            del self.links[name]
        for name, pool in peers - self._probes.keys():
            self.links[name] = PeerLink(pool, self.get_loop_lag, self._is_idle)
            self._probes[name, pool] = tasks.create_task(self.links[name].run())

    def is_silent(self, name: str, grace_period: float = 0.0) -> bool:
        """Return whether the peer `name` has missed its probes, for `grace_period` s more."""
        return name not in self.links or self.links[name].is_silent(grace_period)

    def _is_idle(self) -> bool:
        windows = self.prompt_uploads, self.prompt_downloads, self.bulk_uploads, self.bulk_downloads
        return not any(window.active_bytes for window in windows) and not self.is_transferring()

    def _is_link_needed(self) -> bool:
        """Return whether a round's transfers wait, here or on a limited link of any replica."""
        windows = (
            self.uploads,
            self.downloads,
            self.copies,
            self.prompt_uploads,
            self.prompt_downloads,
        )
        return any(window.waiters for window in windows) or self.is_busy()

    def _sample_event_loop(self) -> None:
        now, cpu_time = time.monotonic(), time.process_time()
        self._loop_lags.append(lag := max(now - self._sampled_at - SAMPLE_INTERVAL, 0.0))
        self._cpu_waits.append(max(lag - (cpu_time - self._cpu_time), 0.0))
        self._sampled_at, self._cpu_time = now, cpu_time

    def _sample_link(self, copy_targets: list[str]) -> None:
        # This replica's own link is at fault if the paths to all of its live peers are slow.
        links = [link for link in self.links.values() if link.report]
        windows: dict[Direction, TransferWindow] = {
            "inbound": self.uploads,
            "outbound": self.downloads,
        }
        self.uploads.scale = self.downloads.scale = self.copies.scale = self.get_size_scale()
        self.downloads.is_adaptive = self.needs_admission()
        is_congested, is_limited = False, self.get_saturated_time() > MIN_LIMITED_TIME
        is_limited |= not self.saturation.is_measured()  # Fast growth would overshoot a slow link.
        proven_bytes = self.capacity.get_proven_bytes(time.monotonic())
        for link in filter(None, map(self.links.get, copy_targets)):
            self.copies.observe_link(link.estimate_state("outbound"), is_limited, proven_bytes)
        states: dict[Direction, LinkState] = {}
        for direction, window in windows.items():
            state = min((each.estimate_state(direction) for each in links), default=LinkState.CLEAR)
            states[direction] = state
            window.observe_link(state, is_limited, proven_bytes)
            bulk_window = self.bulk_uploads if direction == "inbound" else self.bulk_downloads
            bulk_window.observe_state(state)
            # Probes in progress are also late if the peers' event loops are.
            is_measured = any(each.get_measured_state(direction) for each in links)
            is_congested |= is_measured and state is LinkState.CONGESTED
        for window, state in (
            (self.prompt_uploads, max(states.values())),  # Their items are forwarded.
            (self.prompt_downloads, states["outbound"]),
        ):
            window.scale, window.is_adaptive = self.downloads.scale, self.downloads.is_adaptive
            window.observe_link(state, is_limited=True)  # No recent transfer has measured the link.
        if is_congested:
            self.capacity.discard_uploads()
        self.saturation.observe_link(
            time.monotonic(),
            is_congested and self.is_transferring(),
            any(window.waiters for window in (self.uploads, self.downloads)),
        )

    def _compare_delays(self) -> None:
        links, previous_cause = self.links.values(), self.slowness.cause
        delays = {
            "network": self.estimate_round_trip(),
            "bandwidth": self.saturation.duration,
            "disk": self._get_disk_delay(),
            # Without the longest wait, a single pause of the process does not count.
            "CPU": sum(self._cpu_waits) - max(self._cpu_waits),
        }
        now, reports = time.monotonic(), [each.report for each in links]
        report_age = max((now - each.requested_at for each in links if each.report), default=0.0)
        self.slowness.observe_delays(now, delays, reports, report_age)
        if (cause := self.slowness.cause) and not previous_cause:
            logger.warning("the other replicas take over: this one is slow (%s)", cause)
        elif previous_cause and not cause:
            logger.info("this replica serves banks again")
