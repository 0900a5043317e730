"""The present on the clock of the bank's timestamps, and on the machine clock of a peer."""

from collections import deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray
from fedspectra.graph.appends import Append
from fedspectra.graph.version import Graph
from fedspectra.matching.ledger import PENDING_SLOTS, WINDOW_SLOTS
from fedspectra.protocol.evidence import DAY_SECONDS, HOUR_SECONDS, SLOT_SECONDS, round_time

_TIME_SAMPLE_SIZE = 1 << 16
_WINDOW_SECONDS = WINDOW_SLOTS * SLOT_SECONDS
_MAX_STALE_APPEND_COUNT = 12
_START_ROW_COUNT = 64
_MIN_DATED_ROW_COUNT = 8
"""A part with fewer rows can consist of outliers."""
_MAX_TRANSIT_SLOTS = 2
"""An envelope can take so long, so a smaller difference between two clocks is ignored."""
_OFFSET_SAMPLE_COUNT = 8


class RowKinds(NamedTuple):
    """Which of some appended rows are not live."""

    is_old: BoolArray
    """The counterparty may no longer have its counterpart."""
    is_moved: BoolArray
    """It was in the previous snapshot: in the oldest parts, which have been merged, or in the
    latest one, which has grown."""


def find_latest_time(graph: Graph) -> float | None:
    """Return the time at which the rows of `graph` end, without those that are dated ahead."""
    if not len(times := _sample_times(graph, 0, graph.snapshot_row_count)):
        return None
    lower, upper = np.quantile(times, (0.9, 0.95))
    limit = upper + 4 * (upper - lower)
    # The first rows after a weekend are as few, and as far ahead.
    last = next((each for each in graph.transfer_parts[::-1] if each.stop > each.start), None)
    if last and len(last_times := _sample_times(graph, last.start, last.stop)):
        limit = max(limit, last_times[(len(last_times) - 1) // 2])
    latest_time = _get_quantile(times[times <= limit + DAY_SECONDS], 0.9995)
    # That quantile can be several exports before the end of a long window.
    if last and last.stop - last.start >= _MIN_DATED_ROW_COUNT:
        return max(latest_time, *(find_time_range(graph, last.start, last.stop) or [latest_time]))
    return latest_time


def find_time_range(graph: Graph, start: int, stop: int) -> tuple[float, float] | None:
    """Return the first and the last timestamp of the rows `start:stop`, without outliers."""
    if not len(times := _sample_times(graph, start, stop)):
        return None
    lower, median, upper = (_get_quantile(times, share) for share in (0.1, 0.5, 0.9))
    first = lower - min((median - lower) / 2, HOUR_SECONDS)
    last = upper + min((upper - median) / 2, HOUR_SECONDS)
    times = times[(times >= first) & (times <= last)]
    return float(times[0]), float(times[-1])


class DataClock:
    """Follows the timestamps of the live rows of a stream, which is at `time` in `slot`."""

    def __init__(self, time: float, slot: int) -> None:
        self.time, self._slot, self._stale_append_count = round_time(time), slot, 0
        """`time` is published, so it is rounded to a slot."""
        self._live_append_count = 0

    @property
    def is_lost(self) -> bool:
        """Whether the appends contradict `time`, so that it must be found again."""
        return self._stale_append_count >= _MAX_STALE_APPEND_COUNT

    def count_idle_slots(self, slot: int) -> int:
        """Return the slots up to `slot` in which no live row has advanced `time`."""
        return slot - self._slot

    def backdate_start(self, graph: Graph, slot: int) -> int:
        """Return by how many slots `time` was reached before the slot that the clock has for it.

        `graph` has the first append since, which has arrived in `slot`. The clock is corrected.
        """
        slot_count = round(((find_latest_time(graph) or 0) - self.time) / SLOT_SECONDS)
        slot_count = min(max(slot_count - (slot - self._slot), 0), PENDING_SLOTS)
        self._slot -= slot_count
        return slot_count

    def add_rows(self, graph: Graph, append: Append, slot: int, has_expiries: bool) -> RowKinds:
        """Advance with the `append` of `graph`, which has arrived in `slot`.

        The graph `has_expiries` if it has lost its oldest parts since the previous call.
        """
        start = append.start
        times = graph.get_column("timestamp")[start : graph.snapshot_row_count]
        is_old, is_moved = times < self.time - _WINDOW_SECONDS, np.zeros(len(times), np.bool_)
        if has_expiries and len(first := _sample_times(graph, 0, min(start, _START_ROW_COUNT))):
            is_moved = times < first[len(first) // 2]
        if append.is_known is not None:
            is_moved |= append.is_known
        limit = self.time + (slot - self._slot) * SLOT_SECONDS + _WINDOW_SECONDS
        if len(live := times[(times <= limit) & ~(is_old | is_moved)]):
            self.time = round_time(
                _get_quantile(np.sort(live[:: len(live) // _TIME_SAMPLE_SIZE + 1]), 0.9)
            )
            self._slot, self._stale_append_count = slot, 0
            self._live_append_count += 1
        elif np.isfinite(times).any() and not is_moved.all():
            self._stale_append_count += 1
            # The one part that has given `time` can be dated ahead.
            is_unconfirmed = self._live_append_count <= 1
            if is_unconfirmed and (find_latest_time(graph) or 0) < self.time - _WINDOW_SECONDS:
                self._stale_append_count = _MAX_STALE_APPEND_COUNT
        return RowKinds(is_old, is_moved)


class PeerClock:
    """The slots by which the bank's machine clock is ahead of one peer's.

    An envelope's arrival bounds that from above, but can be delayed. Only a round trip bounds it
    from below, and so tells a slow clock of the peer from a queue.
    """

    def __init__(self) -> None:
        self._samples: deque[int] = deque(maxlen=_OFFSET_SAMPLE_COUNT)
        self._lower_bound = -(1 << 30)

    def record_answer(self, slot: int, peer_slot: int) -> None:
        """Record that by its `peer_slot`, the peer had read what the bank sent in `slot`."""
        self._lower_bound = max(self._lower_bound, slot - peer_slot)

    def estimate_offset(self, slot: int, peer_slot: int) -> int:
        """Return the offset, given that the peer's envelope of `peer_slot` has come in `slot`."""
        self._samples.append(slot - peer_slot)
        self._lower_bound = min(self._lower_bound, slot - peer_slot)
        upper_bound = min(self._samples)
        offset = min(upper_bound, self._lower_bound + _MAX_TRANSIT_SLOTS)
        is_proven = offset > _MAX_TRANSIT_SLOTS or upper_bound < -_MAX_TRANSIT_SLOTS
        return offset if is_proven else 0


def _sample_times(graph: Graph, start: int, stop: int) -> NDArray[np.float64]:
    """Return a sorted sample of the timestamps of the rows `start:stop`."""
    times = graph.get_column("timestamp")[start:stop]
    times = times[:: len(times) // _TIME_SAMPLE_SIZE + 1]
    return np.sort(times[np.isfinite(times)])


def _get_quantile(sorted_times: NDArray[np.float64], share: float) -> float:
    return float(sorted_times[int(share * (len(sorted_times) - 1))])
