"""Where a snapshot's recent rows are, and up to which time they have all arrived."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.appends import Append, KnownRows, find_append
from fedspectra.graph.transfers import TimeKind, TransferPart
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.protocol.evidence import (
    DAY_SECONDS,
    HOUR_SECONDS,
    SLOT_SECONDS,
    SLOTS_PER_DAY,
    FeedStatus,
)
from fedspectra.signature.stream.slots import LATE_SECONDS

BLOCK_ROW_COUNT = 1 << 20
SAMPLE_SIZE = 128
RECENT_PART_COUNT = 24
MAX_STREAM_PART_SECONDS = 4 * HOUR_SECONDS
"""A part that spans more is a bulk export, whose rows are not late."""
MAX_LATE_SHARE = 0.08
MAX_WAIT_SLOTS = 48
MIN_ELAPSED_SHARE = 0.4
MAX_ROUNDED_SHARE = 0.9
"""If more timestamps are multiples of a slot, their resolution is too coarse for slots."""
MAX_VALUE_DATE_SHARE = 0.1
MAX_TOTAL_VALUE_DATE_SHARE = 0.5
"""A part's last dates lie in the future if each, and their sum, has less than these shares of the
rows of the date before them."""
MIN_GAP_SECONDS, MIN_GAP_ROW_COUNT = 0.8 * SLOT_SECONDS, 16
"""A shorter gap between two parts, or one in which fewer rows are expected, is no absent part."""
_GROWTH_SUFFIX = " growth"
MAX_TIME = 3 * 10**9
"""A timestamp after 2065 is a placeholder."""


@dataclass(frozen=True, kw_only=True)
class Timeline:
    """The times of one snapshot's parts, in seconds."""

    parts: tuple[TransferPart, ...]
    block_maxima: dict[str, list[float]]
    """By part digest: the latest time in each `BLOCK_ROW_COUNT` rows."""
    known_rows: KnownRows
    exports: tuple[TransferPart, ...]
    """The latest parts. For one that has grown, the new rows of each export are a further entry."""
    quantiles: dict[str, NDArray[np.float64]]
    """By digest of the oldest parts and of `exports`: `_sample_times`."""
    series: object
    """The same for as long as no row has been corrected."""
    time_kind: TimeKind
    has_slots: bool
    start_time: float
    end_slot: int
    """The slots before this one are complete, but for the two shares of `Counts`."""
    late_share: float | None
    elapsed_share: float
    wait_seconds: int
    """For how long missing rows are no evidence: the declared `allowed_lateness`, or 0."""
    open_slot: int | None
    """The first slot whose rows can be late within `wait_seconds`, unless that is 0."""
    gaps: tuple[tuple[float, float], ...]
    """The start and the end of each recent period whose parts have not arrived, but still may."""

    @property
    def unit_seconds(self) -> int:
        return _get_unit_seconds(self.time_kind)

    def get_end(self, period_seconds: int) -> int:
        """Return the number of periods from the Unix epoch to the last one that is reported."""
        is_partial = self.elapsed_share < 1 and period_seconds > SLOT_SECONDS
        end = (self.end_slot - is_partial) * SLOT_SECONDS
        if period_seconds == DAY_SECONDS:
            end = min([end, *(int(start) for start, _ in self.gaps)])
        return end // period_seconds

    def iter_blocks(self, min_time: float) -> Iterator[tuple[int, int]]:
        """Yield the start and stop row of each block that has a time of `min_time` or later."""
        for part in self.parts:
            for index, maximum in enumerate(self.block_maxima[part.digest]):
                if maximum >= min_time:
                    start = part.start + index * BLOCK_ROW_COUNT
                    yield start, min(start + BLOCK_ROW_COUNT, part.stop)


def build_timeline(
    graph: Graph,
    previous: Timeline | None = None,
    feed: FeedStatus | None = None,
    allowed_lateness: int | None = None,
) -> Timeline | None:
    """Return the timeline of `graph`, or None if it lacks bank codes or timestamps.

    The parts that `previous` has summarized are not read again. `feed` is the status of the same
    snapshot. Rows far after its `latest_time`, as ahead of a backlog, complete no period.
    `allowed_lateness` is that of the `FeedSchedule`.
    """
    if not graph.has_column("src_bank") or graph.time_kind is None:
        return None
    if previous and previous.time_kind != graph.time_kind:
        previous = None
    maxima = _find_block_maxima(graph, previous.block_maxima if previous else {})
    if not (parts := [part for part in graph.transfer_parts if maxima[part.digest]]):
        return None
    oldest = min(parts, key=lambda part: maxima[part.digest])
    known = dict(previous.quantiles) if previous else {}
    append, known_rows = find_append(previous.known_rows if previous else KnownRows(), graph)
    exports, series = parts[-RECENT_PART_COUNT:], object()
    if previous and append:
        exports, series = _add_exports(previous.exports, graph, append, known), previous.series
    quantiles = {
        part.digest: known[part.digest]
        if part.digest in known
        else _sample_times(graph, _read_times(graph, part))
        for part in (parts[0], oldest, *exports)
    }
    if not (samples := [sample for sample in quantiles.values() if len(sample)]):
        return None
    is_rounded = np.mean(np.concatenate(samples) % SLOT_SECONDS == 0) > MAX_ROUNDED_SHARE
    if feed and feed.latest_time is not None and not feed.is_suspended:
        limit = feed.latest_time + LATE_SECONDS
        samples = [sample[sample <= limit] for sample in samples if sample[0] <= limit] or samples
    is_stream = graph.new_row_start > 0 or any(i.digest.endswith(_GROWTH_SUFFIX) for i in exports)
    end_slot, late_share, elapsed_share = _find_reported_slots(samples, is_stream)
    is_dated_stream = graph.time_kind == "date" and late_share is not None
    if is_dated_stream and _has_open_previous_date(exports, quantiles, graph.snapshot_row_count):
        latest_slot = int(max(sample[-1] for sample in samples)) // SLOT_SECONDS
        end_slot = min(end_slot, latest_slot - SLOTS_PER_DAY)
    open_slot = None
    # A longer wait would let a drop enter the baseline.
    if wait_seconds := min(allowed_lateness or 0, MAX_WAIT_SLOTS * SLOT_SECONDS):
        open_time = max(sample[-1] for sample in samples) - wait_seconds
        open_slot = int(open_time / SLOT_SECONDS + 1 - MIN_ELAPSED_SHARE)
    has_slots = graph.time_kind == "instant" and not is_rounded
    return Timeline(
        parts=graph.transfer_parts,
        block_maxima=maxima,
        known_rows=known_rows,
        exports=tuple(exports),
        quantiles=quantiles,
        series=series,
        time_kind=graph.time_kind,
        has_slots=has_slots,
        start_time=min(sample[0] for sample in samples),
        end_slot=end_slot,
        late_share=late_share,
        elapsed_share=elapsed_share,
        wait_seconds=wait_seconds,
        open_slot=open_slot,
        gaps=_find_gaps(exports, quantiles) if has_slots and late_share is not None else (),
    )


def _add_exports(
    earlier: Sequence[TransferPart],
    graph: Graph,
    append: Append,
    quantiles: dict[str, NDArray[np.float64]],
) -> list[TransferPart]:
    """Return `Timeline.exports` after `append`. That of a grown part is added to `quantiles`."""
    names = {part.name for part in graph.transfer_parts}
    added = [part for part in graph.transfer_parts if part.stop > max(part.start, append.start)]
    if append.has_grown and added:
        times = graph.get_column("timestamp")[append.start : graph.snapshot_row_count]
        times = times if append.is_known is None else times[~append.is_known]
        added = [TransferPart(added[-1].name, added[-1].digest + _GROWTH_SUFFIX, 0, len(times))]
        quantiles[added[0].digest] = _sample_times(graph, times)
    return [part for part in (*earlier, *added) if part.name in names][-RECENT_PART_COUNT:]


def _get_unit_seconds(time_kind: TimeKind | None) -> int:
    """Return the seconds per unit of `timestamp`. A step counts as a day."""
    return DAY_SECONDS if time_kind == "step" else 1


def _iter_timestamps(graph: Graph, part: TransferPart) -> Iterator[NDArray[np.float64]]:
    """Yield the `timestamp` column of each block of `part`."""
    for start in range(part.start, part.stop, BLOCK_ROW_COUNT):
        stop = min(start + BLOCK_ROW_COUNT, part.stop)
        timestamps = graph.slice_transfers(start, stop, ("timestamp",)).timestamp
        assert timestamps is not None
        yield timestamps


def _find_block_maxima(graph: Graph, known: dict[str, list[float]]) -> dict[str, list[float]]:
    """Return `Timeline.block_maxima`, reading only the parts that are not `known`."""
    maxima = {part.digest: known.get(part.digest, []) for part in graph.transfer_parts}
    parts = [part for part in graph.transfer_parts if part.digest not in known]
    unit_seconds = _get_unit_seconds(graph.time_kind)

    def read_parts(first: int, last: int) -> None:
        for part in parts[first:last]:
            blocks = _iter_timestamps(graph, part)
            maxima[part.digest] = [float(np.fmax.reduce(each)) * unit_seconds for each in blocks]

    run_in_parallel(read_parts, len(parts), chunk_size=len(parts) // 64 + 1)
    return maxima


def _read_times(graph: Graph, part: TransferPart) -> NDArray[np.float64]:
    """Return at most about `BLOCK_ROW_COUNT` evenly spaced timestamps of `part`."""
    stride = (part.stop - part.start) // BLOCK_ROW_COUNT + 1
    return np.concatenate([block[::stride].copy() for block in _iter_timestamps(graph, part)])


def _sample_times(graph: Graph, timestamps: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return evenly spaced quantiles of `timestamps` in seconds, without outliers. May be empty."""
    times = timestamps * _get_unit_seconds(graph.time_kind)
    times = np.sort(times[(times >= 0) & (times < MAX_TIME)])
    if has_time_of_day := graph.time_kind == "instant":
        times = times[times % DAY_SECONDS != 0]  # A value date can lie in the future.
    if len(times):
        # A few rows that are dated far beyond the others must not make empty periods complete.
        tail_count = min(len(times) // 4, max(len(times) // 100, 20))
        slack = SLOT_SECONDS if has_time_of_day else DAY_SECONDS
        lower, inner_lower = times[[tail_count, 2 * tail_count]]
        upper, inner_upper = times[[-1 - tail_count, -1 - 2 * tail_count]]
        times = times[
            (times >= lower - 8 * (inner_lower - lower) - DAY_SECONDS)
            & (times <= upper + 8 * (upper - inner_upper) + slack)
        ]
        if graph.time_kind == "date":
            times = _remove_value_dates(times)
        times = times[np.linspace(0, len(times) - 1, min(len(times), SAMPLE_SIZE)).astype(int)]
    return times


def _remove_value_dates(times: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the sorted dates `times` without the last ones that have too few rows to be today."""
    _, counts = np.unique(times, return_counts=True)
    later_maxima = np.append(np.maximum.accumulate(counts[:0:-1])[::-1], 0)
    later_totals = len(times) - np.cumsum(counts)
    is_today = later_maxima < MAX_VALUE_DATE_SHARE * counts
    is_today &= later_totals < MAX_TOTAL_VALUE_DATE_SHARE * counts
    return times[: len(times) - later_totals[is_today.argmax()]]


def _has_open_previous_date(
    parts: Sequence[TransferPart], quantiles: dict[str, NDArray[np.float64]], window_row_count: int
) -> bool:
    """Return whether the latest date of a stream's last `parts` has under `LATE_SECONDS` of rows,
    so that rows of the date before it are not yet too late."""
    recent = [part for part in parts if len(quantiles[part.digest])]
    dates = np.concatenate([*quantiles.values()])
    shares = [np.mean(quantiles[part.digest] == dates.max()) for part in recent]
    row_count = np.dot(shares, [part.stop - part.start for part in recent])
    is_few = row_count * np.ptp(dates) < LATE_SECONDS * window_row_count
    return bool(is_few and min(shares, default=1) < 1 and np.ptp(dates))


def _find_gaps(
    parts: Sequence[TransferPart], quantiles: dict[str, NDArray[np.float64]]
) -> tuple[tuple[float, float], ...]:
    """Return `Timeline.gaps`: the periods of the last `MAX_WAIT_SLOTS` that no recent part covers.

    A part covers the time over which its central rows would spread evenly, so that a few late rows
    do not fill a gap.
    """
    extents = []
    for part in parts:
        if len(sample := quantiles[part.digest]):
            quartile = sample[len(sample) // 4]
            start = max(sample[0], quartile - (sample[-1] - quartile) / 3)
            rate = (part.stop - part.start) / max(sample[-1] - start, SLOT_SECONDS)
            extents.append((float(start), float(sample[-1]), rate))
    gaps: list[tuple[float, float]] = []
    covered_end, earlier_rate = -np.inf, 0.0
    for start, end, rate in sorted(extents):
        # The rows of a long export are too uneven to show where it starts.
        length = (start - covered_end) if earlier_rate and end - start <= LATE_SECONDS else 0
        if length >= MIN_GAP_SECONDS and length * min(rate, earlier_rate) >= MIN_GAP_ROW_COUNT:
            gaps.append((covered_end, start))
        covered_end, earlier_rate = max(covered_end, end), rate
    return tuple(gap for gap in gaps if gap[1] > covered_end - MAX_WAIT_SLOTS * SLOT_SECONDS)


def _find_reported_slots(
    samples: Sequence[NDArray[np.float64]], is_stream: bool
) -> tuple[int, float | None, float]:
    """Return the `end_slot`, `late_share` and `elapsed_share` of the latest parts' quantiles.

    A row is late by the time from its timestamp to the latest timestamp of the earlier parts.
    """
    watermarks = np.maximum.accumulate([sample[-1] for sample in samples])
    last_slot, elapsed_share = divmod(float(watermarks[-1]) / SLOT_SECONDS, 1)
    delays_by_part = [
        watermark - sample[1:]
        for watermark, sample in zip(watermarks, samples[1:], strict=False)
        if len(sample) > 1 and sample[-1] - sample[len(sample) // 2] < MAX_STREAM_PART_SECONDS / 2
    ]
    if not is_stream or not delays_by_part:
        return int(last_slot), None, 1.0
    delays = np.concatenate(delays_by_part)
    latest_end = int(last_slot) + (elapsed_share >= MIN_ELAPSED_SHARE)
    for end_slot in range(latest_end, max(latest_end - MAX_WAIT_SLOTS, -1), -1):
        age = watermarks[-1] - end_slot * SLOT_SECONDS
        late_share = float((delays > max(age, 0)).mean())
        if late_share <= MAX_LATE_SHARE:
            break
    return end_slot, round(late_share, 3), round(elapsed_share, 2) if age < 0 else 1.0
