"""Reads ranges of a graph's rows: samples them, cuts them into slots and indexes them."""

import math
from typing import NamedTuple, Self

import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.graph.transfers import ALL_COLUMNS, ROUTING_COLUMNS
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.signature.stream.rows import RowIndex, Rows
from fedspectra.signature.stream.sample import Sample, draw_sample
from fedspectra.signature.stream.slots import (
    Clock,
    assign_dated_slots,
    assign_timed_slots,
    is_calendar_time,
)

MAX_SAMPLE_ROW_COUNT = 4_000_000
MAX_LOOKBACK_SLOT_COUNT = 14 * SLOTS_PER_DAY
_PROBE_COUNT = 1024


class ReadPlan(NamedTuple):
    """The sizes that suit a bank's history."""

    stride: int
    rows_per_slot: float
    """Mean number of sampled rows."""
    lookback: int
    columns: tuple[str, ...]
    """See `describe_columns`."""

    @property
    def is_date_only(self) -> bool:
        return "date" in self.columns

    @classmethod
    def create(cls, graph: Graph, start: int, stop: int) -> Self:
        """Return the plan for a history of the rows `start:stop`."""
        stride = math.ceil((stop - start) / MAX_SAMPLE_ROW_COUNT)
        row_count = (stop - start) / stride
        # The standard deviation of a uniform distribution is its span over sqrt(12).
        times = probe_times(graph, start, stop)
        span = math.sqrt(12) * times.clip(*np.quantile(times, [0.02, 0.98])).std()
        rows_per_slot = max(row_count / max(float(span) / SLOT_SECONDS, 1), 0.01)
        lookback = min(row_count / 2, MAX_LOOKBACK_SLOT_COUNT * rows_per_slot)
        lookback = max(lookback, min(24 * rows_per_slot, MAX_SAMPLE_ROW_COUNT / 2), 100)
        return cls(stride, rows_per_slot, int(lookback), describe_columns(graph))


class RowReader:
    """Reads consecutive deliveries. Every graph must number its nodes as the first one does."""

    def __init__(self, plan: ReadPlan, graph: Graph) -> None:
        self.plan = plan
        self._index = RowIndex(plan.lookback, plan.rows_per_slot, graph)

    def read_rows(
        self, graph: Graph, start: int, stop: int, clock: Clock | None, frozen_at: float = math.inf
    ) -> tuple[Sample, Rows] | None:
        """Read the rows `start:stop`, which follow `clock`. Return None if none is sampled.

        Pairs are not learned from the time `frozen_at` on.
        """
        if start == stop:
            return None
        sample = draw_sample(graph, start, stop, self.plan.stride)
        timestamps = sample.transfers.timestamp
        if timestamps is None or not sample.has_sampled_pair.any():
            return None
        if self.plan.is_date_only:
            rows_per_slot = self.plan.rows_per_slot / sample.has_sampled_pair.mean()
            slots = assign_dated_slots(timestamps, clock, rows_per_slot)
        else:
            slots = assign_timed_slots(timestamps, clock)
        return sample, self._index.add_rows(graph, sample, slots, frozen_at)


def describe_columns(graph: Graph) -> tuple[str, ...]:
    """Return the kind of `graph`'s timestamps and the names of its optional columns."""
    return (str(graph.time_kind), *filter(graph.has_column, ALL_COLUMNS + ROUTING_COLUMNS))


def probe_times(graph: Graph, start: int, stop: int) -> Float64Array:
    """Return the valid timestamps among evenly spaced rows of `start:stop`."""
    rows = np.arange(start, stop, max((stop - start) // _PROBE_COUNT, 1))
    timestamps = graph.read_transfers(rows, ("timestamp",)).timestamp
    return np.empty(0) if timestamps is None else timestamps[is_calendar_time(timestamps)]
