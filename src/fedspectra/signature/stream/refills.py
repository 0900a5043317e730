"""Measures the correction of a drop that no stored row shows, by the rows that its period gains."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedspectra.detection.reconciliation.statistics import RECONCILIATION_SOURCES
from fedspectra.detection.statistics import STATISTICS
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import Correction
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.corrections import (
    MAX_REMAINING_SHARE,
    is_silent_drop,
    list_correctable_incidents,
)
from fedspectra.signature.stream.keys import hash_columns
from fedspectra.signature.stream.reader import probe_times
from fedspectra.signature.stream.sample import draw_sample
from fedspectra.signature.stream.slots import DAY_SECONDS, HOUR_SECONDS

_MIN_REFILL_SECONDS = 1.5 * HOUR_SECONDS
_MAX_BOUNDARY_ERROR = HOUR_SECONDS / 2
"""An appended refill begins and ends within this many seconds of the period that it fills."""
_MAX_COUNT_ERROR = 0.4
"""Its row count differs from the one that the drop's `rate` implies by at most this share."""
_BACKFILL_LOOKBACK = 4 * DAY_SECONDS
"""A backfill in this time before a drop shows a late source, also across a long weekend."""
_MIN_BACKFILL_SECONDS, _MIN_BACKFILL_SHARE = HOUR_SECONDS, 0.1
_MAX_OVERLAPPING_SHARE = 0.75
"""A part overlaps others if it has under this share of the rows between its quartiles of time."""


class DropPeriod(NamedTuple):
    """A closed drop's times, and its rows in a sample of `stride` when the incident closed."""

    started_at: int
    ended_at: int
    stride: int
    row_count: int


class EarlyRefill(NamedTuple):
    """The rows in a sample of `stride` that an open drop has gained from corrections."""

    started_at: int
    stride: int
    row_count: int


def update_early_refill(
    refill: EarlyRefill | None,
    drop: Incident,
    previous: Graph,
    snapshot: Graph,
    stride: int,
    end: float,
    backfilled_at: float | None,
) -> EarlyRefill | None:
    """Return `refill` with the rows from the onset of the open `drop` to `end` that replaced parts
    have gained or lost from `previous` to `snapshot`. Rows after `end` may still arrive in time.

    An append counts only if it fills that whole period, and neither `backfilled_at`, the time of
    the last backfill, nor the earlier parts show a source that is always late.
    """
    if (start := drop.started_at) is None or previous.snapshot_id == snapshot.snapshot_id:
        return refill
    if snapshot.new_row_start and (
        (backfilled_at is not None and backfilled_at >= start - _BACKFILL_LOOKBACK)
        or not _is_complete_refill(previous, snapshot, start, end, stride, drop.rate)
        or _has_overlapping_part(previous, start - _BACKFILL_LOOKBACK, stride)
    ):
        return refill
    if refill is None or refill.started_at != start:
        refill = EarlyRefill(start, stride, 0)
    added_count, live_count = (
        _count_distinct_rows(snapshot, first, last, refill.stride)
        - _count_distinct_rows(previous, first, last, refill.stride)
        for first, last in ((start, end), (end, np.inf))
    )
    # A delivery of mostly live rows has only the feed's usual late ones.
    if 0 <= added_count <= live_count:
        return refill
    return refill._replace(row_count=refill.row_count + added_count)


def has_appended_backfill(snapshot: Graph, end: float) -> bool:
    """Return whether `snapshot` appends `_MIN_BACKFILL_SECONDS` of rows before the time `end`."""
    if not snapshot.new_row_start:
        return False
    times = probe_times(snapshot, snapshot.new_row_start, snapshot.row_count)
    old_times = times[times < end]
    is_large = len(old_times) > _MIN_BACKFILL_SHARE * len(times)
    return bool(is_large and np.ptp(old_times) >= _MIN_BACKFILL_SECONDS)


def _is_complete_refill(
    previous: Graph, snapshot: Graph, start: int, end: float, stride: int, rate: float
) -> bool:
    """Return whether `snapshot` appends the rows that a drop of `rate` lost in `[start, end)`."""
    if snapshot.time_kind != "instant" or end - start < _MIN_REFILL_SECONDS or not 0 < rate < 1:
        return False
    times = probe_times(snapshot, snapshot.new_row_start, snapshot.row_count)
    times = times[times < end]
    if not len(times) or max(abs(times.min() - start), end - times.max()) > _MAX_BOUNDARY_ERROR:
        return False
    earlier_count = _count_distinct_rows(previous, start, end, stride)
    added_count = _count_distinct_rows(snapshot, start, end, stride) - earlier_count
    missing_count = earlier_count * rate / (1 - rate)
    return abs(added_count - missing_count) < _MAX_COUNT_ERROR * missing_count


def _has_overlapping_part(graph: Graph, start: float, stride: int) -> bool:
    """Return whether a part has `_MIN_BACKFILL_SECONDS` after `start` that others have too."""
    rows = draw_sample(graph, 0, graph.row_count, stride).transfers
    assert rows.timestamp is not None
    all_times = np.sort(rows.timestamp)
    for first, stop in rows.row.searchsorted([(p.start, p.stop) for p in graph.transfer_parts]):
        times = rows.timestamp[first:stop]
        times = np.sort(times[times >= start])
        if len(times) and times[-1] - times[0] >= _MIN_BACKFILL_SECONDS:
            quartiles = times[[len(times) // 4, 3 * len(times) // 4]]
            part_count, total_count = (
                np.ptp(each.searchsorted(quartiles)) for each in (times, all_times)
            )
            if part_count < _MAX_OVERLAPPING_SHARE * total_count:
                return True
    return False


def list_refillable_drops(incidents: Sequence[Incident], window_start: float) -> list[Incident]:
    """Return the closed drops since `window_start` that only reconciliation has shown, or only
    silent slices with too few earlier rows for their usual shares."""
    correctable = list_correctable_incidents(incidents, window_start)
    return [
        each
        for each in incidents
        if each.kind == "drop"
        and each.started_at is not None
        and (each.ended_at or 0) >= window_start
        and not each.is_accepted
        and (
            is_silent_drop(each) and each.started_at < window_start + DAY_SECONDS
            if each in correctable
            else _has_reconciled_drop(each)
        )
    ]


def update_drop_periods(
    periods: Sequence[DropPeriod],
    drops: Sequence[Incident],
    graph: Graph,
    stride: int,
    refill: EarlyRefill | None,
) -> tuple[DropPeriod, ...]:
    """Return a period for each of `drops`. One that `periods` lack is counted in `graph`,
    without the rows of its `refill`."""

    def count_period(start: int, end: int) -> DropPeriod:
        early = refill if refill and refill.started_at == start else EarlyRefill(start, stride, 0)
        row_count = _count_distinct_rows(graph, start, end, early.stride) - max(early.row_count, 0)
        return DropPeriod(start, end, early.stride, max(row_count, 0))

    known = {(each.started_at, each.ended_at): each for each in periods}
    return tuple(
        known.get((start, end)) or count_period(start, end)
        for start, end in ((each.started_at or 0, each.ended_at or 0) for each in drops)
    )


def measure_refills(
    graph: Graph, drops: Sequence[Incident], periods: Sequence[DropPeriod]
) -> list[Correction]:
    """Return the `drops` whose `periods` have gained most of the rows that their `rate` implies."""
    corrections = []
    for drop, (start, end, stride, earlier_count) in zip(drops, periods, strict=True):
        if not (earlier_count and 0 < drop.rate < 1):
            continue
        missing_count = earlier_count * drop.rate / (1 - drop.rate)
        added_count = _count_distinct_rows(graph, start, end, stride) - earlier_count
        if (share := max(1 - added_count / missing_count, 0.0)) <= MAX_REMAINING_SHARE:
            corrections.append(Correction(start, end, round(share, 2)))
    return corrections


def _has_reconciled_drop(incident: Incident) -> bool:
    """Return whether reconciliation shows `incident`, and none of its evidence shows wrong rows."""
    statistics = [STATISTICS[name] for name in incident.evidence if name in STATISTICS]
    return any(each.source in RECONCILIATION_SOURCES for each in statistics) and all(
        each.kind in ("drop", "stale") for each in statistics
    )


def _count_distinct_rows(graph: Graph, start: float, end: float, stride: int) -> int:
    """Return the sampled rows with a timestamp in `[start, end)`. Copies count once."""
    sample = draw_sample(graph, 0, graph.row_count, stride)
    if (times := sample.transfers.timestamp) is None:
        return 0
    rows = sample.transfers.select_rows(sample.has_sampled_pair & (times >= start) & (times < end))
    endpoint_keys = graph.node_keys[rows.src], graph.node_keys[rows.dst]
    return len(np.unique(hash_columns(*endpoint_keys, rows.amount, rows.timestamp)))
