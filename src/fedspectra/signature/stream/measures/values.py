"""Wrong values in a row's own columns."""

from typing import Self

import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.detection import stream_statistics
from fedspectra.detection.stream_parameters import STREAM_PARAMETERS as PARAMETERS
from fedspectra.signature.stream.measures.base import MIN_ROW_COUNT, Measure, Moments, SlotFeatures


class ForeignRows(Measure):
    """Counts the rows whose sender and receiver are both missing from the accounts table."""

    statistic = stream_statistics.FOREIGN_ROWS
    min_routine_row_count = MIN_ROW_COUNT

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        # The payroll of an account that was opened after the last accounts table is a burst.
        rows, is_foreign = slots.rows, ~(slots.rows.is_own[:, 0] | slots.rows.is_own[:, 1])
        return Moments(rows.sum_by_slot(is_foreign & rows.is_routine), rows.routine_counts)


class ScaledAmounts(Measure):
    """Counts the rows that have moved from one half of the amounts to the opposite tail.

    Business adds rows to a tail without taking any from the other half, so both must show.
    """

    statistic = stream_statistics.SCALED_AMOUNTS
    min_routine_row_count = MIN_ROW_COUNT

    quantiles: Float64Array | None = None
    """The bound of the lower tail, the median and the bound of the upper tail. None if the bank
    has removed its amounts during an alarm, so that none is scaled."""

    @classmethod
    def fit(cls, history: SlotFeatures) -> Self | None:
        rows, tail_share = history.rows, PARAMETERS.amount_tail_share
        if rows.amounts is not None:
            is_used = history.is_healthy[rows.slot_indices] & rows.is_routine
            amounts = np.abs(rows.amounts[is_used][::7])
            if len(amounts := amounts[amounts > 0]):
                return cls(np.quantile(amounts, [tail_share, 0.5, 1 - tail_share]))
        return cls() if rows.amounts is None and cls.is_alarmed(history) else None

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        rows, traffic, exposure = slots.rows, slots.traffic, slots.traffic.exposure
        if self.quantiles is None or rows.amounts is None:
            return Moments(np.zeros_like(exposure), exposure)
        amounts, (low, median, high) = np.abs(rows.amounts), self.quantiles
        tail_counts = PARAMETERS.amount_tail_share * exposure
        halves = amounts <= median, amounts >= median
        moved_counts = [
            np.minimum(
                rows.sum_by_slot(rows.is_routine & is_in_tail) - tail_counts,
                exposure - 2 * rows.sum_by_slot(rows.is_routine & is_in_other_half),
            )
            for is_in_tail, is_in_other_half in zip(
                (amounts > high, amounts < low), halves, strict=True
            )
        ]
        total = np.maximum(np.maximum(*moved_counts), 0)
        if traffic.forecast is None:
            variance = tail_counts + (PARAMETERS.dated_exposure_error * exposure) ** 2
            return slots.add_surge_variance(Moments(total, exposure, variance))
        # A surge removes no rows, so it does not explain a half that is nearly empty.
        counts = np.minimum(*map(rows.sum_by_slot, halves))
        factors = np.minimum(8 * (counts + 1) / np.maximum(traffic.forecast.base_counts, 1), 1)
        return slots.add_surge_variance(Moments(total, exposure, tail_counts), factors)
