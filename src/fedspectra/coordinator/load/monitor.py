"""Sampling this replica's links, disk and CPU, for its pacers and its `SlownessTracker`."""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Callable, Mapping

from fedspectra.coordinator.load.links import LoadReport, PeerLink
from fedspectra.coordinator.load.pacing import Pacer
from fedspectra.coordinator.load.slowness import SAMPLE_INTERVAL, SlownessTracker
from fedspectra.protocol.limits import INACTIVITY_TIMEOUT, PROGRESS_INTERVAL
from fedspectra.transport import ConnectionPool

logger = logging.getLogger(__name__)

_LAG_SAMPLE_COUNT = 6
_IDLE_PERIOD = 1.0
_STALL_MEMORY = 3.0
_INTERIM_REPLY_BYTES = 150
_INTERIM_REPLY_SHARE = 0.04
_UNPACED_RATE = 50e6
"""Bytes per second at which a round's uploads pass within etcd's election timeout."""


class LoadMonitor:
    """Probes the peers through `pools`, which it owns. `get_disk_delay` returns seconds."""

    def __init__(
        self, pools: Mapping[str, ConnectionPool], get_disk_delay: Callable[[], float]
    ) -> None:
        self.uploads = Pacer()
        self.downloads = Pacer()
        self.slowness = SlownessTracker()
        self.links = {
            name: PeerLink(pool, self.get_loop_lag, self._is_idle) for name, pool in pools.items()
        }
        self.replicated_at = -math.inf
        """When a file last moved to or from a peer, on the clock of `time.monotonic`."""
        self._pools = pools
        self._is_aggregator = self._has_peer_rate = False
        self._bank_count = self._download_bytes = 0.0
        self._get_disk_delay = get_disk_delay
        self._sampled_at = time.monotonic()
        self._cpu_time = time.process_time()
        self._loop_lags: deque[float] = deque(maxlen=_LAG_SAMPLE_COUNT)
        self._cpu_waits: deque[float] = deque(maxlen=_LAG_SAMPLE_COUNT)

    def get_loop_lag(self) -> float:
        """Return the longest recent delay of a timer in this process."""
        return max(time.monotonic() - self._sampled_at - SAMPLE_INTERVAL, 0.0, *self._loop_lags)

    def is_link_limited(self) -> bool:
        """Return whether admission and compression are worth their round trip and CPU time."""
        return bool(self.links) and min(self.uploads.rate, self.downloads.rate) < _UNPACED_RATE

    def set_round_size(self, bank_count: int, model_bytes: int) -> None:
        """Note the size of the consortium and of its model."""
        self._bank_count = bank_count / (len(self.links) + 1)
        self._download_bytes = self._bank_count * model_bytes

    def estimate_download_time(self) -> float:
        """Return the seconds that a round's downloads take, or 0 if the link was never full."""
        return self._download_bytes / self.downloads.rate if self.downloads.was_lowered() else 0.0

    def get_inactivity_timeout(self) -> float:
        """Return the timeout at which the interim replies to the banks fill 4% of the link."""
        rates = [each.rate for each in (self.uploads, self.downloads) if each.was_lowered()]
        byte_count = _INTERIM_REPLY_BYTES * self._bank_count
        interval = byte_count / (_INTERIM_REPLY_SHARE * min(rates, default=math.inf))
        return max(INACTIVITY_TIMEOUT * interval / PROGRESS_INTERVAL, INACTIVITY_TIMEOUT)

    def list_reports(self) -> list[LoadReport]:
        """Return the latest report of each peer that answers."""
        return [link.report for link in self.links.values() if link.report]

    def is_disk_bound(self) -> bool:
        """Return whether every majority of the live replicas includes a slow disk."""
        are_slow = [
            self.slowness.has_slow_disk,
            *(each.has_slow_disk for each in self.list_reports()),
        ]
        return any(are_slow) and are_slow.count(False) <= len(self.links) // 2

    async def run(self, get_aggregator: Callable[[], str]) -> None:
        """Run until cancelled. `get_aggregator` names the replica that receives every update."""
        try:
            async with asyncio.TaskGroup() as tasks:
                for link in self.links.values():
                    tasks.create_task(link.run())
                while True:
                    await asyncio.sleep(SAMPLE_INTERVAL)
                    self._sample_event_loop()
                    self._adjust_rates(self.links.get(get_aggregator()))
                    self._compare_delays()
        finally:
            await asyncio.gather(*(pool.close() for pool in self._pools.values()))

    def _is_idle(self) -> bool:
        is_replicating = time.monotonic() - self.replicated_at < _IDLE_PERIOD
        return self.uploads.is_idle() and self.downloads.is_idle() and not is_replicating

    def _sample_event_loop(self) -> None:
        now, cpu_time = time.monotonic(), time.process_time()
        self._loop_lags.append(lag := max(now - self._sampled_at - SAMPLE_INTERVAL, 0.0))
        self._cpu_waits.append(max(lag - (cpu_time - self._cpu_time), 0.0))
        self._sampled_at, self._cpu_time = now, cpu_time

    def _adjust_rates(self, aggregator_link: PeerLink | None) -> None:
        # This replica's own link is at fault if the paths to all of its live peers are slow.
        own_links, now = [link for link in self.links.values() if link.report], time.monotonic()
        self._adopt_peer_rate()
        self._share_upload_rate(aggregator_link, now - self.downloads.restarted_at < _STALL_MEMORY)
        is_stalled = bool(own_links) and all(link.is_stalled() for link in own_links)
        upload_links = [aggregator_link] if aggregator_link else own_links
        for pacer, links in ((self.uploads, upload_links), (self.downloads, own_links)):
            is_slow = bool(links) and all(each.is_congested or each.is_overdue() for each in links)
            is_congested = is_slow and any(each.is_congested for each in links)
            if is_stalled:
                is_slow = is_congested = True
                pacer.restart()
            pacer.adjust_rate(SAMPLE_INTERVAL, is_slow, is_congested)

    def _adopt_peer_rate(self) -> None:
        """Start at half of the peers' rate, so that a restarted replica delays no round."""
        if not self._has_peer_rate and (reports := self.list_reports()):
            self._has_peer_rate = True
            for pacer in (self.uploads, self.downloads):
                pacer.rate = max(pacer.rate, min(each.download_rate for each in reports) / 2)

    def _share_upload_rate(self, aggregator_link: PeerLink | None, has_stalled: bool) -> None:
        """Every upload crosses the aggregator's link, so the aggregator sets the rate for all."""
        uploads = self.uploads
        if aggregator_link and (report := aggregator_link.report):
            uploads.rate = min(uploads.rate if has_stalled else math.inf, report.upload_rate)
        elif not (aggregator_link or self._is_aggregator):
            uploads.rate = self.downloads.rate
        self._is_aggregator = aggregator_link is None
        reports = (link.report for link in self.links.values() if not link.is_silent())
        uploads.peer_queued_bytes = sum(each.queued_upload_bytes for each in reports if each)

    def _compare_delays(self) -> None:
        links, previous_cause = self.links.values(), self.slowness.cause
        pacers = [self.downloads, self.uploads] if self._is_aggregator else [self.downloads]
        rate = min((each.rate for each in pacers if each.is_limited()), default=math.inf)
        delays = {
            "network": min(
                (each.estimate_round_trip() for each in links if each.report), default=0
            ),
            "bandwidth": self._download_bytes / rate,
            "disk": self._get_disk_delay(),
            # Without the longest wait, a single pause of the process does not count.
            "CPU": sum(self._cpu_waits) - max(self._cpu_waits),
        }
        self.slowness.observe_delays(time.monotonic(), delays, [each.report for each in links])
        if (cause := self.slowness.cause) and not previous_cause:
            logger.warning("the other replicas take over: this one is slow (%s)", cause)
        elif previous_cause and not cause:
            logger.info("this replica serves banks again")
