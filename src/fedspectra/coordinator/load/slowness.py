"""Deciding that this replica is much slower than its peers, which then take over its work."""

import math
import statistics
from collections import deque
from collections.abc import Mapping, Sequence

from fedspectra.coordinator.load.links import LoadReport

SAMPLE_INTERVAL = 0.05

_TOLERANCES = {"network": 0.1, "bandwidth": 0.8, "disk": 0.25, "CPU": 0.05}
"""Seconds by which each delay may exceed twice that of the peers."""
_HEALTHY_SATURATED_TIME = 0.3
_RECENT_SAMPLE_COUNT = 20
_PEAK_SAMPLE_COUNT = 100
_HOLD_PERIODS = (15.0, 120.0, 1200.0)
"""A replica without work shows no delay, so it tries again after these periods in turn."""
_RELAPSE_ROUND_COUNT = 5
"""A delay within so many rounds after a hold period is the same fault. A later one is new."""
_SLOW_DISK_PERIOD = 10.0
_DRAIN_PERIOD = 0.5


class SlownessTracker:
    """Compares this replica's delays with its peers'. The caller owns the time."""

    def __init__(self) -> None:
        self.cause: str | None = None
        """The delay for which this replica is slow, or None if it is not."""
        self.is_lasting = False
        """Whether that delay is not just congestion, which ends when the banks have moved."""
        self.has_slow_disk = False
        """Whether the disk was recently slow, whatever the peers' disks are."""
        self.slow_since = self._disk_slow_at = -math.inf
        self._samples = {
            name: deque([0.0] * _PEAK_SAMPLE_COUNT, _PEAK_SAMPLE_COUNT) for name in _TOLERANCES
        }
        self._slow_until = -math.inf
        self._relapse_count = 0
        self._served_round_count = _RELAPSE_ROUND_COUNT

    def start_round(self, now: float) -> None:
        """Note that a version has committed."""
        self._served_round_count += not self.cause
        if now > self._slow_until:
            self.cause = None

    def get_peak_delays(self) -> dict[str, float]:
        """Return the maximum of each delay in the last 5 s."""
        return {name: max(samples) for name, samples in self._samples.items()}

    def observe_delays(
        self,
        now: float,
        delays: Mapping[str, float],
        reports: Sequence[LoadReport | None],
        report_age: float = 0.0,
    ) -> None:
        """Update `cause`, once per `SAMPLE_INTERVAL`. `reports` has an item for every peer.

        `report_age` is the seconds since the oldest of them was requested.
        Only a minority is ever slow, so a consortium whose replicas are all slow keeps using them.
        """
        for name, samples in self._samples.items():
            samples.append(delays[name])
        if self._get_recent_delay("disk") > _TOLERANCES["disk"]:
            self._disk_slow_at = now
        self.has_slow_disk = now - self._disk_slow_at < _SLOW_DISK_PERIOD
        available = [report for report in reports if report and not report.slow_cause]
        slow_count = sum(report is not None for report in reports) - len(available)
        if not available or slow_count >= len(reports) // 2:
            self.cause = None
        elif cause := self._find_cause(available, report_age):
            if not self.cause and now > self._slow_until:
                is_relapse = self._served_round_count < _RELAPSE_ROUND_COUNT
                self._relapse_count = self._relapse_count + 1 if is_relapse else 0
            self.slow_since = self.slow_since if self.cause else now
            self.is_lasting = cause in ("disk", "CPU") or now - self.slow_since > _DRAIN_PERIOD
            self.cause, self._served_round_count = self._select_cause(cause), 0
            self._slow_until = now + _HOLD_PERIODS[min(self._relapse_count, len(_HOLD_PERIODS) - 1)]
        elif now > self._slow_until and not any(map(_is_busy, available)):
            # In the middle of a round, this replica would have to fetch its segments.
            self.cause = None

    def _select_cause(self, cause: str) -> str:
        """Return `cause`, unless long round trips persist, which also look like a full link."""
        has_delay = max(self._samples["network"]) > _TOLERANCES["network"]
        return "network" if self.cause == "network" and has_delay else cause

    def _get_recent_delay(self, name: str, age: float = 0.0) -> float:
        """Return the median of the second that ended `age` seconds ago, or of the oldest one."""
        end = max(_PEAK_SAMPLE_COUNT - math.ceil(age / SAMPLE_INTERVAL), _RECENT_SAMPLE_COUNT)
        return statistics.median(list(self._samples[name])[end - _RECENT_SAMPLE_COUNT : end])

    def _find_cause(self, reports: Sequence[LoadReport], report_age: float) -> str | None:
        """Return a delay that was too long for half of the last second.

        It must also have been so before `reports` were requested. A delay that begins at all
        replicas at once is missing from earlier reports.
        """
        # Peers whose own links are full would not serve this replica's banks any sooner.
        peer_time = statistics.median_high(each.saturated_time for each in reports)
        excess_time = max(peer_time - _HEALTHY_SATURATED_TIME, 0.0)
        for name, tolerance in _TOLERANCES.items():
            peer_delay = statistics.median_high(each.peak_delays.get(name, 0.0) for each in reports)
            delay = min(self._get_recent_delay(name), self._get_recent_delay(name, report_age))
            if delay > 2 * peer_delay + tolerance + 2 * excess_time:
                return name
        return None


def _is_busy(report: LoadReport) -> bool:
    return report.is_transferring or report.is_aggregating
