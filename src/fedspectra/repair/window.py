"""The repair of a full export: its steps, their sizes, and the evidence that each needs."""

import logging
from dataclasses import replace

import numpy as np

from fedspectra.graph.version import Graph
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors
from fedspectra.repair.changes import Change, Repair
from fedspectra.repair.copies import estimate_copy_shares
from fedspectra.repair.guard import Guard
from fedspectra.repair.history import CONFLICTING, MATCHED, UNMATCHED, History
from fedspectra.repair.imputation import select_imputed_rows
from fedspectra.repair.pairs import RECURRING, REPEATED, PairClassifier
from fedspectra.repair.persistence import is_fraud_persistent
from fedspectra.repair.residual import count_affected_rows
from fedspectra.repair.row_filter import MIN_BASELINE_ROW_COUNT, RowFilter
from fedspectra.repair.rows import sample_rows, select_rows

logger = logging.getLogger(__name__)

MAX_ADDED_ROW_COUNT = 1 << 26
"""An added row takes up to 36 bytes, in the client and again in `predict`. With more of them, the
largest bank's store does not fit its page cache."""
_MIN_CONFLICT_SHARE = 0.01
_MIN_UNEXPLAINED_SHARE = 0.2


def repair_window(
    snapshot: Graph,
    trusted: Graph | None,
    fault: Incident,
    parameters: Tensors,
    model: ModelSpec,
    previous: Graph | None = None,
) -> Repair:
    """Return a repair of `snapshot`. Equal arguments give an equal result.

    Args:
        trusted: The last snapshot that was not flagged.
        fault: Its kind and rate size the statistical steps, and may be wrong.
        previous: The export before `snapshot`, with its repair if it had one.
    """
    if snapshot.row_count == 0:
        return Repair(snapshot)
    logger.info("Repair of snapshot %d: analyzing every transfer", snapshot.snapshot)
    history = _select_history(snapshot, trusted, previous, fault)
    repeated, copies, backdated, phantoms, suspects = _find_wrong_rows(
        snapshot, history, fault, parameters, model
    )
    guard = Guard(snapshot, history.graph if history else None, parameters, model)
    is_flagged = history is not None and history.is_flagged
    # A flagged snapshot's rows are real only if the diagnosis "drop" is right, which needs a test.
    if is_flagged and not (fault.kind == "drop" and guard.has_enough_labels):
        history = None

    guard.try_change(repeated)
    if history:
        rows = history.find_rows(CONFLICTING)[-MAX_ADDED_ROW_COUNT:].copy()
        guard.try_change(Change("restored", rows, history.graph.snapshot))
    if not is_flagged or fault.kind == "phantom":
        guard.try_change(copies)
        guard.try_change(backdated)
    unexplained_count = _count_unexplained_rows(snapshot, fault, guard)
    guard.try_change(phantoms)
    if history and guard.has_enough_labels:
        added_count = guard.count_rows("added")
        remaining_count = snapshot.row_count + added_count - guard.count_rows("hidden")
        # A wrong join replaces real rows, so each phantom can stand for a missing row too.
        row_count = max(history.graph.transfer_count - remaining_count, unexplained_count)
        row_count = min(row_count, MAX_ADDED_ROW_COUNT - added_count)
        if guard.is_significant(row_count) and is_fraud_persistent(history, guard):
            guard.try_change(select_imputed_rows(history, row_count))
    return Repair(guard.build_graph(), (*guard.changes, *[suspects][: len(suspects.rows)]))


def _select_history(
    snapshot: Graph, trusted: Graph | None, previous: Graph | None, fault: Incident
) -> History | None:
    """Without a trusted snapshot, a fault that differs between two exports still shows itself."""
    earlier = trusted or previous
    if earlier is None or earlier.transfer_count == 0 or earlier.version == snapshot.version:
        return None
    if trusted is not None:
        return History(snapshot, trusted)
    if fault.kind == "duplicate":
        return None
    history = History(snapshot, earlier, is_flagged=True)
    return history if fault.kind == "drop" or history.conflict_share > _MIN_CONFLICT_SHARE else None


def _find_wrong_rows(
    snapshot: Graph,
    history: History | None,
    fault: Incident,
    parameters: Tensors,
    model: ModelSpec,
) -> list[Change]:
    """Return the changes `repeated_id`, `copy`, `backdated`, `phantom` and `unlikely_pair`."""
    statuses = history.match_rows() if history else np.zeros(snapshot.row_count, np.uint8)
    classes = PairClassifier.from_snapshot(snapshot).classify_snapshot(snapshot)
    rows = sample_rows(range(snapshot.row_count))
    new_rows, matched_rows = (rows[statuses[rows] == each] for each in (UNMATCHED, MATCHED))
    has_baseline = len(matched_rows) >= max(MIN_BASELINE_ROW_COUNT, len(new_rows) / 2)
    baseline = (matched_rows, classes[matched_rows]) if has_baseline else None
    sample = new_rows, classes[new_rows]
    row_filter = RowFilter.fit(snapshot, sample, baseline, fault, parameters, model)
    if history and not history.is_flagged and history.graph.columns == snapshot.columns:
        # The trusted export shows the real repeats, even if it has no overlap with the snapshot.
        trusted = history.graph
        trusted_rows = sample_rows(range(trusted.row_count))
        trusted_classes = PairClassifier.from_snapshot(trusted).classify_rows(trusted, trusted_rows)
        # Chance matches outside the overlap count too, or they would bias the classes.
        outside_rows = rows[~history.overlap.current.contains(snapshot.read_transfers(rows))]
        shares = estimate_copy_shares(classes[outside_rows], trusted_classes, rate=1.0)
        row_filter = replace(row_filter, copy_shares=shares)

    conflicts = select_rows(len(statuses), lambda rows: statuses[rows] == CONFLICTING)
    conflict_classes = classes[conflicts]
    classes[(statuses != UNMATCHED) & (classes != REPEATED)] = RECURRING
    selected = row_filter.select_rows(snapshot, range(len(classes)), classes)
    copies = np.concatenate((selected["copy"], conflicts[conflict_classes > REPEATED]))
    return [
        Change("repeated_id", selected["repeated_id"]),
        Change("copy", np.sort(copies, kind="stable")),
        Change("backdated", conflicts[conflict_classes < REPEATED]),
        Change("phantom", selected["phantom"]),
        Change("unlikely_pair", selected["unlikely_pair"]),
    ]


def _count_unexplained_rows(snapshot: Graph, fault: Incident, guard: Guard) -> float:
    """Return the diagnosed phantoms or drops that no applied change accounts for."""
    if fault.kind == "duplicate":
        return 0.0
    affected_count = count_affected_rows(fault, snapshot.row_count)
    count = affected_count - guard.count_rows("added" if fault.kind == "drop" else "hidden")
    # The rate is an estimate, so a small remainder is its error.
    return count if count > _MIN_UNEXPLAINED_SHARE * affected_count else 0.0
