"""Locates the rows that a stream delivered during its incidents."""

import math
from collections.abc import Sequence

import msgspec
import numpy as np

from fedspectra.arrays import BoolArray
from fedspectra.graph.version import Graph
from fedspectra.protocol.incident import Incident
from fedspectra.repair.blocks import Period
from fedspectra.repair.copies import is_recent_repeat
from fedspectra.repair.pairs import ONE_OFF, PairClasses
from fedspectra.repair.phantoms import Sample
from fedspectra.repair.rows import (
    MIN_Z_SCORE,
    Rows,
    has_displaced_rows,
    is_in_period,
    locate_period,
    measure_time_range,
    sample_rows,
    select_rows,
)

_MARGIN_SECONDS = 1800
"""An incident's times are estimates, and a replayed row is older than its delivery."""
_ONSET_MARGIN = 0.25
"""As a share of an incident's rows. A weak fault begins well before its evidence does."""
_DAY = _MAX_GAP = 86_400
_MAX_INDEPENDENT_ROW_COUNT = 4000
"""A share among more rows than this varies mostly with the day, and not by chance."""


def merge_incidents(incidents: Sequence[Incident]) -> list[Incident]:
    """Join `incidents` that follow within a day: the evidence of one fault can fade at night."""
    merged: list[Incident] = []
    for incident in incidents:
        ended_at = merged[-1].ended_at if merged else None
        if ended_at and incident.started_at and incident.started_at - ended_at < _MAX_GAP:
            first = merged.pop()
            onset = {name: getattr(first, name) for name in ("started_at", "first_snapshot")}
            incident = msgspec.structs.replace(incident, **onset)
        merged.append(incident)
    return merged


def locate_incidents(snapshot: Graph, incidents: Sequence[Incident]) -> list[range]:
    """Return the disjoint ranges of the rows that were delivered during each of `incidents`."""
    ranges, row_count, parts = [range(0)], snapshot.snapshot_row_count, snapshot.transfer_parts
    for incident in incidents:
        start, stop = 0, row_count
        if snapshot.time_kind and (incident.started_at, incident.ended_at) != (None, None):
            margin = 1 if snapshot.time_kind == "step" else _MARGIN_SECONDS
            start_time = -math.inf if incident.started_at is None else incident.started_at - margin
            end_time = math.inf if incident.ended_at is None else incident.ended_at + margin
            period = locate_period(snapshot, start_time, end_time)
            start, stop = period.start - int(_ONSET_MARGIN * len(period)), period.stop
        if incident.started_at is None and incident.first_snapshot <= 1:
            start = 0  # The fault was there from the first delivery on.
        elif incident.started_at is None:
            # Without a time, each snapshot since the onset counts as one part file.
            part_count = snapshot.snapshot - incident.first_snapshot + 1
            start = parts[-part_count].start if 0 < part_count < len(parts) else 0
        start = max(start, ranges[-1].stop)
        ranges.append(range(start, max(stop, start)))
    return ranges[1:]


def find_displaced_period(snapshot: Graph, incident: Incident, rows: range) -> Period | None:
    """Return the timestamps of `incident`, with margins, if its range `rows` lacks some of them."""
    is_dated = incident.started_at is not None or incident.first_snapshot <= 1
    if not (snapshot.time_kind and is_dated):
        return None
    sample = snapshot.read_transfers(sample_rows(range(snapshot.row_count)), ("timestamp",))
    first, last = measure_time_range(sample) or (0, 0)
    start = -math.inf if incident.started_at is None else incident.started_at
    end = math.inf if incident.ended_at is None else incident.ended_at
    if snapshot.time_kind == "date" and math.isfinite(start):
        start -= start % _DAY
    if not has_displaced_rows(snapshot, (start, end), rows):
        return None
    margin = 1 if snapshot.time_kind == "step" else _MARGIN_SECONDS
    duration = max(min(end, last) - max(start, first), 0) + 2 * margin
    return start - margin - _ONSET_MARGIN * duration, end + margin


def find_displaced_rows(
    snapshot: Graph, incidents: Sequence[Incident], ranges: Sequence[range]
) -> list[Rows]:
    """Return the rows outside all `ranges` that have a timestamp of each of `incidents`.

    A compaction or an update moves rows away from those of their delivery. No row is listed twice.
    """
    periods: list[Period] = []

    def create_mask(chunk: slice) -> BoolArray:
        is_selected = is_in_period(snapshot, chunk, periods[-1])
        for earlier in periods[:-1]:
            is_selected &= ~is_in_period(snapshot, chunk, earlier)
        for rows in ranges:
            is_selected[max(rows.start - chunk.start, 0) : max(rows.stop - chunk.start, 0)] = False
        return is_selected

    displaced = []
    for incident, rows in zip(incidents, ranges, strict=True):
        if period := find_displaced_period(snapshot, incident, rows):
            periods.append(period)
        displaced.append(
            select_rows(snapshot.row_count, create_mask) if period else np.empty(0, np.uint32)
        )
    return displaced


def correct_onset(
    snapshot: Graph, incident: Incident, rows: range, sample: Sample, faulty: PairClasses
) -> tuple[Incident, range]:
    """Return `incident` and its `rows`, from an earlier onset if the rows before show the fault.

    A bank learns only its latest incidents, and nothing from before its first snapshot.

    Args:
        sample: Of all rows of `snapshot`.
        faulty: The classes of a sample of `rows`.
    """
    sampled, classes = sample
    earlier_count, count = sampled.searchsorted([rows.start, rows.stop])
    onset = _find_onset(classes[:count], earlier_count, faulty)
    if onset is None and incident.first_snapshot <= 1 and incident.kind != "drop":
        return msgspec.structs.replace(incident, started_at=None), range(rows.stop)
    if onset is None or onset == count:
        return incident, rows
    times = measure_time_range(snapshot.read_transfers(sampled[onset:count]))
    if times and incident.started_at is not None and times[0] < incident.started_at:
        incident = msgspec.structs.replace(incident, started_at=int(times[0]))
    return incident, range(min(sampled[onset], rows.start), rows.stop)


def _find_onset(classes: PairClasses, earlier_count: int, faulty: PairClasses) -> int | None:
    """Return the index from which the sample `classes` resembles an incident's sample `faulty`.

    `classes` ends with the incident, and has `earlier_count` rows before it. The result is None
    unless `faulty` has clearly more copies or one-off pairs than the oldest of those.
    """
    oldest = classes[: earlier_count // 4]
    row_count = min(len(faulty), len(oldest) + 1, _MAX_INDEPENDENT_ROW_COUNT)
    for is_suspect in (is_recent_repeat, lambda each: each == ONE_OFF):
        share = is_suspect(faulty).mean()
        usual_share = (is_suspect(oldest).sum() + share) / (len(oldest) + 1)
        if share - usual_share > MIN_Z_SCORE * math.sqrt(share * (1 - usual_share) / row_count):
            excess = np.cumsum(is_suspect(classes) - (usual_share + share) / 2)
            return int(np.append(0, excess).argmin())
    return None
