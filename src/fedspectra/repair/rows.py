"""Selections and bounded samples of a snapshot's rows."""

from collections.abc import Callable
from typing import Literal

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray
from fedspectra.graph.transfers import Transfers
from fedspectra.graph.version import Graph
from fedspectra.kernels.gather import concatenate_words
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.signature.coverage import find_plausible_times

Rows = NDArray[np.uint32]
"""Ascending row indices."""
Reason = Literal[
    "repeated_id",
    "copy",
    "phantom",
    "unlikely_pair",
    "unmatched",
    "altered",
    "backdated",
    "restored",
    "imputed",
]
Selection = dict[Reason, Rows]

SAMPLE_ROW_COUNT = 1 << 16
CHUNK_ROW_COUNT = 1 << 20
MIN_Z_SCORE = 4
"""A smaller difference between the counts of two samples is taken for chance."""
_TAIL_SHARE = 0.001
_MEDIAN_RADIUS = 4
_MAX_LATE_SHARE = 0.02
"""Fewer of a period's rows outside its range are not worth a scan of all timestamps."""


def select_rows(row_count: int, create_mask: Callable[[slice], BoolArray]) -> Rows:
    """Return the rows for which `create_mask`, given a range of rows, is true."""

    def scan_chunk(start: int, stop: int) -> Rows:
        return (start + np.flatnonzero(create_mask(slice(start, stop)))).astype(np.uint32)

    return concatenate_words(run_in_parallel(scan_chunk, row_count, chunk_size=CHUNK_ROW_COUNT))


def sample_rows(rows: Rows | range) -> Rows:
    """Return at most `SAMPLE_ROW_COUNT` of `rows`, the same on every call."""
    size = min(len(rows), SAMPLE_ROW_COUNT)
    indices = np.random.default_rng(0).choice(len(rows), size, replace=False, shuffle=False)
    indices.sort()
    return (rows.start + indices).astype(np.uint32) if isinstance(rows, range) else rows[indices]


def find_members(rows: Rows, members: Rows | range) -> BoolArray:
    """Return whether each of `rows` is among `members`, without reading all of those."""
    if isinstance(members, range):
        return (rows >= members.start) & (rows < members.stop)
    return members.searchsorted(rows) < members.searchsorted(rows, "right")


def find_reference_shift(start: float, end: float, window_start: float) -> float | None:
    """Return how much earlier than `start` to `end` a comparable period is, or None if none fits.

    It has the same hours of an earlier week or, in a short window, of an earlier day.
    """
    shifts = (cycle * ((end - start) // cycle + 1) for cycle in (7 * 86_400, 86_400, 1))
    return next((shift for shift in shifts if start - shift >= window_start), None)


def measure_time_range(transfers: Transfers) -> tuple[float, float] | None:
    """Return the range of the timestamps without outliers and placeholders, or None if empty."""
    times = transfers.timestamp
    if times is None or not (is_plausible := find_plausible_times(times)).any():
        return None
    tails = [_TAIL_SHARE, 1 - _TAIL_SHARE]
    start, stop = np.quantile(times[is_plausible], tails, method="nearest")
    return (float(start), float(stop)) if start < stop else None


def locate_period(snapshot: Graph, start_time: float, end_time: float) -> range:
    """Return at least the rows that a stream with timestamps delivered between two data times.

    The stream's clock is the running maximum of a moving median, so replayed rows with old
    timestamps belong to the period of their delivery. If newer rows precede the whole period, as
    after a compaction, its own timestamps locate it, provided that its rows are mostly adjacent.
    Otherwise the result lacks rows, which `has_displaced_rows` shows.
    """
    stride = snapshot.snapshot_row_count // SAMPLE_ROW_COUNT + 1
    rows = np.arange(0, snapshot.snapshot_row_count, stride)
    times = snapshot.read_transfers(rows, ("timestamp",)).timestamp
    if times is None or not (is_plausible := find_plausible_times(times)).any():
        return range(0)
    padded = np.pad(times[is_plausible], _MEDIAN_RADIUS, mode="edge")
    medians = np.median(sliding_window_view(padded, 2 * _MEDIAN_RADIUS + 1), axis=1)
    clock = np.maximum.accumulate(medians)
    first, last = clock.searchsorted([start_time, end_time], "right")
    # With dates in place of times, the clock stands still for a day, which may contain the start.
    first = clock.searchsorted(clock[max(first - 1, 0)])
    is_inside = (medians > start_time) & (medians <= end_time)
    if len(indices := np.flatnonzero(is_inside)) and not is_inside[first:last].any():
        is_contiguous = 2 * len(indices) > indices[-1] + 1 - indices[0]
        first, last = (indices[0], indices[-1] + 1) if is_contiguous else (first, last)
    bounds = np.concatenate(([-1], rows[is_plausible], [snapshot.snapshot_row_count]))
    return range(bounds[first] + 1, bounds[last + 1])


def has_displaced_rows(snapshot: Graph, period: tuple[float, float], located: range) -> bool:
    """Return whether a sample shows that `located` lacks rows with a timestamp in `period`."""
    rows = sample_rows(range(snapshot.snapshot_row_count))
    rows = rows[is_in_period(snapshot, rows, period)]
    return bool(np.sum(~find_members(rows, located)) > _MAX_LATE_SHARE * len(rows))


def is_in_period(snapshot: Graph, rows: Rows | slice, period: tuple[float, float]) -> BoolArray:
    """Return whether the timestamp of each of `rows` is in `period`, including its bounds."""
    times = snapshot.get_column("timestamp")[rows]
    return np.asarray((times >= period[0]) & (times <= period[1]))
