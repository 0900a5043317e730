"""The steps of a repair, and which of them the guard decides."""

import logging

from fedspectra.graph.version import Graph
from fedspectra.learning.repair.changes import (
    Change,
    Decision,
    Reason,
    RepairResult,
    create_overlay,
)
from fedspectra.learning.repair.copies import select_copies
from fedspectra.learning.repair.guard import Guard, Precisions, compute_evidence
from fedspectra.learning.repair.phantoms import select_phantoms
from fedspectra.learning.repair.restoration import (
    MAX_ADDED_ROW_COUNT,
    select_imputed_rows,
    select_restored_rows,
)
from fedspectra.learning.repair.survey import Status, find_rows, survey_rows
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.signature import Diagnosis
from fedspectra.protocol.tensors import Tensors

logger = logging.getLogger(__name__)

REQUIRED_EVIDENCE: dict[Reason, float] = {
    "backdated": -1.0,
    "copy": -1.0,
    "phantom": 0.5,
    "imputed": 0.0,
}
"""The guard's z-score that a change needs. It is lower where the rows themselves are evidence."""
_MIN_CHANGED_SHARE = 0.005


def repair_graph(
    snapshot: Graph,
    trusted: Graph | None,
    diagnosis: Diagnosis,
    parameters: Tensors,
    model: ModelSpec,
) -> RepairResult:
    """Return a repair of `snapshot`. Equal arguments give an equal result.

    `trusted` is the last snapshot that was not flagged. Neither graph may have an overlay.
    `diagnosis` sizes the statistical steps, and may be wrong.
    """
    if snapshot.transfer_count == 0:
        return RepairResult(None, (), (), trusted)
    if trusted is not None and (trusted.transfer_count == 0 or trusted.version == snapshot.version):
        trusted = None
    survey = survey_rows(snapshot, trusted)
    repair = _Repair(snapshot, trusted, parameters, model)
    repair.apply_change(Change("repeated_id", find_rows(survey.statuses, Status.REPEATED_ID)))
    restored = select_restored_rows(survey)
    repair.apply_change(restored)
    repair.try_change(Change("backdated", find_rows(survey.statuses, Status.CONFLICTING)))

    row_count = snapshot.transfer_count
    rate = min(max(diagnosis.rate, 0.0), 0.9 if diagnosis.kind == "drop" else 10.0)
    if snapshot.new_row_start > 0:
        row_count -= trusted.transfer_count if trusted else 0
    affected_count = row_count * rate / (1 - rate if diagnosis.kind == "drop" else 1 + rate)
    remaining_count = affected_count - repair.count_rows(is_addition=diagnosis.kind == "drop")
    copy_rate = max(remaining_count, 0) / max(row_count - affected_count, 1)
    repair.try_change(Change("copy", select_copies(survey, copy_rate * (diagnosis.kind != "drop"))))

    if diagnosis.kind == "phantom" and repair.guard.has_enough_labels:
        phantom_count = affected_count - repair.count_rows(is_addition=False)
        if phantom_count > _MIN_CHANGED_SHARE * snapshot.transfer_count:
            rows = select_phantoms(survey, phantom_count, parameters, model)
            repair.try_change(Change("phantom", rows))

    if trusted is not None and repair.guard.has_enough_labels:
        missing_count = trusted.transfer_count - snapshot.transfer_count
        missing_count += repair.count_rows(is_addition=False) - len(restored.rows)
        if diagnosis.kind == "drop":
            missing_count = max(missing_count, int(remaining_count))
        missing_count = min(missing_count, MAX_ADDED_ROW_COUNT - len(restored.rows))
        if missing_count > _MIN_CHANGED_SHARE * snapshot.transfer_count:
            repair.try_change(select_imputed_rows(survey, missing_count, restored.rows))
    return repair.get_result()


class _Repair:
    """The changes that have been applied so far."""

    def __init__(
        self, snapshot: Graph, trusted: Graph | None, parameters: Tensors, model: ModelSpec
    ) -> None:
        self._snapshot, self._trusted = snapshot, trusted
        self.guard = Guard(snapshot, parameters, model)
        self._changes: list[Change] = []
        self._decisions: list[Decision] = []
        self._precisions: Precisions | None = None

    def count_rows(self, *, is_addition: bool) -> int:
        return sum(len(c.rows) for c in self._changes if c.is_addition == is_addition)

    def apply_change(self, change: Change) -> None:
        """Apply a lossless change."""
        if len(change.rows):
            self._record_decision(change, True, None)
            self._precisions = None

    def try_change(self, change: Change) -> None:
        """Apply `change` if the guard accepts it."""
        if len(change.rows) < _MIN_CHANGED_SHARE * self._snapshot.transfer_count:
            return
        if not self.guard.has_enough_labels:
            self._record_decision(change, False, None)
            return
        if self._precisions is None:
            self._precisions = self._measure_precisions(self._changes)
        precisions = self._measure_precisions([*self._changes, change])
        evidence = compute_evidence(self._precisions, precisions)
        is_applied = evidence >= REQUIRED_EVIDENCE[change.reason]
        self._record_decision(change, is_applied, evidence)
        if is_applied:
            self._precisions = precisions

    def get_result(self) -> RepairResult:
        changes = tuple(self._changes)
        overlay = create_overlay(self._snapshot, self._trusted, changes) if changes else None
        return RepairResult(overlay, changes, tuple(self._decisions), self._trusted)

    def _measure_precisions(self, changes: list[Change]) -> Precisions:
        graph = self._snapshot
        if changes:
            graph = graph.with_overlay(create_overlay(graph, self._trusted, changes))
        return self.guard.measure_precisions(graph)

    def _record_decision(self, change: Change, is_applied: bool, evidence: float | None) -> None:
        decision = Decision(change.reason, len(change.rows), is_applied, evidence)
        logger.info("Repair of snapshot %d: %s", self._snapshot.snapshot, decision)
        self._decisions.append(decision)
        if is_applied:
            self._changes.append(change)
