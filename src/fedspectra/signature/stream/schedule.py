"""When a bank's export delivers. The timestamps of a history do not show that."""

from statistics import median_high, median_low

import msgspec
import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import SLOT_SECONDS, FeedStatus
from fedspectra.signature.stream.reader import probe_times
from fedspectra.signature.stream.report import round_time
from fedspectra.signature.stream.slots import DAY_SECONDS, HOUR_SECONDS

_SLOTS_PER_HOUR = HOUR_SECONDS // SLOT_SECONDS
_RECURRING_SLOT_COUNTS = range(_SLOTS_PER_HOUR // 2, 12 * _SLOTS_PER_HOUR)
_MIN_DAILY_SLOT_COUNT = 22 * _SLOTS_PER_HOUR
_RECENT_PART_COUNT = 6
_SPAN_TOLERANCE = 2
_EARLIER_DELIVERY_COUNT = 9
_KEPT_SECONDS = 8 * DAY_SECONDS


class ExportSchedule(msgspec.Struct):
    """The slots that the last three deliveries spanned, and the last week's long deliveries."""

    slot_counts: tuple[int, ...] = ()
    earlier_slot_counts: tuple[int, ...] = ()
    """Those of the `_EARLIER_DELIVERY_COUNT` deliveries before them."""
    pauses: list[tuple[float, int]] = []
    """The start time and the number of slots."""

    @property
    def period(self) -> int:
        """The slots of the export period, or 0 before the first delivery."""
        # A daily export spans only the hours until the closing time if a weekend follows them.
        median = median_low(self.slot_counts or (0,))
        return median if median >= _MIN_DAILY_SLOT_COUNT else min(self.slot_counts, default=0)

    def record_delivery(self, start: float, end: float) -> None:
        """Add the delivery of the time from `start` to `end`."""
        earlier = (*self.earlier_slot_counts, *self.slot_counts[:-2])
        self.earlier_slot_counts = earlier[-_EARLIER_DELIVERY_COUNT:]
        self.slot_counts = (*self.slot_counts[-2:], max(round((end - start) / SLOT_SECONDS), 1))
        self.pauses = [each for each in self.pauses if each[0] > start - _KEPT_SECONDS]
        if self.slot_counts[-1] in _RECURRING_SLOT_COUNTS:
            self.pauses.append((start, self.slot_counts[-1]))

    def has_usual_span(self) -> bool:
        """Return whether the last delivery spanned the export period of those before it."""
        earlier = self.slot_counts[:-1]
        return bool(earlier) and abs(self.slot_counts[-1] - min(earlier)) <= _SPAN_TOLERANCE

    def has_shorter_period(self) -> bool:
        """Return whether most of `earlier_slot_counts` are under half of the last delivery's span.

        The deliveries in between may then be backlogs, and not the export period.
        """
        earlier = self.earlier_slot_counts
        return bool(earlier) and 2 * median_high(earlier) < self.slot_counts[-1]

    def predict_pause(self, time: float) -> int:
        """Return the slots without a delivery that are routine from `time`: an export period of
        more than an hour, or a longer pause that began at that time of an earlier day."""
        period = self.period
        slot_counts = [
            slot_count
            for start, slot_count in self.pauses
            if slot_count > 2 * period
            and time - start > DAY_SECONDS / 2
            and (time - start + HOUR_SECONDS) % DAY_SECONDS <= 2 * HOUR_SECONDS
        ]
        # The coordinators need two pauses to learn such a period.
        return max([period * (period > _SLOTS_PER_HOUR + 1), *slot_counts])


def describe_initial_feed(graph: Graph, times: Float64Array) -> FeedStatus | None:
    """Return the feed of a `graph` without an append, or None if it may be a full export.

    It is a stream if its last parts follow each other within 90 minutes. `times` is `probe_times`
    of all its rows.
    """
    parts = [part for part in graph.transfer_parts if part.stop > part.start][-_RECENT_PART_COUNT:]
    if len(parts) < _RECENT_PART_COUNT or graph.time_kind != "instant":
        return None
    recent_times = probe_times(graph, parts[0].start, graph.row_count)
    if not len(times) or not len(recent_times) or np.ptp(recent_times) > 1.5 * HOUR_SECONDS:
        return None
    return FeedStatus(
        window_start=HOUR_SECONDS * round(times.min() / HOUR_SECONDS),
        latest_time=round_time(recent_times.max()),
        max_pause=0,
    )
