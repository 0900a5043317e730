"""Measures how much of a closed incident's fault is left after the bank has corrected its rows."""

import math
from collections.abc import Iterable, Sequence
from itertools import chain

import numpy as np
from msgspec.structs import replace

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import (
    MAX_CORRECTION_COUNT,
    SLOT_SECONDS,
    SLOTS_PER_DAY,
    Correction,
)
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.calendar import Calendar
from fedspectra.signature.stream.keys import hash_columns
from fedspectra.signature.stream.lost_slices import SLICE_GROUPS, estimate_lost_fraction
from fedspectra.signature.stream.reader import ReadPlan, RowReader, probe_times
from fedspectra.signature.stream.rows import Rows
from fedspectra.signature.stream.state import MonitorState
from fedspectra.signature.stream.summaries import STATISTIC_INDICES, find_healthy_slots

_MEASURED_NAMES = {
    "duplicate": ("repeated_ids", "identical_rows", "near_copies"),
    "phantom": ("new_pairs", "dormant_pairs"),
    "drop": ("id_gaps", "thinning", "silent_channels", "time_gaps"),
    "swapped": ("reversed_roles", "reversed_pairs"),
    "amount_scale": ("scaled_amounts",),
}
"""By kind: the statistics that show a fault in stored rows, and not only as the rows arrive."""
_SHIFT_MARGIN = 6 * SLOT_SECONDS
"""The error of the onset and the end of a time shift."""
_MIN_USUAL_LEVEL = 0.9
"""A period with this share of the calendar's rows counts as complete."""
_MAX_CLOSED_LEVEL, _CLOSED_RADIUS = 0.05, 2
"""A slot is closed if one within this radius has under this share of the calendar's peak."""
_MIN_MISSING_ROW_COUNT = 15
"""A gap in which the calendar expects this many rows is not Poisson noise."""
_MIN_PHANTOM_RATE, _MIN_KNOWN_ROW_COUNT = 0.3, 300
"""Below these, the mix of a period's hours or sampling noise can hide its phantoms."""
_MAX_PHANTOM_SHARE = 0.15
"""An incident's rate can be twice the true one, so later pairs show no partial correction."""
_MAX_DEVIATION = 6.0
_RUN_SLOT_COUNT = 4
_HEALTHY_DEVIATION = 0.3
"""Healthy slots have a mean deviation below this."""
_MIN_FAULTY_DEVIATION = 1.5
"""Beside a stronger statistic, a lower mean deviation may be a side effect or noise."""
_MIN_WEAK_DEVIATION = 0.8
"""The lowest mean deviation that is measured again, if it is the largest of its incident."""
MAX_REMAINING_SHARE = 0.6
"""Unchanged rows can measure lower than at their arrival, so a larger share is no correction."""


def list_correctable_incidents(
    incidents: Sequence[Incident], window_start: float
) -> list[Incident]:
    """Return the closed `incidents` that lower trust, and whose fault can be measured again."""
    correctable = [
        each
        for each in incidents
        if each.started_at is not None
        and (each.ended_at or 0) >= window_start
        and not each.is_accepted
        and (_is_measurable(each) or is_silent_drop(each))
    ]
    return correctable[-MAX_CORRECTION_COUNT:]


def has_changed_earlier_rows(snapshot: Graph, incidents: Sequence[Incident]) -> bool:
    """Return whether `snapshot` was read whole, or appends to one of the closed `incidents`."""
    if not snapshot.new_row_start:
        return True
    periods = [(each.started_at, each.ended_at) for each in incidents if not each.is_open]
    if not periods:
        return False
    times = probe_times(snapshot, snapshot.new_row_start, snapshot.row_count)
    return any(((times > start) & (times < end)).any() for start, end in periods if start and end)


def measure_corrections(
    graph: Graph, incidents: Sequence[Incident], window_start: float
) -> tuple[Correction, ...]:
    """Score the window again, and return the `incidents` whose rows are less faulty than before."""
    plan = ReadPlan.create(graph, 0, graph.row_count)
    if (history := RowReader(plan, graph).read_history(graph, 0, graph.row_count)) is None:
        return ()
    has_rows = np.bincount(history.rows.slot_indices, minlength=history.rows.slots.count) > 0
    corrections = []
    for incident in list_correctable_incidents(incidents, window_start):
        start, end = incident.started_at, incident.ended_at
        assert start is not None and end is not None
        # While an incident is open, the tests of drops compare with the rows before its onset.
        others = [each for each in incidents if each is not incident]
        reopened = [*others, replace(incident, closed_version=None)]
        state, summaries = MonitorState.fit(plan, history, graph.account_count, reopened)
        deviations = state.baseline.standardize(summaries, state.stratum_means).values
        is_affected = (summaries["end"] > start) & (summaries["start"] < end)
        if plan.is_date_only:
            is_affected = (summaries["end"] >= start) & (summaries["start"] <= end)
        names = [
            *chain(*_MEASURED_NAMES.values()),
            *(SLICE_GROUPS if is_silent_drop(incident) else ()),
        ]
        is_closed = _find_closed_slots(history.rows, state.profile.calendar)
        is_counted = is_affected & (has_rows | ~is_closed)
        share = _estimate_remaining_share(
            incident, deviations[is_counted], names, plan.is_date_only
        )
        is_healthy = find_healthy_slots(summaries["start"], summaries["end"], incidents)
        if not plan.is_date_only and _needs_later_pairs(incident, history.rows, is_counted):
            names = [each for each in names if each not in _MEASURED_NAMES["phantom"]]
            other_share = _estimate_remaining_share(incident, deviations[is_counted], names, False)
            pair_share = _estimate_phantom_share(incident, history.rows, is_counted, is_healthy)
            share = min(share, max(other_share, pair_share))
        if is_silent_drop(incident):
            # A slice is expected only after its first row, and with the rate of healthy slots.
            if np.count_nonzero(is_healthy & (summaries["end"] <= start)) < SLOTS_PER_DAY:
                continue
            panel, rows = state.profile.panel, history.rows
            share = max(
                share, estimate_lost_fraction(incident, rows, panel, is_affected, is_healthy)
            )
        if _is_outage(incident):
            missing_share = _estimate_missing_share(
                history.rows, state.profile.calendar, start, end
            )
            share = max(share, missing_share / max(incident.rate, 0.01))
        if "clock_offset" in incident.evidence and _has_empty_time(
            history.rows, state.profile.calendar, start, end
        ):
            share = 1.0
        if share <= MAX_REMAINING_SHARE:
            corrections.append(Correction(start, end, round(share, 2)))
    return tuple(corrections)


def _is_outage(incident: Incident) -> bool:
    return incident.kind == "drop" and "missing_backlog" in incident.evidence


def _get_min_deviation(incident: Incident) -> float:
    """Return the mean deviation from which a statistic of `incident` is measured again."""
    max_deviation = max(incident.evidence.values(), default=0.0)
    return min(max(max_deviation, _MIN_WEAK_DEVIATION), _MIN_FAULTY_DEVIATION)


def _is_measurable(incident: Incident) -> bool:
    """Return whether stored rows can show the fault that names `incident`."""
    names = _MEASURED_NAMES.get(incident.kind, ())
    min_deviation = _get_min_deviation(incident)
    is_clear = any(incident.evidence.get(name, 0) >= min_deviation for name in names)
    return is_clear or incident.kind == "time_shift" or _is_outage(incident)


def is_silent_drop(incident: Incident) -> bool:
    """Return whether only silent accounts, shards or banks show the drop of `incident`."""
    is_clear = any(incident.evidence.get(name, 0) >= _MIN_FAULTY_DEVIATION for name in SLICE_GROUPS)
    return incident.kind == "drop" and is_clear and not _is_measurable(incident)


def _estimate_missing_share(
    rows: Rows, calendar: Calendar | None, start: float, end: float
) -> float:
    """Return the share of the usual routine rows from `start` to `end` that `rows` lack."""
    usual_count = calendar.predict_total_counts(start, np.array([end]), 0)[0] if calendar else 0
    count = np.count_nonzero(rows.is_routine & (rows.times > start) & (rows.times <= end))
    return float(max(1 - count / (_MIN_USUAL_LEVEL * usual_count), 0)) if usual_count else 1.0


def _estimate_remaining_share(
    incident: Incident, deviations: Float64Array, names: Iterable[str], is_date_only: bool
) -> float:
    """Return the mean of `deviations` [slot, statistic] over its value during `incident`.

    The one of `names` with the largest share counts, of whatever kind, since an incident can have
    several faults. A slot without a score counts as still faulty. If `is_date_only`, the slots
    are whole dates with healthy hours, so the `_RUN_SLOT_COUNT` worst consecutive ones count.
    """
    shares = []
    for name in names if len(deviations) else ():
        earlier = min(incident.evidence.get(name, 0.0), _MAX_DEVIATION)
        values = deviations[:, STATISTIC_INDICES[name]].clip(-_MAX_DEVIATION, _MAX_DEVIATION)
        if earlier >= _get_min_deviation(incident):
            size = min(_RUN_SLOT_COUNT, len(values)) if is_date_only else len(values)
            sums = np.convolve(np.nan_to_num(values, nan=earlier), np.ones(size), "valid")
            mean = sums.max() / size
            share = max(mean - _HEALTHY_DEVIATION, 0.0) / (earlier - _HEALTHY_DEVIATION)
            # The expected maximum of `len(sums)` means of standard normal deviations.
            max_noise = math.sqrt(2 * math.log(len(sums)) / size)
            is_noise = mean <= _HEALTHY_DEVIATION + max_noise and share <= MAX_REMAINING_SHARE
            shares.append(0.0 if is_noise else share)
        else:
            # The replaced rows can have a fault that `incident` did not have.
            shares.append(float(np.nan_to_num(values).mean() >= 2 * _MIN_FAULTY_DEVIATION))
    return float(max(shares, default=not len(deviations)))


def _needs_later_pairs(incident: Incident, rows: Rows, is_affected: BoolArray) -> bool:
    """Return whether `incident` had many phantoms, and a slot of `is_affected` lacks a lookback."""
    is_strong = incident.kind == "phantom" and incident.rate >= _MIN_PHANTOM_RATE
    return is_strong and not rows.has_lookback[is_affected[rows.slot_indices]].all()


def _estimate_phantom_share(
    incident: Incident, rows: Rows, is_affected: BoolArray, is_healthy: BoolArray
) -> float:
    """Return the share of the phantoms of `incident` that the slots of `is_affected` still have.

    A pair is known if a slot of `is_healthy` has it, also a later one. The healthy rows that are
    nearest to the period are held out, and give the usual share of known pairs.
    """
    keys = hash_columns(*rows.endpoint_keys.T)
    affected = np.flatnonzero(is_affected[rows.slot_indices])
    healthy = np.flatnonzero((is_healthy & ~is_affected)[rows.slot_indices])
    healthy = healthy[np.argsort(np.abs(healthy - affected.mean()), kind="stable")]
    held_out, reference = np.split(healthy, [min(len(affected), len(healthy) // 2)])
    is_known = np.isin(keys[np.append(held_out, affected)], keys[reference])
    is_usual_known, is_affected_known = np.split(is_known, [len(held_out)])
    if min(is_usual_known.sum(), is_affected_known.sum()) < _MIN_KNOWN_ROW_COUNT:
        return 1.0
    rate = max(is_usual_known.mean() / is_affected_known.mean() - 1, 0.0)
    empty_share = 1 - len(np.unique(rows.slot_indices[affected])) / is_affected.sum()
    share = float(rate / min(incident.rate, 1) + empty_share)
    return share if share <= _MAX_PHANTOM_SHARE else 1.0


def _find_closed_slots(rows: Rows, calendar: Calendar | None) -> BoolArray:
    """Return whether each slot of `rows` is in the closed hours of `calendar`."""
    if calendar is None:
        return np.zeros(rows.slots.count, np.bool_)
    usual_counts = calendar.select_neighbor_counts(rows.slots.edges, _CLOSED_RADIUS).min(axis=1)
    is_closed: BoolArray = usual_counts < _MAX_CLOSED_LEVEL * calendar.cycles.max()
    return is_closed


def _has_empty_time(rows: Rows, calendar: Calendar | None, start: float, end: float) -> bool:
    """Return whether `rows` leave a slot's time empty in or near the period `start` to `end`.

    Shifted rows are missing from their true time. A gap in closed hours counts only if `calendar`
    expects `_MIN_MISSING_ROW_COUNT` rows in it. A bank with gaps in open hours shows no correction.
    """
    times, edges = rows.times, rows.slots.edges
    start, end = start - _SHIFT_MARGIN, min(end + _SHIFT_MARGIN, times[-1])
    times = np.concatenate([[start], times[(times > start) & (times < end)], [end]])
    if calendar is not None:
        usual_counts = calendar.select_neighbor_counts(edges, _CLOSED_RADIUS).min(axis=1)
        missing_counts = np.diff(np.interp(times, edges, np.append(0, np.cumsum(usual_counts))))
        if (missing_counts[np.diff(times) >= SLOT_SECONDS] >= _MIN_MISSING_ROW_COUNT).any():
            return True
    is_closed = _find_closed_slots(rows, calendar)
    closed_seconds = np.interp(times, edges, np.append(0, np.cumsum(np.diff(edges) * is_closed)))
    return bool(start >= end or np.diff(times - closed_seconds).max() >= 0.9 * SLOT_SECONDS)
