"""A summary of consecutive transfers that does not depend on how they were cut into batches."""

from collections.abc import Mapping, Sequence
from functools import reduce
from operator import or_
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.transfers import TimeKind
from fedspectra.kernels.compilation import compile_kernel, view_read_only
from fedspectra.kernels.hashing import mix_bits
from fedspectra.tables.numeric_times import MAX_CALENDAR_SECONDS, MIN_CALENDAR_SECONDS

MIN_CALENDAR_SHARE = 0.9
"""Timestamps are calendar times if this share is in those years. The rest can be placeholders."""
_DIGESTED_ROLES = ("src", "dst", "amount", "timestamp", "transfer_id")
_HALF_HOUR_COUNT = 48
_MODULUS = 2**64


class RowSummary(msgspec.Struct, frozen=True, array_like=True, gc=False):
    row_count: int = 0
    hash_sum: int = 0
    """The sum of the rows' hashes, modulo 2**64."""
    weighted_hash_sum: int = 0
    """The same with each hash multiplied by its row index, so that it depends on the order."""
    time_count: int = 0
    """Rows whose timestamp is neither missing nor 0."""
    calendar_time_count: int = 0
    half_hour_mask: int = 0
    """Bit i is set by a time exactly i half-hours after midnight UTC, and bit 48 by any other."""

    @property
    def digest(self) -> str:
        return f"{self.hash_sum:016x}{self.weighted_hash_sum:016x}"

    def append_rows(self, later: "RowSummary") -> "RowSummary":
        """Return the summary of these rows followed by those of `later`."""
        shifted_sum = later.weighted_hash_sum + self.row_count * later.hash_sum
        return RowSummary(
            self.row_count + later.row_count,
            (self.hash_sum + later.hash_sum) % _MODULUS,
            (self.weighted_hash_sum + shifted_sum) % _MODULUS,
            self.time_count + later.time_count,
            self.calendar_time_count + later.calendar_time_count,
            self.half_hour_mask | later.half_hour_mask,
        )


def summarize_rows(
    columns: Mapping[str, NDArray[Any]], row_counts: Sequence[int]
) -> list[RowSummary]:
    """Summarize each run of `row_counts` rows of converted transfer `columns`, keyed by role."""
    hashes = np.zeros(len(columns["src"]), np.uint64)
    for role in _DIGESTED_ROLES:
        if (values := columns.get(role)) is not None:
            values = view_read_only(values)
            _mix_column(values, values.view(f"u{values.itemsize}"), hashes)
    times = view_read_only(columns.get("timestamp", np.empty(0)))
    fields = np.empty((len(row_counts), 5), np.uint64)
    _summarize_runs(hashes, times, np.cumsum([0, *row_counts]), fields)
    return [RowSummary(count, *row) for count, row in zip(row_counts, fields.tolist(), strict=True)]


def classify_times(summaries: Sequence[RowSummary]) -> TimeKind | None:
    """Return the kind of the summarized timestamps, or None if there are none.

    Dates have at most two times of day: local midnight with and without daylight saving time.
    """
    mask = reduce(or_, (summary.half_hour_mask for summary in summaries), 0)
    if not mask:
        return None
    calendar_count = sum(summary.calendar_time_count for summary in summaries)
    if calendar_count <= MIN_CALENDAR_SHARE * sum(summary.time_count for summary in summaries):
        return "step"
    return "date" if mask.bit_count() <= 2 and not mask >> _HALF_HOUR_COUNT else "instant"


@compile_kernel
def _mix_column(values: NDArray[Any], words: NDArray[Any], hashes: NDArray[np.uint64]) -> None:
    """Mix `words`, the bits of `values`, into `hashes`. Every NaN counts as the same value."""
    for row in range(len(hashes)):
        word = np.uint64(words[row]) if values[row] == values[row] else np.uint64(1)
        hashes[row] = mix_bits(hashes[row] ^ word)


@compile_kernel
def _summarize_runs(
    hashes: NDArray[np.uint64],
    times: NDArray[np.float64],
    bounds: NDArray[np.int64],
    fields: NDArray[np.uint64],
) -> None:
    """Fill row i of `fields` with the last five fields of the summary of `bounds[i : i + 2]`."""
    for index, row in enumerate(fields):
        start, stop = bounds[index], bounds[index + 1]
        row[0], row[1] = _sum_hashes(hashes[start:stop])
        row[2], row[3], row[4] = _count_times(times[start:stop])


@compile_kernel
def _sum_hashes(hashes: NDArray[np.uint64]) -> tuple[np.uint64, np.uint64]:
    total = weighted_total = np.uint64(0)
    for row in range(len(hashes)):
        total += hashes[row]
        weighted_total += hashes[row] * np.uint64(row)
    return total, weighted_total


@compile_kernel
def _count_times(times: NDArray[np.float64]) -> tuple[int, int, int]:
    """Return the last three fields of `RowSummary`."""
    time_count = calendar_count = mask = 0
    for time in times:
        if time == time:
            time_count += time != 0
            calendar_count += MIN_CALENDAR_SECONDS <= time < MAX_CALENDAR_SECONDS
            if not mask >> _HALF_HOUR_COUNT:
                half_hour = int(time / 1800)
                is_exact = half_hour * 1800 == time
                mask |= 1 << (half_hour % _HALF_HOUR_COUNT if is_exact else _HALF_HOUR_COUNT)
    return time_count, calendar_count, mask
