"""Locates the rows that a stream delivered during its incidents."""

import math
from collections.abc import Sequence

import msgspec
import numpy as np

from fedspectra.graph.version import Graph
from fedspectra.protocol.incident import Incident
from fedspectra.repair.copies import is_recent_repeat
from fedspectra.repair.pairs import ONE_OFF, PairClasses
from fedspectra.repair.rows import MIN_Z_SCORE, locate_period

_MARGIN_SECONDS = 1800
"""An incident's times are estimates, and a replayed row is older than its delivery."""
_ONSET_MARGIN = 0.25
"""As a share of an incident's rows. A weak fault begins well before its evidence does."""
_MAX_GAP = 86_400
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


def find_onset(earlier: PairClasses, classes: PairClasses) -> int | None:
    """Return the index from which the sample `earlier` resembles the `classes` that follow it.

    It is None unless `classes` has clearly more copies or one-off pairs than the oldest rows.
    """
    for is_suspect in (is_recent_repeat, lambda each: each == ONE_OFF):
        is_earlier_suspect, share = is_suspect(earlier), is_suspect(classes).mean()
        oldest = is_earlier_suspect[: len(earlier) // 4]
        usual_share = (oldest.sum() + share) / (len(oldest) + 1)
        row_count = min(len(classes), len(oldest) + 1, _MAX_INDEPENDENT_ROW_COUNT)
        if share - usual_share > MIN_Z_SCORE * math.sqrt(share * (1 - usual_share) / row_count):
            excess = np.cumsum(is_earlier_suspect - (usual_share + share) / 2)
            return int(np.append(0, excess).argmin())
    return None
