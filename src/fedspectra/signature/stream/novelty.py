"""Rows between accounts that have no history with each other."""

from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.rows import Rows

STRATUM_COUNT = 2
_AMOUNT_CLASS_COUNT = 6
_COARSE_CELL_COUNT = 4 * _AMOUNT_CLASS_COUNT
_ACTIVITY_EDGES = np.array([0.01, 1.0, 4.0, 30.0])
_FINE_CELL_COUNT = _COARSE_CELL_COUNT * (len(_ACTIVITY_EDGES) + 1) ** 2
_MIN_CELL_ROW_COUNT = 50
_MIN_CELL_MEAN = 0.05
_SURGE_DEVIATION = 0.5


class NoveltyModel(msgspec.Struct, frozen=True):
    """The mean and variance of each per-row value, by cell of direction, amount and activity.

    Comparing a row with its own cell cancels a change in the mix of payments.
    """

    amount_edges: Float64Array
    means: dict[str, Float64Array]
    variances: dict[str, Float64Array]
    """0 for a cell with too few rows."""

    @classmethod
    def fit(cls, history: Rows, is_healthy: BoolArray) -> Self:
        """Fit the model to the rows of `history` that `is_healthy` selects."""
        is_used = is_healthy & history.is_ordinary & history.has_lookback
        edges = np.empty(0)
        if history.transfers.amount is not None and is_used.any():
            amounts = np.nan_to_num(np.abs(history.transfers.amount[is_used][::7]))
            edges = np.quantile(amounts, np.arange(1, _AMOUNT_CLASS_COUNT) / _AMOUNT_CLASS_COUNT)
        model = cls(edges, {}, {})
        for name, (all_values, all_cells) in model._compute_values(history).items():
            values, cells = all_values[is_used], all_cells[is_used]
            counts = np.bincount(cells, minlength=_FINE_CELL_COUNT)
            means, squares = (
                np.bincount(cells, weights, _FINE_CELL_COUNT) / np.maximum(counts, 1)
                for weights in (values, values**2)
            )
            model.means[name] = means
            model.variances[name] = (squares - means**2) * (counts >= _MIN_CELL_ROW_COUNT)
        return model

    def split_strata(self, rows: Rows) -> tuple[BoolArray, BoolArray]:
        """Return the rows with the smaller amounts, and the others.

        A fault affects both strata, whereas a payday or a fraud wave has amounts of its own.
        """
        if rows.transfers.amount is None or not len(self.amount_edges):
            is_small = (rows.endpoint_keys[:, 0] ^ rows.endpoint_keys[:, 1]) >> np.uint64(63) == 0
        else:
            is_small = (
                np.abs(rows.transfers.amount) <= self.amount_edges[_AMOUNT_CLASS_COUNT // 2 - 1]
            )
        return is_small, ~is_small

    def measure_rows(
        self, rows: Rows, strata: tuple[BoolArray, BoolArray], surges: Float64Array
    ) -> dict[str, Moments]:
        """Sum each value's excess over its cell's mean, relative to that mean, per stratum.

        Each slot's relative excess of rows, `surges`, widens its error: a batch of monthly payments
        has pairs that are older than the lookback, and new customers have no history.
        """
        moments = {}
        masks = [rows.is_ordinary & rows.has_lookback & stratum for stratum in strata]
        for name, (values, cells) in self._compute_values(rows).items():
            means, variances = self.means[name], self.variances[name]
            weights = (variances > 0) / np.maximum(means, _MIN_CELL_MEAN)
            residuals = weights[cells] * (values - means[cells])
            # An invented row is a new pair, and has about twice the mean value of dormancy.
            effects = (weights * (1 - means) if name == "new_pairs" else weights > 0)[cells]
            variances = (weights**2 * variances)[cells]
            for index, mask in enumerate(masks):
                exposure = rows.sum_by_slot(effects * mask)
                total = rows.sum_by_slot(residuals * mask)
                # What remains of a deviation accumulates nothing, but shows in the common mode.
                surge_error = np.minimum(2 * surges * exposure, np.abs(total) / _SURGE_DEVIATION)
                variance = rows.sum_by_slot(variances * mask) + surge_error**2
                moments[f"{name}/{index}"] = Moments(total, exposure, variance)
        return moments

    def _compute_values(self, rows: Rows) -> dict[str, tuple[Float64Array, NDArray[np.intp]]]:
        """Return each row's value and cell, by statistic."""
        cells = rows.is_own[:, 0] + 2 * rows.is_own[:, 1]
        if rows.transfers.amount is not None:
            cells += 4 * self.amount_edges.searchsorted(np.abs(rows.transfers.amount))
        levels = _ACTIVITY_EDGES.searchsorted(rows.activities)
        activity_cells = levels[:, 0] * (len(_ACTIVITY_EDGES) + 1) + levels[:, 1]
        products = (rows.activities[:, 0] + 1) * (rows.activities[:, 1] + 1)
        is_new = (rows.is_new_pair & ~rows.has_known_reverse).astype(np.float64)
        return {
            "new_pairs": (is_new, cells + _COARSE_CELL_COUNT * activity_cells),
            "dormant_pairs": (is_new / np.sqrt(np.sqrt(products)), cells),
        }
