"""Rows that repeat an earlier row."""

from typing import Self

import numpy as np

from fedspectra.arrays import BoolArray
from fedspectra.detection import stream_statistics
from fedspectra.detection.stream_parameters import STREAM_PARAMETERS as PARAMETERS
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.signature.stream.measures.base import MIN_ROW_COUNT, Measure, Moments, SlotFeatures
from fedspectra.signature.stream.rows import MAX_COPY_DELAY, Rows

_CONTROL_SECONDS = 6 * SLOT_SECONDS
"""Equal rows that are over a slot and up to this far apart show how often rows recur by chance."""


class _CopyMeasure(Measure):
    min_row_count = 2  # A share of copies says nothing about accounts or amounts.
    tests_future_rows = True
    is_delivery_defect = True
    is_rare_count = True


class RepeatedIds(_CopyMeasure):
    """Counts the rows that repeat an id together with its accounts and amount.

    If the bank removes the id column during an alarm, the timestamp takes the id's place.
    """

    statistic = stream_statistics.REPEATED_IDS

    @classmethod
    def fit(cls, history: SlotFeatures) -> Self | None:
        return cls(ceiling=_select_ceiling(history, PARAMETERS.repeated_id_ceiling))

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        rows = slots.rows
        if "transfer_key" in rows.columns:
            return Moments(rows.sum_by_slot(rows.has_repeated_id), rows.row_counts)
        if self.is_alarmed(slots):
            return Moments(rows.sum_by_slot(rows.copy_delays == 0), rows.row_counts)
        return None


class NearCopies(_CopyMeasure):
    """Counts the rows that repeat the accounts, amount and end-to-end id of a recent row."""

    statistic = stream_statistics.NEAR_COPIES

    @classmethod
    def fit(cls, history: SlotFeatures) -> Self | None:
        """Set the ceiling, unless equal rows are common by chance: without amounts or accounts."""
        rows, references = history.rows, history.rows.has_reference
        if rows.amounts is None or rows.is_ordinary.mean() < PARAMETERS.min_ordinary_share:
            return cls()
        has_references = references is not None and np.mean(references) > 0.5
        has_seconds = np.mean(rows.is_timed & (rows.times.astype(np.int64) % 60 > 0)) > 0.25
        ceiling = PARAMETERS.copy_ceilings[0 if has_references else 1 if has_seconds else 2]
        chance = float(np.mean(~rows.is_copy & (rows.copy_delays <= _CONTROL_SECONDS)))
        return cls(ceiling=_select_ceiling(history, ceiling + chance))

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        rows = slots.rows
        is_replayed = rows.sum_by_slot(rows.is_copy) > PARAMETERS.replayed_share * rows.row_counts
        is_rare = rows.copy_counts < PARAMETERS.max_copy_count
        is_copy, is_tested = self._select_rows(rows)
        errors = PARAMETERS.batch_copy_share * np.minimum(slots.traffic.surges, 1) * rows.row_counts
        total = rows.sum_by_slot(is_copy & (is_rare | is_replayed[rows.slot_indices]))
        return Moments(total, rows.sum_by_slot(is_tested), errors**2)

    def _select_rows(self, rows: Rows) -> tuple[BoolArray, BoolArray]:
        """Return which of `rows` are copies, and which could be recognized as one."""
        return rows.is_copy, np.ones(len(rows.times), np.bool_)


class IdenticalRows(NearCopies):
    """Counts the near copies that have the same time of day too."""

    statistic = stream_statistics.IDENTICAL_ROWS

    def _select_rows(self, rows: Rows) -> tuple[BoolArray, BoolArray]:
        return rows.is_timed & (rows.copy_delays == 0), rows.is_timed


class RepeatedReferences(_CopyMeasure):
    """Counts the rows that repeat an end-to-end id, with its accounts and amount, much later.

    Without that id, such a row is a payment that a customer has made again.
    """

    statistic = stream_statistics.REPEATED_REFERENCES

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        rows = slots.rows
        if rows.has_reference is None:
            return None
        # A payer's batch may have one constant id, and recur with equal amounts.
        is_tested = rows.has_reference & rows.is_routine
        is_copy = (rows.copy_delays < MAX_COPY_DELAY) & (
            rows.copy_counts < PARAMETERS.max_copy_count
        )
        return Moments(rows.sum_by_slot(is_copy & is_tested), rows.sum_by_slot(is_tested))


class RepeatedLegs(_CopyMeasure):
    """Counts the rows that a 1:n join or a contra entry has added beside a true row.

    A batch books equal amounts of one account at one instant too, so only ordinary rows count.
    """

    statistic = stream_statistics.REPEATED_LEGS
    min_routine_row_count = MIN_ROW_COUNT

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        rows = slots.rows
        if rows.amounts is None and not self.is_alarmed(slots):
            return None
        total = rows.sum_by_slot(rows.has_repeated_leg & rows.is_ordinary)
        moments = Moments(total, rows.sum_by_slot(rows.is_ordinary))
        return slots.add_surge_variance(moments, PARAMETERS.batch_leg_share)


def _select_ceiling(history: SlotFeatures, ceiling: float) -> float | None:
    """Return `ceiling`, or None once an operator has accepted the bank's duplicates."""
    return None if "duplicate" in history.conditions.accepted_kinds else ceiling
