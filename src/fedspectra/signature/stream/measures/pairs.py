"""Rows between accounts that have no history with each other, or the opposite one."""

from typing import Self

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float64Array
from fedspectra.detection import stream_statistics
from fedspectra.detection.stream_parameters import STREAM_PARAMETERS as PARAMETERS
from fedspectra.signature.stream.measures.base import (
    AMOUNT_CLASS_COUNT,
    MIN_ROW_COUNT,
    Measure,
    Moments,
    SlotFeatures,
)
from fedspectra.signature.stream.rows import map_chunks, sum_by_group

_COARSE_CELL_COUNT = 4 * AMOUNT_CLASS_COUNT
_ACTIVITY_EDGES = np.array([0.01, 1.0, 4.0, 30.0])
_FINE_CELL_COUNT = _COARSE_CELL_COUNT * (len(_ACTIVITY_EDGES) + 1) ** 2
_SURGE_DEVIATION = 0.5
"""A surge reduces a deviation to this, which accumulates nothing but shows in the common mode."""


class _NoveltyMeasure(Measure):
    """Sums a per-row value's relative excess over the mean of the row's cell.

    A cell is a direction and a class of amounts, so a change in the mix of payments cancels.
    """

    min_routine_row_count = MIN_ROW_COUNT
    tests_future_rows = True

    means: Float64Array
    variances: Float64Array
    """By cell. The variance is 0 for a cell with too few rows."""

    @classmethod
    def fit(cls, history: SlotFeatures) -> Self | None:
        rows = history.rows
        is_used = history.is_healthy[rows.slot_indices] & rows.is_ordinary & rows.has_lookback
        values, cells = cls._compute_values(history)
        values, cells = values[is_used], cells[is_used]
        counts = sum_by_group(cells, np.ones(len(cells), np.bool_), _FINE_CELL_COUNT)
        means, squares = (
            sum_by_group(cells, weights, _FINE_CELL_COUNT) / np.maximum(counts, 1)
            for weights in (values, values**2)
        )
        return cls(means, (squares - means**2) * (counts >= PARAMETERS.min_cell_row_count))

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        if slots.conditions.has_new_accounts and not self.is_alarmed(slots):
            return None
        values, cells = self._compute_values(slots)
        weights = (self.variances > 0) / np.maximum(self.means, PARAMETERS.min_cell_mean)
        effects, max_distortion = self._compute_effects(weights)
        is_used = slots.rows.is_ordinary & slots.rows.has_lookback
        values -= self.means[cells]
        values *= weights[cells]
        total = slots.sum_by_stratum(is_used, values)
        del values
        exposure = slots.sum_by_stratum(is_used, effects[cells])
        variance = slots.sum_by_stratum(is_used, (weights**2 * self.variances)[cells])
        return _create_novelty_moments(slots, total, exposure, variance, max_distortion)

    @staticmethod
    def _compute_values(slots: SlotFeatures) -> tuple[Float64Array, NDArray[np.int16]]:
        """Return whether each row's accounts have no history in either direction, and its cell."""
        rows = slots.rows
        cells = rows.is_own[:, 0] + np.int16(2) * rows.is_own[:, 1] + 4 * slots.amount_classes
        return (rows.is_new_pair & ~rows.has_known_reverse).astype(np.float64), cells

    def _compute_effects(self, weights: Float64Array) -> tuple[Float64Array, float]:
        """Return an invented row's excess in each cell, given the cells' `weights`, and the largest
        rate that the statistic shows per share of faulty rows in the lookback."""
        raise NotImplementedError


class NewPairs(_NoveltyMeasure):
    """Counts unknown pairs. Its cells also have the activity of both accounts."""

    statistic = stream_statistics.NEW_PAIRS

    @staticmethod
    def _compute_values(slots: SlotFeatures) -> tuple[Float64Array, NDArray[np.int16]]:
        is_new, cells = _NoveltyMeasure._compute_values(slots)
        activities = slots.rows.activities
        levels = map_chunks(
            lambda rows: _ACTIVITY_EDGES.searchsorted(activities[rows]).astype(np.int16), len(cells)
        )
        activity_cells = levels[:, 0] * (len(_ACTIVITY_EDGES) + 1) + levels[:, 1]
        return is_new, cells + _COARSE_CELL_COUNT * activity_cells

    def _compute_effects(self, weights: Float64Array) -> tuple[Float64Array, float]:
        return weights * (1 - self.means), 2.0


class DormantPairs(_NoveltyMeasure):
    """Counts unknown pairs with a weight that falls with the activity of their accounts."""

    statistic = stream_statistics.DORMANT_PAIRS

    @staticmethod
    def _compute_values(slots: SlotFeatures) -> tuple[Float64Array, NDArray[np.int16]]:
        is_new, cells = _NoveltyMeasure._compute_values(slots)
        return np.multiply(is_new, _compute_dormancy(slots), out=is_new), cells

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        """Where few pairs are new, an invented row has many times the mean value. So the rate
        follows from the excess that these rows would have if they were all invented."""
        if (moments := super().measure_slots(slots)) is None:
            return None
        cells = _NoveltyMeasure._compute_values(slots)[1]
        is_used = slots.rows.is_ordinary & slots.rows.has_lookback & (self.variances > 0)[cells]
        means = self.means[cells[is_used]]
        excesses = _compute_dormancy(slots)[is_used] - means
        excesses /= np.maximum(means, PARAMETERS.min_cell_mean, out=means)
        mean_excess = float(excesses.sum() / max(len(excesses), 1))
        return moments._replace(rate_factor=1 / max(mean_excess, 1.0))

    def _compute_effects(self, weights: Float64Array) -> tuple[Float64Array, float]:
        return np.sign(weights), 4.0  # An invented row has about twice the mean value.


class InternalPairs(Measure):
    """Sums the unknown pairs of own accounts, which no counterparty sees, as `DormantPairs` does.

    The same customers also pay other banks, and own accounts that they know. A phantom raises the
    sum relative to both, whereas a drop changes only the first. A silent channel widens the error.
    """

    statistic = stream_statistics.INTERNAL_PAIRS
    min_routine_row_count = MIN_ROW_COUNT

    ratios: Float64Array
    """`[2, stratum, 1]`: the usual sum per outbound row, and per known internal row."""
    weight: float
    """The mean of a row's value, weighted by that value."""

    @classmethod
    def fit(cls, history: SlotFeatures) -> Self | None:
        sums = cls._sum_rows(history)[..., history.is_healthy].sum(axis=2, keepdims=True)
        if sums[:3].min() < PARAMETERS.min_internal_row_count:
            return None
        return cls(sums[0] / sums[1:3], float(sums[3].sum() / sums[0].sum()))

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        if slots.conditions.has_new_accounts and not self.is_alarmed(slots):
            return None
        total, outbound_counts, known_counts, _, row_counts = self._sum_rows(slots)
        expected = np.maximum(
            self.ratios[0] * outbound_counts,
            self.ratios[1] * (known_counts - 1.5 * np.sqrt(known_counts)),
        )
        exposure = self.weight * row_counts
        variance = (self.weight + self.ratios[0]) * (expected + total) / 2
        lost_counts, channel_counts = slots.activity.channel_sums
        variance += (exposure * lost_counts / (channel_counts + 1e-9)) ** 2
        return _create_novelty_moments(slots, total - expected, exposure, variance, 1.0)

    @staticmethod
    def _sum_rows(slots: SlotFeatures) -> Float64Array:
        """Return `[5, stratum, slot]`: the sum of the internal rows' values, the outbound rows, the
        known internal rows, the sum of the squared values, and all tested rows."""
        rows, values = slots.rows, DormantPairs._compute_values(slots)[0]
        is_used, (is_sender, is_receiver) = rows.is_ordinary & rows.has_lookback, rows.is_own.T
        is_internal = is_used & is_sender & is_receiver
        return np.array(
            [
                slots.sum_by_stratum(is_internal, values),
                slots.sum_by_stratum(is_used & is_sender & ~is_receiver),
                slots.sum_by_stratum(is_internal & (values == 0)),
                slots.sum_by_stratum(is_internal, values**2),
                slots.sum_by_stratum(is_used),
            ]
        )


class ReversedPairs(Measure):
    """Counts the rows whose pair is known only in the other direction."""

    statistic = stream_statistics.REVERSED_PAIRS
    backtest_proxy = stream_statistics.REVERSED_ROLES  # Half of a history has no lookback.
    min_routine_row_count = MIN_ROW_COUNT

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        rows, share = slots.rows, slots.conditions.faulty_lookback_share
        is_reliable = share <= PARAMETERS.max_swapped_lookback_share
        if not (is_reliable or self.is_alarmed(slots)):
            return None
        is_used = rows.is_routine & rows.has_lookback & (~rows.is_new_pair | rows.has_known_reverse)
        total = is_reliable * slots.sum_by_stratum(is_used & rows.is_new_pair)
        moments = Moments(total, slots.sum_by_stratum(is_used), is_reference=is_reliable)
        return slots.add_surge_variance(moments)


def _compute_dormancy(slots: SlotFeatures) -> Float64Array:
    """Return the weight of each row as an unknown pair."""
    senders, receivers = slots.rows.activities.T
    return np.asarray(1 / np.sqrt(np.sqrt((senders + 1) * (receivers + 1))))


def _create_novelty_moments(
    slots: SlotFeatures,
    total: Float64Array,
    exposure: Float64Array,
    variance: Float64Array,
    max_distortion: float,
) -> Moments:
    """Return the moments of unknown pairs, without what business or an earlier fault explains.

    `max_distortion` is the largest rate that a share of 1 of faulty rows in the lookback causes.
    """
    # A batch of monthly payments has pairs that are older than the lookback.
    rate_errors = 2 * slots.traffic.surges
    rate_errors += PARAMETERS.weekend_lookback_error * slots.conditions.has_weekend_lookback
    if forecast := slots.traffic.forecast:
        rate_errors = np.maximum(rate_errors, PARAMETERS.closing_error * forecast.is_near_closed)
    errors = np.minimum(rate_errors * exposure, np.abs(total) / _SURGE_DEVIATION)
    share = slots.conditions.faulty_lookback_share
    if is_distorted := share > PARAMETERS.max_faulty_lookback_share:
        # True pairs that a fault has kept out of the lookback look new when they return.
        total = total - np.clip(total, 0, max_distortion * share * exposure)
    return Moments(total, exposure, variance + errors**2, is_reference=not is_distorted)
