"""The changes of a repair, and the graph version that they combine into."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Literal

import numpy as np

from fedspectra.graph.transfers import Overlay, Transfers
from fedspectra.graph.version import Graph
from fedspectra.kernels.gather import concatenate_words, gather_values
from fedspectra.learning.distillation import ResidualFault
from fedspectra.repair.row_filter import RowFilter
from fedspectra.repair.rows import Reason, Rows, Selection

Action = Literal["hidden", "added", "kept"]
_ACTIONS: dict[Reason, Action] = {
    "restored": "added",
    "imputed": "added",
    "unlikely_pair": "kept",
    "altered": "kept",
}


@dataclass(frozen=True)
class Change:
    """Rows of the snapshot to hide or only to report, or rows of an earlier snapshot to add."""

    reason: Reason
    rows: Rows
    earlier_snapshot: int | None = None
    """The number of the snapshot that added `rows` refer to."""
    time_shift: float = 0.0
    """Added to the timestamps of added rows."""

    @property
    def action(self) -> Action:
        return _ACTIONS.get(self.reason, "hidden")


@dataclass(frozen=True)
class Repair:
    """A snapshot with its changes. The overlay's added rows are in the order of `changes`."""

    graph: Graph
    """It has no overlay if the snapshot is best left as it is."""
    changes: tuple[Change, ...] = ()
    row_filter: RowFilter | None = None
    """Judges the rows that a stream appends while its incident is open."""
    unrepaired_share: float | None = None
    """On a stream, the share of the diagnosed faulty rows that remained when it was fitted."""
    residual_fault: ResidualFault | None = None
    """The bank's scores are adapted to it."""

    def select_rows(self, rows: range) -> Selection:
        """Return the hidden and the suspect ones of the snapshot's `rows`, by reason."""
        bounds = np.array([rows.start, rows.stop], np.uint32)
        return {
            change.reason: change.rows[slice(*change.rows.searchsorted(bounds))]
            for change in self.changes
            if change.action != "added"
        }


def merge_changes(selections: Sequence[Selection]) -> tuple[Change, ...]:
    """Return a change per reason that has rows in `selections`, which are in row order."""
    reasons = dict.fromkeys(reason for each in selections for reason in each if len(each[reason]))
    return tuple(
        Change(reason, concatenate_words([each[reason] for each in selections if reason in each]))
        for reason in reasons
    )


def apply_changes(snapshot: Graph, changes: Sequence[Change], earlier: Graph | None) -> Graph:
    """Return `snapshot` with `changes`, whose added rows are rows of `earlier`."""
    removed_rows = concatenate_words([each.rows for each in changes if each.action == "hidden"])
    removed_rows.sort(kind="stable")
    additions = [each for each in changes if each.action == "added" and len(each.rows)]
    if earlier is None or not additions:
        return snapshot.with_overlay(Overlay(removed_rows)) if len(removed_rows) else snapshot

    added, start = earlier.read_transfers(concatenate_words([each.rows for each in additions])), 0
    for change in additions:
        if added.timestamp is not None:
            added.timestamp[start : start + len(change.rows)] += change.time_shift
        start += len(change.rows)
    return snapshot.with_overlay(_create_overlay(snapshot, removed_rows, earlier, added))


def _create_overlay(
    snapshot: Graph, removed_rows: Rows, earlier: Graph, added: Transfers
) -> Overlay:
    """Renumber the endpoints of `added`. A dropped row often takes an external node with it."""
    keys = gather_values(earlier.node_keys, np.concatenate((added.src, added.dst)))
    nodes = snapshot.find_nodes(keys)
    absent_keys, absent_indices = np.unique(keys[nodes < 0], return_inverse=True)
    nodes[nodes < 0] = snapshot.node_count + absent_indices
    src, dst = np.split(nodes.view(np.uint32), 2)
    return Overlay(removed_rows, replace(added, src=src, dst=dst), absent_keys)
