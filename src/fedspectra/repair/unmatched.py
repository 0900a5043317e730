"""Adds the rows that their counterparties lack to the repair of a stream."""

from dataclasses import replace

import numpy as np

from fedspectra.graph.transfers import RowsInParts
from fedspectra.graph.version import Graph
from fedspectra.repair.changes import Change, Repair, apply_changes
from fedspectra.repair.rows import Reason, Selection, find_members

_REASONS: tuple[Reason, ...] = ("unmatched", "altered")
_MIN_GROWTH = 0.05
"""Each change of an overlay costs a signature, so fewer new rows than this share wait for more."""


def update_unmatched_rows(
    repair: Repair, snapshot: Graph, found: RowsInParts, is_altered: bool
) -> Repair | None:
    """Return `repair` of `snapshot` with the rows that matching has `found`, if enough are new.

    Args:
        is_altered: Whether the bank also lacks rows. The rows are then true payments with a wrong
            field, and hiding those doubles the loss (journal/row-evidence.md).
    """
    rows, selection = found.locate_rows(snapshot.transfer_parts), get_unmatched_rows(repair)
    reason, other_reason = _REASONS[::-1] if is_altered else _REASONS
    earlier, others = selection[reason], selection[other_reason]
    selection = {reason: np.union1d(earlier, rows), other_reason: np.setdiff1d(others, rows)}
    changes = _merge_selection(repair, selection)
    count = sum(len(each.rows) for each in changes if each.reason == reason)
    if count <= (1 + _MIN_GROWTH) * len(earlier):
        return None
    return replace(repair, graph=apply_changes(snapshot, changes, None), changes=changes)


def keep_unmatched_rows(changes: tuple[Change, ...], earlier: Repair) -> tuple[Change, ...]:
    """Return the `changes` of a new fit, with the unmatched rows of an `earlier` one."""
    return _merge_selection(replace(earlier, changes=changes), get_unmatched_rows(earlier))


def get_unmatched_rows(repair: Repair) -> Selection:
    """Return the rows of `repair` that came from matching, by reason."""
    rows = {each.reason: each.rows for each in repair.changes}
    return {reason: rows.get(reason, np.zeros(0, np.uint32)) for reason in _REASONS}


def _merge_selection(repair: Repair, selection: Selection) -> tuple[Change, ...]:
    """Return the other changes of `repair`, and the rows of `selection` that those do not list."""
    others = tuple(each for each in repair.changes if each.reason not in _REASONS)
    added = []
    for reason, rows in selection.items():
        for change in others:
            rows = rows[~find_members(rows, change.rows)]
        added += [Change(reason, rows)] * bool(len(rows))
    return (*others, *added)
