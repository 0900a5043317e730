"""Adds the rows that their counterparties lack to the repair of a stream."""

from dataclasses import replace

import numpy as np

from fedspectra.graph.matched_rows import MatchedRows
from fedspectra.graph.version import Graph
from fedspectra.repair.changes import Change, Repair, apply_changes
from fedspectra.repair.rows import Reason, Selection, find_members

_REASONS: tuple[Reason, ...] = ("unmatched", "altered")
_MIN_GROWTH = 0.05
"""Each change of an overlay costs a signature, so fewer new rows than this share wait for more."""


def update_unmatched_rows(
    repair: Repair, snapshot: Graph, found: MatchedRows, is_altered: bool
) -> Repair | None:
    """Return `repair` of `snapshot` with the extra rows that matching has `found`, and without the
    late ones. Return None if none is released, and few are new.

    Args:
        is_altered: Whether the bank also lacks rows. The rows are then true payments with a wrong
            field, and hiding those doubles the loss (journal/row-evidence.md).
    """
    extra, late = (each.locate_rows(snapshot.transfer_parts) for each in found)
    reason, other_reason = _REASONS[::-1] if is_altered else _REASONS
    earlier, others = (get_unmatched_rows(repair)[each] for each in (reason, other_reason))
    rows = np.union1d(earlier[~find_members(earlier, late)], extra)
    other_rows = np.setdiff1d(others[~find_members(others, late)], extra)
    changes = _merge_selection(repair, {reason: rows, other_reason: other_rows})
    count = sum(len(each.rows) for each in changes if each.reason == reason)
    is_released = len(other_rows) < len(others) or not find_members(earlier, rows).all()
    if count <= (1 + _MIN_GROWTH) * len(earlier) and not is_released:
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
