"""The repair of appended part files. The rows outside the incidents show what is normal."""

from collections.abc import Sequence

import numpy as np

from fedspectra.graph.version import Graph
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors
from fedspectra.repair.changes import Repair, apply_changes, merge_changes
from fedspectra.repair.pairs import PairClassifier
from fedspectra.repair.periods import correct_onset, find_displaced_rows, locate_incidents
from fedspectra.repair.residual import count_affected_rows, estimate_residual_fault
from fedspectra.repair.row_filter import MIN_BASELINE_ROW_COUNT, RowFilter
from fedspectra.repair.rows import Rows, Selection, find_members, sample_rows
from fedspectra.repair.unmatched import keep_unmatched_rows

_MAX_CHANGED_SHARE = 0.01
"""A refit that would change fewer of the selected rows keeps them, and reads only a sample."""


def repair_stream(
    snapshot: Graph,
    incidents: Sequence[Incident],
    parameters: Tensors,
    model: ModelSpec,
    current: Repair | None = None,
    open_incident: Incident | None = None,
) -> Repair:
    """Return `snapshot` without the copies and phantoms of `incidents`, which are in time order.

    Nothing stands in for dropped rows: every substitute that was tried lowered the AUPRC
    (journal/repair-streams.md).

    Args:
        parameters: The global model, whose link head judges pairs of accounts.
        current: An earlier repair of `snapshot`. Rows are not judged again where a sample of them
            shows that it still holds.
        open_incident: The bank's open incident before `merge_incidents`, if it has had others.
            Their hidden rows do not count as its repair.
    """
    ranges = locate_incidents(snapshot, incidents)
    if not any(ranges) and not any(map(len, find_displaced_rows(snapshot, incidents, ranges))):
        return Repair(snapshot)
    if current is None or current.graph.snapshot_id != snapshot.snapshot_id:
        current = Repair(snapshot)
    classifier = PairClassifier.from_snapshot(snapshot)
    sampled = sample_rows(range(snapshot.row_count))
    classes = classifier.classify_rows(snapshot, sampled)
    incidents = list(incidents)
    if (index := next((index for index, rows in enumerate(ranges) if rows), None)) is not None:
        faulty_classes = classifier.classify_rows(snapshot, sample_rows(ranges[index]))
        incidents[index], ranges[index] = correct_onset(
            snapshot, incidents[index], ranges[index], (sampled, classes), faulty_classes
        )
    displaced = find_displaced_rows(snapshot, incidents, ranges)
    incident_rows = list(map(_unite_rows, ranges, displaced))
    is_correct = ~np.any([find_members(sampled, rows) for rows in incident_rows], 0)
    has_baseline = is_correct.sum() >= MIN_BASELINE_ROW_COUNT
    baseline = (sampled[is_correct], classes[is_correct]) if has_baseline else None

    selections, open_filter = [], None
    for incident, delivered, rows in zip(incidents, ranges, incident_rows, strict=True):
        if not len(rows):
            continue
        sample = sample_rows(rows), classifier.classify_rows(snapshot, sample_rows(rows))
        row_filter = RowFilter.fit(snapshot, sample, baseline, incident, parameters, model)
        open_filter = row_filter if incident.is_open else None
        if not isinstance(rows, range):
            row_classes = classifier.classify_range(snapshot, rows)
            selected = row_filter.select_rows(snapshot, rows, row_classes)
            if incident.kind != "phantom" and not row_filter.block_period:
                # Displaced rows can be a backfill, whose ids are out of order as phantoms' are.
                for reason in ("phantom", "unlikely_pair"):
                    selected[reason] = selected[reason][find_members(selected[reason], delivered)]
            selections.append(selected)
            continue
        stop = rows.stop
        if current.row_filter:  # Without one, as after a restart, it has not judged every append.
            selected = row_filter.select_rows(snapshot, *sample)
            stop = _find_outdated_stop(rows, sample[0], selected, current.select_rows(rows))
        if outdated := range(rows.start, stop):
            outdated_classes = classifier.classify_range(snapshot, outdated)
            selections.append(row_filter.select_rows(snapshot, outdated, outdated_classes))
        selections.append(current.select_rows(range(stop, rows.stop)))
    changes = merge_changes(selections)
    for change in changes:
        change.rows.sort(kind="stable")  # The displaced rows of two incidents can interleave.
    changes = keep_unmatched_rows(changes, current)
    graph = apply_changes(snapshot, changes, None)
    affected_counts = list(map(count_affected_rows, incidents, map(len, incident_rows)))
    hidden_count = graph.snapshot_row_count - graph.transfer_count
    unrepaired_share = _estimate_unrepaired_share(hidden_count, incidents, affected_counts)
    residual_fault = estimate_residual_fault(
        graph,
        incidents[int(np.argmax(affected_counts))],
        unrepaired_share * sum(affected_counts),
        (sampled, classes) if has_baseline else None,
    )
    if open_incident:
        open_share = _estimate_open_share(snapshot, graph, open_incident)
        unrepaired_share = max(unrepaired_share, open_share)
    return Repair(graph, changes, open_filter, unrepaired_share, residual_fault)


def _unite_rows(rows: range, displaced: Rows) -> Rows | range:
    """Return `rows` with the `displaced` ones, which are outside of it."""
    if not len(displaced):
        return rows
    before, after = np.split(displaced, [displaced.searchsorted(np.uint32(rows.start))])
    return np.concatenate([before, np.arange(rows.start, rows.stop, dtype=np.uint32), after])


def _estimate_open_share(snapshot: Graph, repaired: Graph, incident: Incident) -> float:
    """Return `_estimate_unrepaired_share` of the rows of `incident` alone."""
    (rows,) = locate_incidents(snapshot, [incident])
    hidden = repaired.overlay.removed_rows if repaired.overlay else np.empty(0, np.uint32)
    hidden_count = int(np.count_nonzero(find_members(hidden, rows)))
    affected_count = count_affected_rows(incident, len(rows))
    return _estimate_unrepaired_share(hidden_count, [incident], [affected_count])


def _estimate_unrepaired_share(
    hidden_count: int, incidents: Sequence[Incident], affected_counts: Sequence[float]
) -> float:
    """Return the share of the rows of `incidents` that remain faulty. Hiding undoes no drop."""
    adds_rows = [each.kind in ("duplicate", "phantom") for each in incidents]
    repaired_count = min(hidden_count, float(np.dot(affected_counts, adds_rows)))
    return round(1.0 - repaired_count / max(sum(affected_counts), 1), 1)


def _find_outdated_stop(rows: range, sampled: Rows, selected: Selection, current: Selection) -> int:
    """Return the first of `rows` from which `current` agrees with `selected` on the `sampled`."""
    is_changed = np.zeros(len(sampled), np.bool_)
    for reason, members in selected.items():
        earlier_members = current.get(reason, members[:0])
        is_changed |= find_members(sampled, members) != find_members(sampled, earlier_members)
    is_complete = len(sampled) == len(rows)
    tolerance = 0 if is_complete else _MAX_CHANGED_SHARE * sum(map(len, selected.values()))
    index = np.append(0, np.cumsum(is_changed - tolerance / len(sampled))).argmax()
    # Rare faulty rows continue beyond the last sampled one, so the range gets a margin.
    return min(rows.start + 2 * int(index) * len(rows) // len(sampled), rows.stop)
