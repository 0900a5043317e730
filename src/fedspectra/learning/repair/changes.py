"""The changes that a repair proposes, and the overlay that they combine into."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

import numpy as np

from fedspectra.graph.transfers import Overlay
from fedspectra.graph.version import Graph
from fedspectra.learning.repair.history import History
from fedspectra.learning.repair.rows import Rows

Reason = Literal["repeated_id", "restored", "backdated", "copy", "phantom", "imputed"]
ADDING_REASONS: tuple[Reason, ...] = ("restored", "imputed")


@dataclass(frozen=True)
class Change:
    """Rows to hide in the snapshot or, for `ADDING_REASONS`, to add from the trusted snapshot."""

    reason: Reason
    rows: Rows
    """Ascending."""
    time_shift: float = 0.0
    """Added to the timestamps of added rows."""

    @property
    def is_addition(self) -> bool:
        return self.reason in ADDING_REASONS


@dataclass(frozen=True)
class ChangeDecision:
    """What happened to one proposed change."""

    reason: Reason
    row_count: int
    is_applied: bool
    z_score: float | None = None
    """The guard's z-score. None for repeated ids, or with too few labels or rows."""

    def format_message(self) -> str:
        """Return a sentence for the bank's log."""
        action = "add" if self.reason in ADDING_REASONS else "hide"
        guard = "not tested" if self.z_score is None else f"guard z-score {self.z_score:+.1f}"
        outcome = "applied" if self.is_applied else "rejected"
        return f"{outcome} the change to {action} {self.row_count:,} {self.reason} rows ({guard})"


@dataclass(frozen=True)
class RepairResult:
    """The outcome of `repair_graph`."""

    overlay: Overlay | None
    """None if the snapshot is best left as it is."""
    changes: tuple[Change, ...]
    """The applied changes. The overlay's added rows are in this order."""
    decisions: tuple[ChangeDecision, ...]
    earlier_snapshot: Graph | None
    """The snapshot that added rows come from."""
    graph: Graph
    """The snapshot with `overlay`. It keeps the adjacency that the guard has built."""


def create_overlay(snapshot: Graph, history: History | None, changes: Sequence[Change]) -> Overlay:
    """Return the overlay that applies `changes`, whose removed rows are disjoint."""
    removed = [change.rows for change in changes if not change.is_addition]
    removed_rows = _concatenate_rows(removed)
    if len(removed) > 1:
        removed_rows.sort(kind="stable")
    additions = [change for change in changes if change.is_addition]
    if history is None or not additions:
        return Overlay(removed_rows)

    rows = _concatenate_rows([change.rows for change in additions])
    added = history.translate_endpoints(
        history.select_rows(rows, snapshot.columns).copy_transfers()
    )
    start = 0
    for change in additions:
        if added.timestamp is not None and change.time_shift:
            added.timestamp[start : start + len(change.rows)] += change.time_shift
        start += len(change.rows)
    # A dropped row often takes its external endpoint with it. An unused node has no effect.
    return Overlay(removed_rows, added, history.graph.node_keys[history.absent_nodes])


def _concatenate_rows(arrays: list[Rows]) -> Rows:
    """A single array is shared, because it can have a third of the snapshot's rows."""
    return arrays[0] if len(arrays) == 1 else np.concatenate([np.empty(0, np.uint32), *arrays])
