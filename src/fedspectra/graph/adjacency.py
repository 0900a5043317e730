"""The rows of each node in one direction, across a snapshot's segments and its overlay.

A node's rows form one ascending list, however they are stored. Gathering and sampling choose
positions in that list, so their results do not depend on the history of appends and compactions.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import PREFETCH_DISTANCE, compile_kernel, mix_bits, prefetch
from fedspectra.graph.row_index import RowIndex

Ranges = tuple[NDArray[np.uint32], NDArray[np.uint32]]


@dataclass(frozen=True)
class Segment:
    """An index whose row 0 is the graph's `first_row`, which is negative after an expiry."""

    first_row: int
    index: RowIndex

    def find_ranges(self, nodes: NDArray[np.uint32]) -> Ranges:
        """Return the range in `index.rows` of each node's unexpired rows."""
        starts, stops = self.index.find_ranges(nodes)
        if self.first_row < 0:
            limits = np.full(len(nodes), -self.first_row)
            starts = self.index.skip_rows_below(starts, stops, limits)
        return starts, stops


@dataclass(frozen=True)
class Removal:
    """The rows that an overlay hides, and an index of their endpoints."""

    rows: NDArray[np.uint32]
    index: RowIndex


@dataclass(frozen=True)
class Sampling:
    """At most `fanout` rows per node, as a function of `seed` and the node's entry in `keys`."""

    fanout: int
    seed: int
    keys: NDArray[np.uint64]


@dataclass(frozen=True)
class Adjacency:
    endpoints: NDArray[np.uint32]
    segments: tuple[Segment, ...]
    removal: Removal | None = None

    def select_rows(
        self, nodes: NDArray[np.uint32], sampling: Sampling | None = None
    ) -> tuple[NDArray[np.int64], NDArray[np.uint32]]:
        """Return offsets and rows: the i-th node's are `rows[offsets[i]:offsets[i + 1]]`."""
        ranges = [segment.find_ranges(nodes) for segment in self.segments]
        degrees = np.zeros(len(nodes), np.int64)
        for starts, stops in ranges:
            degrees += stops - starts
        if self.removal is not None:
            removed_starts, removed_stops = self.removal.index.find_ranges(nodes)
            degrees -= removed_stops - removed_starts

        counts = degrees if sampling is None else np.minimum(degrees, sampling.fanout)
        offsets = np.zeros(len(nodes) + 1, np.int64)
        np.cumsum(counts, out=offsets[1:])
        positions = np.empty(offsets[-1], np.uint32)
        seeds = np.empty(0, np.uint64)
        if sampling is not None:
            seeds = sampling.keys[nodes] ^ np.uint64(mix_bits(np.uint64(sampling.seed % 2**64)))
        _choose_positions(offsets, degrees, seeds, positions)
        if self.removal is not None:
            _skip_removed(offsets, removed_starts, removed_stops, self._kept_counts, positions)

        cursors = offsets[:-1].copy()
        skipped = np.zeros(len(nodes), np.int64)
        for segment, (starts, stops) in zip(self.segments, ranges, strict=True):
            rows, first_row = segment.index.rows, segment.first_row
            _resolve_positions(offsets, starts, stops, rows, first_row, cursors, skipped, positions)
        return offsets, positions

    @cached_property
    def _kept_counts(self) -> NDArray[np.uint32]:
        """For each entry of the removal's index, the node's kept rows that precede that row."""
        assert self.removal is not None
        index = self.removal.index
        rows = self.removal.rows[index.rows]
        nodes = self.endpoints[rows]
        counts, _ = index.find_ranges(nodes)
        counts -= np.arange(len(rows), dtype=np.uint32)
        for segment in self.segments:
            starts, stops = segment.find_ranges(nodes)
            limits = rows.astype(np.int64) - segment.first_row
            counts += segment.index.skip_rows_below(starts, stops, limits) - starts
        return counts


@compile_kernel
def _choose_positions(
    offsets: NDArray[np.int64],
    degrees: NDArray[np.int64],
    seeds: NDArray[np.uint64],
    positions: NDArray[np.uint32],
) -> None:
    """Choose each node's ascending positions: all, or a uniform sample by Floyd's algorithm."""
    for index in range(len(degrees)):
        first, degree = offsets[index], degrees[index]
        count = offsets[index + 1] - first
        if count == degree:
            for position in range(count):
                positions[first + position] = position
            continue
        state = seeds[index]
        for chosen_count in range(count):
            limit = degree - count + chosen_count
            state = mix_bits(state)
            candidate = np.int64(((state >> np.uint64(32)) * np.uint64(limit + 1)) >> np.uint64(32))
            end = first + chosen_count
            target = end
            while target > first and positions[target - 1] > candidate:
                target -= 1
            if target > first and positions[target - 1] == candidate:
                target, candidate = end, limit
            for source in range(end, target, -1):
                positions[source] = positions[source - 1]
            positions[target] = candidate


@compile_kernel
def _skip_removed(
    offsets: NDArray[np.int64],
    starts: NDArray[np.uint32],
    stops: NDArray[np.uint32],
    kept_counts: NDArray[np.uint32],
    positions: NDArray[np.uint32],
) -> None:
    """Convert positions among a node's kept rows to positions among all its rows."""
    for index in range(len(starts)):
        low, stop = np.int64(starts[index]), np.int64(stops[index])
        for entry in range(offsets[index], offsets[index + 1]):
            high = stop if low < stop and kept_counts[low] <= positions[entry] else low
            while low < high:
                middle = (low + high) >> 1
                if kept_counts[middle] <= positions[entry]:
                    low = middle + 1
                else:
                    high = middle
            positions[entry] += low - starts[index]


@compile_kernel
def _resolve_positions(
    offsets: NDArray[np.int64],
    starts: NDArray[np.uint32],
    stops: NDArray[np.uint32],
    rows: NDArray[np.uint32],
    first_row: int,
    cursors: NDArray[np.int64],
    skipped: NDArray[np.int64],
    positions: NDArray[np.uint32],
) -> None:
    """Replace the positions that lie in this segment with their rows.

    `cursors` has each node's first unresolved entry and `skipped` its rows in earlier segments.
    """
    for index in range(len(starts)):
        prefetch(rows, starts[min(index + PREFETCH_DISTANCE, len(starts) - 1)])
        base = np.int64(starts[index]) - skipped[index]
        limit = np.int64(stops[index]) - base
        entry = cursors[index]
        while entry < offsets[index + 1] and positions[entry] < limit:
            positions[entry] = rows[base + positions[entry]] + first_row
            entry += 1
        cursors[index] = entry
        skipped[index] = limit
