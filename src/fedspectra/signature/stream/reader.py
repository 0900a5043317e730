"""Reads ranges of a graph's rows: samples them, cuts them into slots and indexes them."""

import math
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array, Int64Array
from fedspectra.graph.transfers import ALL_COLUMNS, ROUTING_COLUMNS, Column
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.signature.stream.arrivals import Batch
from fedspectra.signature.stream.reloads import remove_copies
from fedspectra.signature.stream.rows import OrderedRows, RowIndex, Rows, read_ids
from fedspectra.signature.stream.sample import Sample, draw_sample, read_sample
from fedspectra.signature.stream.slots import (
    DAY_SECONDS,
    HOUR_SECONDS,
    LATE_SECONDS,
    Clock,
    SlotAssignment,
    Slots,
    assign_dated_slots,
    assign_timed_slots,
    estimate_times,
    find_history_extent,
    has_time_of_day,
    is_calendar_time,
)

MAX_SAMPLE_ROW_COUNT = 4_000_000
MAX_LOOKBACK_SLOT_COUNT = 14 * SLOTS_PER_DAY
_PROBE_COUNT = 1024
_LOOKBACK_MARGIN = 1.1
"""Covers the error of the probed times, and the copies, which do not count for the lookback."""
_MIN_SPLIT_HISTORY_SECONDS = 2 * HOUR_SECONDS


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
    def create(cls, graph: Graph, start: int, stop: int, frozen_at: float = math.inf) -> Self:
        """Return the plan for a history of the rows `start:stop`, whose pairs are learned only
        before the time `frozen_at`."""
        stride = math.ceil((stop - start) / MAX_SAMPLE_ROW_COUNT)
        row_count = (stop - start) / stride
        # The standard deviation of a uniform distribution is its span over sqrt(12).
        times = probe_times(graph, start, stop)
        span = math.sqrt(12) * times.clip(*np.quantile(times, [0.02, 0.98])).std()
        rows_per_slot = max(row_count / max(float(span) / SLOT_SECONDS, 1), 0.01)
        lookback = min(row_count / 2, MAX_LOOKBACK_SLOT_COUNT * rows_per_slot)
        if _has_day_before(times, frozen_at):
            lookback = min(lookback, row_count * float(np.mean(times < frozen_at)) / 2)
        lookback = max(lookback, min(24 * rows_per_slot, MAX_SAMPLE_ROW_COUNT / 2), 100)
        return cls(stride, rows_per_slot, int(lookback), describe_columns(graph))

    def estimate_times(self, timestamps: Float64Array, default_time: float) -> Float64Array:
        """Return the times of rows with `timestamps`, or `default_time` if they show none."""
        if self.is_date_only:
            return np.where(is_calendar_time(timestamps), timestamps, default_time)
        return estimate_times(timestamps, default_time)

    def needs_shorter_lookback(self, graph: Graph, stop: int, frozen_at: float) -> bool:
        """Return whether the rows before `stop` that precede the time `frozen_at` no longer fill
        the lookback, but suffice for the baseline of a shorter one."""
        if frozen_at == math.inf or not _has_day_before(
            times := probe_times(graph, 0, stop), frozen_at
        ):
            return False
        learned_count = stop / self.stride * float(np.mean(times < frozen_at))
        return learned_count < _LOOKBACK_MARGIN * self.lookback


class UnscoredRows(NamedTuple):
    """Sampled rows of one snapshot that have been delivered, but belong to no scored slot."""

    rows: NDArray[np.uint32]
    times: Float64Array

    def select_rows(self, is_selected: BoolArray) -> "UnscoredRows":
        """Return the rows for which `is_selected` holds."""
        return UnscoredRows(self.rows[is_selected], self.times[is_selected])

    def remove_expired_rows(self, expired_count: int) -> "UnscoredRows":
        """Return these rows in a snapshot that lacks the first `expired_count` rows of theirs."""
        rows, times = self.select_rows(self.rows >= expired_count)
        return UnscoredRows(rows - np.uint32(expired_count), times)

    def append_rows(self, later: "UnscoredRows") -> "UnscoredRows":
        """Return these rows followed by `later`."""
        return UnscoredRows(np.append(self.rows, later.rows), np.append(self.times, later.times))


class History(NamedTuple):
    """The rows of a window up to the end of its scored slots, and the ones after it."""

    timestamps: Float64Array
    """Those of all its sampled rows, in row order."""
    rows: Rows
    later_rows: UnscoredRows
    end: float
    """The time of its last rows that are not future-dated."""
    later_ids: Int64Array
    """The transfer ids of `later_rows`."""


class RowReader:
    """Reads a history, and then consecutive batches of rows."""

    def __init__(self, plan: ReadPlan, graph: Graph) -> None:
        self.plan = plan
        self.index = RowIndex(plan.lookback, plan.rows_per_slot, graph)

    def estimate_times(self, sample: Sample, default_time: float) -> UnscoredRows:
        """Return the rows of `sample` with their times, or `default_time` if they show none."""
        assert sample.transfers.timestamp is not None
        times = self.plan.estimate_times(sample.transfers.timestamp, default_time)
        return UnscoredRows(sample.transfers.row, times)

    def read_history(
        self,
        graph: Graph,
        start: int,
        stop: int,
        clock: Clock | None = None,
        frozen_at: float = math.inf,
        has_reload: bool = False,
    ) -> History | None:
        """Index the rows `start:stop` in the order of their times. Return None if none has one.

        With times of day, it ends at `clock`, or else before its last `LATE_SECONDS`, which later
        deliveries may complete. Pairs are not learned from the time `frozen_at` on.
        If the window `has_reload`, copies with dates are left out: their slots do not show them.
        """
        if not len(probed_times := probe_times(graph, start, stop)):
            return None
        has_copies, columns = has_reload and self.plan.is_date_only, self._select_columns(graph)
        sample = draw_sample(
            graph, start, stop, self.plan.stride, columns if has_copies else ("timestamp",)
        )
        if not sample.has_sampled_pair.any():
            return None
        if has_copies:
            sample = remove_copies(graph, sample)
        unscored = self.estimate_times(sample, float(np.median(probed_times)))
        times, is_scored = unscored.times, np.ones(len(unscored.times), np.bool_)
        if not self.plan.is_date_only:
            first_time, end = find_history_extent(np.sort(times), SLOT_SECONDS)
            scored_end = end - LATE_SECONDS * (end - first_time > _MIN_SPLIT_HISTORY_SECONDS)
            scored_end = clock.time if clock else scored_end
            is_scored = times <= scored_end
        later = unscored.select_rows(~is_scored)
        del unscored
        if not (sample := sample.select_rows(is_scored)).has_sampled_pair.any():
            return None
        if self.plan.is_date_only:
            assignment = self._assign_slots(sample, times, None, Batch(math.inf))
            end = assignment.slots.clock.time
            if clock:
                # Copies are found by their distance in slots from the next deliveries.
                slot_offset = clock.slot_count - assignment.slots.clock.slot_count
                assignment.times[:] += slot_offset * SLOT_SECONDS
        else:
            times, first = times[is_scored], Clock(min(first_time, scored_end))
            assignment = self._assign_slots(sample, times, first, Batch(scored_end))
        del times
        ordered = OrderedRows.create(graph, sample, assignment, columns)
        timestamps = sample.transfers.timestamp
        assert timestamps is not None
        del sample, assignment
        rows = self.index.add_rows(graph, ordered, frozen_at)
        return History(timestamps, rows, later, end, read_ids(graph, later.rows))

    def read_batch(
        self, graph: Graph, rows: UnscoredRows, clock: Clock, batch: Batch, frozen_at: float
    ) -> Rows | None:
        """Index `rows` in the slots of `batch`, from `clock` on. Return None if none is sampled.

        `index.roll_back` undoes it. Pairs are not learned from the time `frozen_at` on.
        """
        self.index.begin_transaction()
        sample = read_sample(graph, rows.rows, self.plan.stride)
        if not sample.has_sampled_pair.any():
            return None
        assignment = self._assign_slots(sample, rows.times, clock, batch)
        ordered = OrderedRows.create(graph, sample, assignment, self._select_columns(graph))
        return self.index.add_rows(graph, ordered, frozen_at)

    def read_future_rows(
        self, graph: Graph, future: UnscoredRows, clock: Clock, frozen_at: float
    ) -> Rows | None:
        """Return the features of the `future` rows as one slot, without changing the index.

        Return None if no pair is sampled.
        """
        sample = read_sample(graph, future.rows, self.plan.stride)
        if not sample.has_sampled_pair.any():
            return None
        assert sample.transfers.timestamp is not None
        order = np.argsort(future.times, kind="stable")
        assignment = SlotAssignment(
            slots=Slots(np.array([clock.time, clock.time + SLOT_SECONDS]), clock),
            order=order,
            indices=np.zeros(len(order), np.int16),
            times=future.times[order],
            is_timed=has_time_of_day(sample.transfers.timestamp)[order],
            is_current=np.ones(len(order), np.bool_),
        )
        ordered = OrderedRows.create(graph, sample, assignment, self._select_columns(graph))
        self.index.begin_transaction()
        rows = self.index.add_rows(graph, ordered, frozen_at)
        self.index.roll_back()
        return rows

    def _select_columns(self, graph: Graph) -> tuple[Column, ...]:
        """Return the optional columns of `graph` that the history of `plan` had too."""
        names = filter(graph.has_column, ALL_COLUMNS + ROUTING_COLUMNS)
        return tuple(name for name in names if name in self.plan.columns)

    def _assign_slots(
        self, sample: Sample, times: Float64Array, clock: Clock | None, batch: Batch
    ) -> SlotAssignment:
        if self.plan.is_date_only:
            rows_per_slot = self.plan.rows_per_slot / float(sample.has_sampled_pair.mean())
            return assign_dated_slots(times, clock, rows_per_slot, batch.is_prompt)
        assert clock is not None and sample.transfers.timestamp is not None
        is_timed = has_time_of_day(sample.transfers.timestamp)
        return assign_timed_slots(times, is_timed, clock, batch.end)


def _has_day_before(times: Float64Array, time: float) -> bool:
    """Return whether the probed `times` begin at least a day before `time`."""
    return len(times) > 0 and bool(np.quantile(times, 0.005) <= time - DAY_SECONDS)


def describe_columns(graph: Graph) -> tuple[str, ...]:
    """Return the kind of `graph`'s timestamps and the names of its optional columns."""
    return (str(graph.time_kind), *filter(graph.has_column, ALL_COLUMNS + ROUTING_COLUMNS))


def probe_times(graph: Graph, start: int, stop: int) -> Float64Array:
    """Return the valid timestamps among evenly spaced rows of `start:stop`."""
    rows = np.arange(start, stop, max((stop - start) // _PROBE_COUNT, 1))
    timestamps = graph.read_transfers(rows, ("timestamp",)).timestamp
    return np.empty(0) if timestamps is None else timestamps[is_calendar_time(timestamps)]
