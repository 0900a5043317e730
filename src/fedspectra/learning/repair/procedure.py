"""The steps of a repair, their sizes, and the evidence that each needs."""

import logging

from fedspectra.graph.transfers import Overlay
from fedspectra.graph.version import Graph
from fedspectra.learning.repair.changes import (
    Change,
    ChangeDecision,
    Reason,
    RepairResult,
    create_overlay,
)
from fedspectra.learning.repair.copies import select_copies
from fedspectra.learning.repair.guard import Guard, Precisions, compute_z_score
from fedspectra.learning.repair.history import History
from fedspectra.learning.repair.imputation import select_imputed_rows
from fedspectra.learning.repair.phantoms import select_phantoms
from fedspectra.learning.repair.row_analysis import RowAnalysis
from fedspectra.learning.repair.rows import RowStatus, count_statuses, find_rows
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.signature import NEW_PREFIX, Diagnosis, FaultKind
from fedspectra.protocol.tensors import Tensors

logger = logging.getLogger(__name__)

REQUIRED_Z_SCORES: dict[Reason, float] = {
    "restored": -1.0,
    "copy": -1.0,
    "backdated": 0.0,
    "phantom": 1.0,
    "imputed": 0.0,
}
"""The guard's z-score that a change needs. It is lower where the rows themselves are evidence."""
MAX_ADDED_ROW_COUNT = 1 << 26
"""An added row takes up to 36 bytes, in the client and again in `predict`. With more of them, the
largest bank's store does not fit its page cache."""
MIN_PERSISTENCE = 0.5
"""Measured: about 1 for fraud that continues, and about 0.2 for fraud that is new."""
_LOSSLESS_REASONS = ("repeated_id", "restored")
_MIN_CHANGED_SHARE = 0.002
_MIN_CONFLICT_SHARE = 0.01
_MIN_UNEXPLAINED_SHARE = 0.2
_MAX_DROP_RATE = 0.9


def repair_graph(
    snapshot: Graph,
    trusted: Graph | None,
    diagnosis: Diagnosis,
    parameters: Tensors,
    model: ModelSpec,
    previous: Graph | None = None,
) -> RepairResult:
    """Return a repair of `snapshot`. Equal arguments give an equal result.

    `trusted` is the last snapshot that was not flagged, and `previous` the one before `snapshot`.
    No graph may have an overlay. `diagnosis` sizes the statistical steps, and may be wrong.
    """
    if snapshot.transfer_count == 0:
        return RepairResult(None, (), (), None, snapshot)
    logger.info(
        "Repair of snapshot %d: analyzing %s transfers",
        snapshot.snapshot,
        f"{snapshot.transfer_count:,}",
    )
    history = _select_history(snapshot, trusted, previous, diagnosis)
    analysis = RowAnalysis(snapshot, history)
    repair = _Repair(analysis, diagnosis, Guard(snapshot, parameters, model))
    # A flagged snapshot's rows are real only if the diagnosis "drop" is right, which needs a test.
    can_use_flagged_rows = diagnosis.kind == "drop" and repair.guard.has_enough_labels
    row_source = history if history and (can_use_flagged_rows or not history.is_flagged) else None

    repair.try_change(Change("repeated_id", analysis.repeated_rows))
    removals = []
    if history is None or not history.is_flagged or diagnosis.kind == "phantom":
        # Selected before any rows are added, whose memory would add to that of the comparison.
        copy_count = repair.count_unexplained_rows("duplicate")
        copy_rate = copy_count / max(repair.count_remaining_rows() - copy_count, 1)
        copies, backdated_rows = select_copies(analysis, copy_rate)
        removals = [Change("copy", copies), Change("backdated", backdated_rows)]
    if row_source is not None:
        rows = find_rows(row_source.statuses, RowStatus.CONFLICTING)[-MAX_ADDED_ROW_COUNT:].copy()
        repair.try_change(Change("restored", rows))
    for change in removals:
        repair.try_change(change)
    if not repair.guard.has_enough_labels:
        return repair.create_result()

    phantom_count = repair.count_unexplained_rows("phantom")
    if repair.is_significant(phantom_count):
        repair.release_version()
        rows = select_phantoms(analysis, phantom_count, parameters, model)
        del analysis.statuses  # No later step reads them, and the peak of memory follows.
        repair.try_change(Change("phantom", rows))
    if row_source is not None:
        # A wrong join replaces real rows, so each phantom can stand for a missing row too.
        lost_count = row_source.graph.transfer_count - repair.count_remaining_rows()
        row_count = max(lost_count, repair.count_unexplained_rows("drop"), phantom_count)
        capacity = MAX_ADDED_ROW_COUNT - repair.count_changed_rows(is_addition=True)
        row_count = min(row_count, capacity)
        if (
            repair.is_significant(row_count)
            and repair.is_significant(count_statuses(row_source.statuses, RowStatus.UNMATCHED))
            and repair.guard.measure_persistence(row_source) > MIN_PERSISTENCE
        ):
            repair.try_change(select_imputed_rows(analysis, row_source, row_count))
    return repair.create_result()


def _select_history(
    snapshot: Graph, trusted: Graph | None, previous: Graph | None, diagnosis: Diagnosis
) -> History | None:
    """Without a trusted snapshot, a fault that differs between two exports still shows itself."""
    earlier = trusted or previous
    if earlier is None or earlier.transfer_count == 0 or earlier.version == snapshot.version:
        return None
    if trusted is not None:
        return History(snapshot, trusted)
    if diagnosis.kind == "duplicate":
        return None
    history = History(snapshot, earlier, is_flagged=True)
    return (
        history
        if diagnosis.kind == "drop" or history.conflict_share > _MIN_CONFLICT_SHARE
        else None
    )


class _Repair:
    """The changes that have been applied so far."""

    def __init__(self, analysis: RowAnalysis, diagnosis: Diagnosis, guard: Guard) -> None:
        self.guard = guard
        self._snapshot, self._history = analysis.snapshot, analysis.history
        self._diagnosis = diagnosis
        self._changes: list[Change] = []
        self._decisions: list[ChangeDecision] = []
        self._precisions: Precisions | None = None
        self._last_version: tuple[Overlay, Graph] | None = None
        """That of `_changes`, if it is the last one that was built."""

    def is_significant(self, row_count: float) -> bool:
        return row_count > _MIN_CHANGED_SHARE * self._snapshot.transfer_count

    def count_changed_rows(self, *, is_addition: bool) -> int:
        return sum(len(c.rows) for c in self._changes if c.is_addition == is_addition)

    def count_remaining_rows(self) -> int:
        added, removed = (self.count_changed_rows(is_addition=flag) for flag in (True, False))
        return self._snapshot.transfer_count + added - removed

    def count_unexplained_rows(self, kind: FaultKind) -> float:
        """Return the rows that the diagnosis attributes to `kind` and no change accounts for."""
        if self._diagnosis.kind != kind:
            return 0.0
        row_count, rate = self._snapshot.transfer_count, max(self._diagnosis.rate, 0.0)
        if any(name.startswith(NEW_PREFIX) for name in self._diagnosis.evidence):
            # The rate describes appended rows, and all appends since the trusted one are suspect.
            start = row_count
            if history := self._history:
                start = history.shared_row_count or history.graph.transfer_count
            row_count -= min(start, self._snapshot.new_row_start)
        is_drop = kind == "drop"
        true_count = row_count / (1 - min(rate, _MAX_DROP_RATE) if is_drop else 1 + rate)
        affected_count = abs(row_count - true_count)
        count = affected_count - self.count_changed_rows(is_addition=is_drop)
        # The rate is an estimate, so a small remainder is its error.
        return count if count > _MIN_UNEXPLAINED_SHARE * affected_count else 0.0

    def try_change(self, change: Change) -> None:
        """Apply `change` if the guard accepts it, or without a guard if it is lossless."""
        is_applied = change.reason in _LOSSLESS_REASONS
        is_significant = self.is_significant(len(change.rows))
        if len(change.rows) == 0 or not (is_applied or is_significant):
            return
        precisions, z_score, self._last_version = None, None, None
        if is_significant and self.guard.has_enough_labels and change.reason in REQUIRED_Z_SCORES:
            if self._precisions is None:
                self._precisions = self.guard.measure_precisions(
                    self._apply_changes(self._changes)[1] if self._changes else self._snapshot
                )
            self._last_version = self._apply_changes([*self._changes, change])
            precisions = self.guard.measure_precisions(self._last_version[1])
            z_score = compute_z_score(self._precisions, precisions)
            is_applied = z_score >= REQUIRED_Z_SCORES[change.reason]
        decision = ChangeDecision(change.reason, len(change.rows), is_applied, z_score)
        logger.info("Repair of snapshot %d: %s", self._snapshot.snapshot, decision.format_message())
        self._decisions.append(decision)
        if is_applied:
            self._changes.append(change)
            self._precisions = precisions
        else:
            self._last_version = None

    def create_result(self) -> RepairResult:
        changes, history = tuple(self._changes), self._history
        trusted = None if history is None else history.graph
        if not changes:
            return RepairResult(None, changes, tuple(self._decisions), trusted, self._snapshot)
        overlay, graph = self._last_version or self._apply_changes(self._changes)
        return RepairResult(overlay, changes, tuple(self._decisions), trusted, graph)

    def release_version(self) -> None:
        """Free the last graph version, before a step that needs the memory."""
        self._last_version = None

    def _apply_changes(self, changes: list[Change]) -> tuple[Overlay, Graph]:
        overlay = create_overlay(self._snapshot, self._history, changes)
        return overlay, self._snapshot.with_overlay(overlay)
