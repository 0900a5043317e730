"""The period that a graph's transfers cover, in the data's own time."""

from typing import NamedTuple

import numpy as np

from fedspectra.graph.version import Graph

DAY_SECONDS = 86_400
_SAMPLE_SIZE = 4096
_ASSUMED_DAY_COUNT = 28
_MIN_UNIX_SECONDS = 1e8


class Window(NamedTuple):
    """The times of the first and the last transfer, without outliers."""

    start: float
    end: float

    @property
    def length(self) -> float:
        return self.end - self.start

    def convert_days(self, day_count: float) -> float:
        """Return a duration in the data's unit. A window of step numbers is taken as 28 days."""
        is_unix_time = self.end > _MIN_UNIX_SECONDS
        return day_count * (DAY_SECONDS if is_unix_time else self.length / _ASSUMED_DAY_COUNT)


def estimate_window(graph: Graph, *, has_exact_end: bool = False) -> Window | None:
    """Return the window of `graph`, or None unless its transfers have distinct timestamps.

    Without `has_exact_end`, the end can be too early if the rows are not in time order.
    """
    count = graph.snapshot_row_count
    spread_rows = np.arange(0, count, count // _SAMPLE_SIZE + 1)
    rows = np.append(spread_rows, np.arange(max(count - _SAMPLE_SIZE, 0), count))
    times = graph.read_transfers(rows, ("timestamp",)).timestamp
    if times is None:
        return None
    spread_times = times[: len(spread_rows)]
    spread_times = np.sort(spread_times[np.isfinite(spread_times)])
    if len(spread_times) == 0:
        return None
    # Percentiles, so that a few placeholder dates such as 1970 or 9999 do not count.
    tail_size = len(spread_times) // 100
    low, high = spread_times[[tail_size, -1 - tail_size]]
    margin = (high - low) / 10
    times = times[(times >= low - margin) & (times <= high + margin)]
    end = graph.storage.find_latest_time(high + margin) if has_exact_end else float(times.max())
    return Window(float(times.min()), end) if high > low else None
