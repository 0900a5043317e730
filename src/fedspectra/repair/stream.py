"""The repair of appended part files. The rows outside the incidents show what is normal."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace

import msgspec
import numpy as np

from fedspectra.graph.version import Graph
from fedspectra.kernels.gather import concatenate_words
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors
from fedspectra.repair.changes import Change, Reason, Repair, apply_changes
from fedspectra.repair.copies import find_copy_onset
from fedspectra.repair.history import find_removed_accounts
from fedspectra.repair.pairs import PairClasses, PairClassifier
from fedspectra.repair.row_filter import MIN_BASELINE_ROW_COUNT, RowFilter
from fedspectra.repair.rows import Rows, locate_period, sample_rows
from fedspectra.repair.window import count_affected_rows

_MARGIN_SECONDS = 1800
"""An incident's times are estimates, and a replayed row is older than its delivery."""
_ONSET_MARGIN = 0.25
"""As a share of an incident's rows. A weak fault begins well before its evidence does."""
_MAX_GAP = 86_400
_MAX_INDEXED_SHARE = 0.1
"""For more of the rows, a sequential pass over all rows is faster than the index."""


def repair_stream(
    snapshot: Graph, incidents: Sequence[Incident], parameters: Tensors, model: ModelSpec
) -> Repair:
    """Return `snapshot` without the copies and phantoms of `incidents`, which are in time order.

    Nothing stands in for dropped rows: every substitute that was tried lowered the AUPRC
    (journal/repair-streams.md).
    """
    ranges = locate_incidents(snapshot, incidents)
    if not any(ranges):
        return Repair(snapshot)
    classifier = PairClassifier.from_snapshot(snapshot)
    sampled = sample_rows(range(snapshot.row_count))
    classes = classifier.classify_rows(snapshot, sampled)
    # The rows can show an earlier onset than the incidents, of which only the latest are known.
    index, first = next((index, rows) for index, rows in enumerate(ranges) if rows)
    first_classes = classifier.classify_rows(snapshot, sample_rows(first))
    earlier_classes = classes[sampled < first.start]
    if (onset := find_copy_onset(earlier_classes, first_classes)) < len(earlier_classes):
        ranges[index] = range(sampled[onset], first.stop)
    is_correct = ~np.any([(sampled >= rows.start) & (sampled < rows.stop) for rows in ranges], 0)
    has_baseline = is_correct.sum() >= MIN_BASELINE_ROW_COUNT
    baseline = (sampled[is_correct], classes[is_correct]) if has_baseline else None

    selections: dict[Reason, list[Rows]] = defaultdict(list)
    open_filter = None
    for incident, rows in zip(incidents, ranges, strict=True):
        if not rows:
            continue
        classes, sampled = _classify_range(snapshot, classifier, rows), sample_rows(rows)
        sample = sampled, classes[sampled - rows.start]
        row_filter = RowFilter.fit(snapshot, sample, baseline, incident, parameters, model)
        open_filter = row_filter if incident.is_open else None
        for reason, selected in row_filter.select_rows(snapshot, rows.start, classes).items():
            selections[reason].append(selected)
    changes = _merge_selections(selections)
    graph = apply_changes(snapshot, changes, None)
    affected_count = sum(map(count_affected_rows, incidents, map(len, ranges)))
    repaired_share = min((snapshot.row_count - graph.transfer_count) / max(affected_count, 1), 1)
    return Repair(graph, changes, open_filter, round(1.0 - repaired_share, 1))


def extend_repair(repair: Repair, snapshot: Graph) -> Repair:
    """Return `repair` for a later `snapshot`, judging only the appended rows.

    The result has no changes unless appends and expiries alone lead to `snapshot`.
    """
    earlier = repair.graph
    if (expired_count := _count_expired_rows(earlier, snapshot)) is None:
        return Repair(snapshot)
    selections: dict[Reason, list[Rows]] = defaultdict(list)
    for change in repair.changes:
        if change.action != "added":
            first = change.rows.searchsorted(np.uint32(expired_count))
            selections[change.reason].append(change.rows[first:] - np.uint32(expired_count))
    rows = range(earlier.snapshot_row_count - expired_count, snapshot.row_count)
    if (row_filter := repair.row_filter) and rows:
        classes = _classify_range(snapshot, PairClassifier.from_snapshot(snapshot), rows)
        for reason, selected in row_filter.select_rows(snapshot, rows.start, classes).items():
            selections[reason].append(selected)
    changes, additions = _merge_selections(selections), list(_keep_additions(repair, snapshot))
    graph = apply_changes(snapshot, [*changes, *(carried for _, carried in additions)], earlier)
    graph.build_overlay_index(earlier)
    return replace(repair, graph=graph, changes=(*changes, *(each for each, _ in additions)))


def is_append(earlier: Graph, snapshot: Graph) -> bool:
    """Return whether `snapshot` starts with the last part files of `earlier`."""
    return _count_expired_rows(earlier, snapshot) is not None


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
        if incident.first_snapshot <= 1:
            start = 0  # The fault was there from the first delivery on.
        elif incident.started_at is None:
            # Without a time, each snapshot since the onset counts as one part file.
            part_count = snapshot.snapshot - incident.first_snapshot + 1
            start = parts[-part_count].start if 0 < part_count < len(parts) else 0
        start = max(start, ranges[-1].stop)
        ranges.append(range(start, max(stop, start)))
    return ranges[1:]


def _classify_range(snapshot: Graph, classifier: PairClassifier, rows: range) -> PairClasses:
    if len(rows) > _MAX_INDEXED_SHARE * snapshot.row_count:
        return classifier.classify_snapshot(snapshot)[rows.start : rows.stop]
    return classifier.classify_rows(snapshot, np.arange(rows.start, rows.stop, dtype=np.uint32))


def _merge_selections(selections: dict[Reason, list[Rows]]) -> tuple[Change, ...]:
    changes = (Change(reason, concatenate_words(chunks)) for reason, chunks in selections.items())
    return tuple(change for change in changes if len(change.rows))


def _count_expired_rows(earlier: Graph, snapshot: Graph) -> int | None:
    """Return the rows of `earlier` before those that `snapshot` starts with, or None if none.

    Parts are compared by content, so the result survives a compaction and a rebuild of the store.
    """
    parts = [part for part in earlier.transfer_parts if part.start < part.stop]
    earlier_digests = [part.digest for part in parts]
    digests = [part.digest for part in snapshot.transfer_parts if part.start < part.stop]
    for index, part in enumerate(parts):
        if (
            digests[:1] == [part.digest]
            and earlier_digests[index:] == digests[: len(parts) - index]
        ):
            return part.start
    return None


def _keep_additions(repair: Repair, snapshot: Graph) -> Iterator[tuple[Change, Change]]:
    """Yield each addition without the rows of closed accounts, and again as rows of its graph."""
    earlier, start = repair.graph, repair.graph.snapshot_row_count
    for change in repair.changes:
        if change.action == "added":
            transfers = earlier.read_transfers(start + np.arange(len(change.rows)), ())
            is_removed = find_removed_accounts(earlier, snapshot)
            is_kept = ~(is_removed[transfers.src] | is_removed[transfers.dst])
            carried = Change(change.reason, transfers.row[is_kept])
            yield replace(change, rows=change.rows[is_kept]), carried
            start += len(change.rows)
