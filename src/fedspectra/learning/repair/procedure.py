"""The steps of a repair, their sizes, and the evidence that each needs."""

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
from fedspectra.learning.repair.imputation import select_imputed_rows
from fedspectra.learning.repair.phantoms import select_phantoms
from fedspectra.learning.repair.rows import Rows, Status, find_rows, select_rows
from fedspectra.learning.repair.survey import Survey
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.signature import Diagnosis
from fedspectra.protocol.tensors import Tensors

logger = logging.getLogger(__name__)

REQUIRED_EVIDENCE: dict[Reason, float] = {
    "restored": -1.0,
    "copy": -1.0,
    "backdated": 0.0,
    "phantom": 0.5,
    "imputed": 0.0,
}
"""The guard's z-score that a change needs. It is lower where the rows themselves are evidence."""
MAX_ADDED_ROW_COUNT = 1 << 27
"""An added row takes up to 32 bytes of memory."""
_LOSSLESS_REASONS = ("repeated_id", "restored")
_MIN_CHANGED_SHARE = 0.002
_MIN_UNEXPLAINED_SHARE = 0.2
_MAX_DROP_RATE = 0.9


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
    survey = Survey(snapshot, trusted)
    repair = _Repair(survey, diagnosis, Guard(snapshot, parameters, model))
    history = survey.history

    repair.try_change(Change("repeated_id", find_rows(survey.statuses, Status.REPEATED_ID)))
    if history is not None:
        rows = find_rows(history.statuses, Status.CONFLICTING)
        repair.try_change(Change("restored", rows[-MAX_ADDED_ROW_COUNT:]))
    copy_count = repair.count_unexplained_rows() * (diagnosis.kind == "duplicate")
    copy_rate = copy_count / max(repair.count_remaining_rows() - copy_count, 1)
    repair.try_change(Change("copy", select_copies(survey, copy_rate)))
    repair.try_change(Change("backdated", _select_backdated_rows(survey)))
    if not repair.guard.has_enough_labels:
        return repair.create_result()

    # A wrong join replaces real rows, so each phantom can stand for a missing row too.
    unexplained_count = repair.count_unexplained_rows() * (diagnosis.kind != "duplicate")
    if diagnosis.kind == "phantom" and repair.is_significant(unexplained_count):
        rows = select_phantoms(survey, unexplained_count, parameters, model)
        repair.try_change(Change("phantom", rows))
    if history is not None:
        lost_count = history.graph.transfer_count - repair.count_remaining_rows()
        capacity = MAX_ADDED_ROW_COUNT - repair.count_changed_rows(is_addition=True)
        row_count = min(max(lost_count, unexplained_count), capacity)
        if repair.is_significant(row_count):
            repair.try_change(select_imputed_rows(survey, history, row_count))
    return repair.create_result()


def _select_backdated_rows(survey: Survey) -> Rows:
    """Return the rows of the overlap that the trusted snapshot lacks and that are not copies."""
    statuses, classes = survey.statuses, survey.delay_classes
    return select_rows(
        len(statuses),
        lambda rows: (statuses[rows] == Status.CONFLICTING.value) & (classes[rows] == 0),
    )


class _Repair:
    """The changes that have been applied so far."""

    def __init__(self, survey: Survey, diagnosis: Diagnosis, guard: Guard) -> None:
        self.guard = guard
        self._snapshot, self._history = survey.snapshot, survey.history
        self._diagnosis = diagnosis
        self._changes: list[Change] = []
        self._decisions: list[Decision] = []
        self._precisions: Precisions | None = None

    def is_significant(self, row_count: float) -> bool:
        return row_count > _MIN_CHANGED_SHARE * self._snapshot.transfer_count

    def count_changed_rows(self, *, is_addition: bool) -> int:
        return sum(len(c.rows) for c in self._changes if c.is_addition == is_addition)

    def count_remaining_rows(self) -> int:
        added, removed = (self.count_changed_rows(is_addition=flag) for flag in (True, False))
        return self._snapshot.transfer_count + added - removed

    def count_unexplained_rows(self) -> float:
        """Return the rows that the diagnosis calls affected and that no change accounts for."""
        row_count, rate = self._snapshot.transfer_count, max(self._diagnosis.rate, 0.0)
        if any(name.startswith("new.") for name in self._diagnosis.evidence):
            # The rate describes appended rows, and all appends since the trusted one are suspect.
            start = self._history.graph.transfer_count if self._history else row_count
            row_count -= min(start, self._snapshot.new_row_start)
        is_drop = self._diagnosis.kind == "drop"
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
        precisions, evidence = None, None
        if is_significant and self.guard.has_enough_labels and change.reason in REQUIRED_EVIDENCE:
            if self._precisions is None:
                self._precisions = self._measure_precisions(self._changes)
            precisions = self._measure_precisions([*self._changes, change])
            evidence = compute_evidence(self._precisions, precisions)
            is_applied = evidence >= REQUIRED_EVIDENCE[change.reason]
        decision = Decision(change.reason, len(change.rows), is_applied, evidence)
        logger.info("Repair of snapshot %d: %s", self._snapshot.snapshot, decision.describe())
        self._decisions.append(decision)
        if is_applied:
            self._changes.append(change)
            self._precisions = precisions

    def create_result(self) -> RepairResult:
        changes, history = tuple(self._changes), self._history
        overlay = create_overlay(self._snapshot, history, changes) if changes else None
        trusted = None if history is None else history.graph
        return RepairResult(overlay, changes, tuple(self._decisions), trusted)

    def _measure_precisions(self, changes: list[Change]) -> Precisions:
        graph = self._snapshot
        if changes:
            graph = graph.with_overlay(create_overlay(graph, self._history, changes))
        return self.guard.measure_precisions(graph)
