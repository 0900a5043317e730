"""Carries a repair over to a snapshot that appends to its own."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from fedspectra.graph.transfers import TransferPart
from fedspectra.graph.version import Graph
from fedspectra.repair.changes import Change, Repair, apply_changes, merge_changes
from fedspectra.repair.history import find_removed_accounts
from fedspectra.repair.pairs import PairClassifier


def extend_repair(repair: Repair, snapshot: Graph) -> Repair:
    """Return `repair` for a later `snapshot`, judging only the appended rows.

    Unless appends and expiries alone lead to `snapshot`, it keeps only the hidden and the suspect
    rows of the part files that are unchanged.
    """
    earlier = repair.graph
    if (expired_count := _count_expired_rows(earlier, snapshot)) is None:
        return _keep_unchanged_parts(repair, snapshot)
    shared = repair.select_rows(range(expired_count, earlier.snapshot_row_count))
    selections = [{reason: rows - np.uint32(expired_count) for reason, rows in shared.items()}]
    rows = range(earlier.snapshot_row_count - expired_count, snapshot.row_count)
    if repair.row_filter and rows:
        classes = PairClassifier.from_snapshot(snapshot).classify_range(snapshot, rows)
        selections.append(repair.row_filter.select_rows(snapshot, rows, classes))
    changes, additions = merge_changes(selections), list(_keep_additions(repair, snapshot))
    graph = apply_changes(snapshot, [*changes, *(carried for _, carried in additions)], earlier)
    graph.inherit_indexes(earlier)
    return replace(repair, graph=graph, changes=(*changes, *(each for each, _ in additions)))


def is_append(earlier: Graph, snapshot: Graph) -> bool:
    """Return whether `snapshot` starts with the last part files of `earlier`."""
    return _count_expired_rows(earlier, snapshot) is not None


def match_parts(earlier: Graph, snapshot: Graph) -> list[tuple[TransferPart, TransferPart]]:
    """Return each file of `snapshot` that has the same rows in `earlier`, with that part."""
    parts = {(part.name, part.digest): part for part in earlier.transfer_parts if part.name}
    return [
        (part, parts[part.name, part.digest])
        for part in snapshot.transfer_parts
        if (part.name, part.digest) in parts
    ]


def _keep_unchanged_parts(repair: Repair, snapshot: Graph) -> Repair:
    if repair.unrepaired_share is None or not repair.changes:
        return Repair(snapshot)  # The repair of a full export holds for that export alone.
    selections = [
        {
            reason: rows - np.uint32(earlier.start) + np.uint32(part.start)
            for reason, rows in repair.select_rows(range(earlier.start, earlier.stop)).items()
        }
        for part, earlier in match_parts(repair.graph, snapshot)
    ]
    graph = apply_changes(snapshot, changes := merge_changes(selections), None)
    # Without a row filter, the next fit judges every row of the incidents.
    return replace(repair, graph=graph, changes=changes, row_filter=None)


def _count_expired_rows(earlier: Graph, snapshot: Graph) -> int | None:
    """Return the rows of `earlier` before those that `snapshot` starts with, or None if none.

    Parts are compared by content, so the result survives a compaction and a rebuild of the store.
    """
    if shared_count := snapshot.count_shared_rows(earlier):
        return earlier.snapshot_row_count - shared_count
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
