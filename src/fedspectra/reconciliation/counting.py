"""Counts a snapshot's rows by counterparty, direction and period."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.protocol.evidence import DAY_SECONDS, HOUR_SECONDS, SLOT_SECONDS
from fedspectra.reconciliation.series import CREDIT, DAY_COUNT, DEBIT, SLOT_COUNT, Int32Array
from fedspectra.reconciliation.timeline import BLOCK_ROW_COUNT, Timeline
from fedspectra.tables.source import CHANNELS

_INSTANT = CHANNELS.index("instant")
_MIN_GAP_SHARE = 0.02
"""A slot is unknown if at least this share of it lies in one of `Timeline.gaps`."""
_MAX_CHUNK_CELLS = 1 << 25
"""The threads of one count allocate at most this many counters."""


@dataclass(frozen=True)
class PeriodCounts:
    """A bank's rows in the periods before `end`."""

    end: int
    values: Int32Array
    """[counterparty, column, period]. The columns are the two directions and, in the slots of a
    bank with channels, the same for its instant rows."""
    is_known: BoolArray
    """[period]"""


@dataclass(frozen=True, kw_only=True)
class Counts:
    """The counts of one snapshot."""

    snapshot: int
    names: tuple[str, ...]
    """The counterparties. A later snapshot only appends to them."""
    days: PeriodCounts
    slots: PeriodCounts | None = None
    """None unless the bank appends parts whose timestamps are finer than a slot."""
    late_share: float | None = None
    """The share of the last slot's rows that will arrive late. None without appended parts."""
    elapsed_share: float = 1.0
    """The share of the last slot that lies before the bank's latest row."""
    open_slot: int | None = None
    """That of the `Timeline`."""
    recount_serial: int = 0
    """Changes whenever earlier rows may have changed, and not only new ones were added."""
    is_filtered: bool = False
    """Whether `LateRowFilter` has removed the late rows from `slots`."""


class RowCounter:
    """Counts the ingested rows of successive snapshots, and reads each appended row about once.

    A repair overlay is ignored, so that it cannot hide a fault.
    """

    def __init__(self) -> None:
        self._counts: Counts | None = None
        self._indices: dict[str, int] = {}
        self._code_indices = np.zeros(0, np.int32)
        self._digests: list[str] = []
        self._latest_times: list[float] = []
        self._series: object = None

    def count_rows(
        self, graph: Graph, timeline: Timeline, code_names: Sequence[str | None]
    ) -> Counts:
        """Return the counts of `graph`, which has `timeline`.

        `code_names` has the other member that each of `graph.bank_codes` names, or None.
        """
        indices = self._indices
        code_indices = np.array(
            [-1 if name is None else indices.setdefault(name, len(indices)) for name in code_names],
            np.int32,
        )
        parts = [each for each in graph.transfer_parts if each.stop > each.start]
        digests = [each.digest for each in parts]
        kept_count = _count_kept_parts(self._digests, digests)
        previous = self._counts
        serial = previous.recount_serial if previous else 0
        has_same_codes = np.array_equal(code_indices[: len(self._code_indices)], self._code_indices)
        # A part that has gone can be a shard of recent rows too.
        expired_times = self._latest_times[: len(self._digests) - kept_count]
        is_recent_loss = max(expired_times, default=0) > timeline.start_time + HOUR_SECONDS
        if is_recent_loss or not (kept_count and has_same_codes):
            has_grown = not kept_count and has_same_codes and timeline.series is self._series
            previous, serial = None, serial + (not has_grown)
        new_row_start = parts[kept_count - 1].stop if kept_count else 0
        counter = _PeriodCounter(graph, timeline, code_indices, len(indices), new_row_start)
        days, slots = (previous.days, previous.slots) if previous else (None, None)
        self._counts = Counts(
            snapshot=graph.snapshot,
            names=tuple(indices),
            days=counter.count_periods(DAY_SECONDS, DAY_COUNT, days),
            slots=counter.count_periods(SLOT_SECONDS, SLOT_COUNT, slots)
            if timeline.has_slots and (timeline.late_share is not None or not graph.new_row_start)
            else None,
            late_share=timeline.late_share,
            elapsed_share=timeline.elapsed_share,
            open_slot=timeline.open_slot,
            recount_serial=serial,
        )
        self._digests, self._code_indices, self._series = digests, code_indices, timeline.series
        self._latest_times = [max(timeline.block_maxima[each]) for each in digests]
        return self._counts


def _count_kept_parts(earlier: list[str], digests: list[str]) -> int:
    """Return how many of `digests` end `earlier`, or 0 unless only old parts have expired."""
    if not digests or digests[0] not in earlier:
        return 0
    kept = earlier[earlier.index(digests[0]) :]
    return len(kept) if digests[: len(kept)] == kept else 0


@dataclass(frozen=True)
class _PeriodCounter:
    """Counts `graph`. The previous counts have its rows before `new_row_start`."""

    graph: Graph
    timeline: Timeline
    code_indices: Int32Array
    name_count: int
    new_row_start: int

    def count_periods(
        self, seconds: int, period_count: int, previous: PeriodCounts | None
    ) -> PeriodCounts:
        """Return the latest `period_count` complete periods of `seconds`."""
        timeline, end = self.timeline, self.timeline.get_end(seconds)
        has_channel = seconds == SLOT_SECONDS and self.graph.has_column("channel")
        values = np.zeros((self.name_count, 2 + 2 * has_channel, period_count), np.int32)
        start, first, stop = end - period_count, 0, 0
        if previous and previous.values.shape[1] == values.shape[1]:
            shift = end - previous.end
            first, stop = (int(np.clip(i - shift, 0, period_count)) for i in (0, period_count))
            kept = previous.values[..., first + shift : stop + shift]
            values[: len(kept), :, first:stop] = kept
            row_count = self.graph.snapshot_row_count
            new_blocks = [
                (row, min(row + BLOCK_ROW_COUNT, row_count))
                for row in range(self.new_row_start, row_count, BLOCK_ROW_COUNT)
            ]
            self._add_blocks(new_blocks, start + first, seconds, values[..., first:stop])
        for low, high in ((0, first), (stop, period_count)):
            blocks = timeline.iter_blocks((start + low) * seconds) if low < high else ()
            self._add_blocks(blocks, start + low, seconds, values[..., low:high])

        start_times = np.arange(start, end) * float(seconds)
        is_known = start_times + SLOT_SECONDS > timeline.start_time
        for gap_start, gap_stop in timeline.gaps if seconds == SLOT_SECONDS else ():
            overlaps = np.fmin(start_times + seconds, gap_stop) - np.fmax(start_times, gap_start)
            is_known &= overlaps < _MIN_GAP_SHARE * seconds
        return PeriodCounts(end, values, is_known)

    def _add_blocks(
        self, row_ranges: Iterable[tuple[int, int]], start: int, seconds: int, values: Int32Array
    ) -> None:
        """Add the rows of `row_ranges` to `values`, whose first period is `start`."""
        if not (blocks := list(row_ranges)) or not values.size:
            return
        unit_seconds = self.timeline.unit_seconds

        def add_rows(blocks: list[tuple[int, int]], counts: Int32Array) -> Int32Array:
            for block in blocks:
                rows = self.graph.slice_transfers(
                    *block, ("timestamp", "src_bank", "dst_bank", "channel")
                )
                assert rows.timestamp is not None
                assert rows.src_bank is not None and rows.dst_bank is not None
                _count_rows(
                    rows.timestamp,
                    rows.src_bank,
                    rows.dst_bank,
                    np.empty(0, np.uint8) if rows.channel is None else rows.channel,
                    self.code_indices,
                    start * seconds / unit_seconds,
                    seconds / unit_seconds,
                    seconds == DAY_SECONDS,
                    counts,
                )
            return counts

        row_count = sum(stop - first for first, stop in blocks)
        if (chunk_count := min(row_count // BLOCK_ROW_COUNT, _MAX_CHUNK_CELLS // values.size)) < 2:
            add_rows(blocks, values)
            return
        chunks = run_in_parallel(
            lambda first, last: add_rows(blocks[first:last], np.zeros(values.shape, np.int32)),
            len(blocks),
            chunk_size=len(blocks) // min(chunk_count, 32) + 1,
        )
        values[:] += sum(chunks)


@compile_kernel
def _count_rows(
    timestamps: NDArray[np.float64],
    src_banks: NDArray[np.uint16],
    dst_banks: NDArray[np.uint16],
    channels: NDArray[np.uint8],
    code_indices: Int32Array,
    start_time: float,
    period_length: float,
    includes_dates: bool,
    counts: Int32Array,
) -> None:
    """Add each row that names exactly one other member to `counts`, as `PeriodCounts.values`."""
    stop_time = start_time + period_length * counts.shape[2]
    for row in range(len(timestamps)):
        time = timestamps[row]
        if start_time <= time < stop_time and (includes_dates or int(time) % DAY_SECONDS != 0):
            payer, payee = code_indices[src_banks[row]], code_indices[dst_banks[row]]
            if (payer ^ payee) < 0:
                period = int((time - start_time) / period_length)
                direction = DEBIT if payer < 0 else CREDIT
                counts[max(payer, payee), direction, period] += 1
                if counts.shape[1] > 2 and len(channels) > 0 and channels[row] == _INSTANT:
                    counts[max(payer, payee), 2 + direction, period] += 1
