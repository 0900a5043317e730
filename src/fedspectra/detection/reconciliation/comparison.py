"""Attributes the differences of one slot's pairs to banks."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, Int64Array
from fedspectra.detection.reconciliation.pairs import SIGNS, Pairs, sum_counterparties
from fedspectra.detection.reconciliation.state import PairState
from fedspectra.protocol.totals import CREDIT, DEBIT

REFERENCE_DEVIATION = 3.0
"""A bank whose effect has this many standard errors has half of its weight as a reference."""
MIN_REFERENCE_ERROR = 0.005
ITERATION_COUNT = 6
SILENT_ROW_COUNT = 3.5
"""A counterparty with more `PairState.silent_rows` toward a bank is no reference for it."""
MAX_SCATTER_TERM = 5.0
"""The largest squared deviation that one pair adds to its bank's scatter."""
CHANCE_ROW_COUNT = 1.0
CHANCE_DEVIATION = 1.3
"""A difference beyond this many standard errors and `CHANCE_ROW_COUNT` widens its bank's error."""


class Comparison(NamedTuple):
    """One period by [bank, direction]. A variance is huge where nothing could be compared."""

    effects: Float32Array
    variances: Float32Array
    scatters: Float32Array
    """The dispersion of the bank's pairs around its effect, less the normal one."""
    scatter_variances: Float32Array
    activities: Float32Array
    """The counterparties' rows with the bank, over their rows in the baseline."""
    weights: Float32Array
    """From 0 to 1: how far the bank serves as a reference for its counterparties."""


def compare_pairs(
    state: PairState, pairs: Pairs, priors: Float32Array, dissenters: Int64Array
) -> Comparison:
    """Return each bank's effect against the counterparties that agree with the consortium.

    `priors` has each bank's largest weight as such a counterparty. `dissenters` is from
    `find_dissenters`.
    """
    weights = _find_references(pairs, priors)
    differences, sizes, dispersions = pairs
    variances, precisions = dispersions * sizes, np.reciprocal(dispersions)
    chances, dampings = (
        CHANCE_ROW_COUNT + CHANCE_DEVIATION * np.sqrt(variances),
        1 / (variances + 1),
    )
    magnitudes = np.maximum(np.abs(differences) - chances, 0) * precisions
    normal_scatters = variances * dampings
    totals, exposures = precisions * differences, dampings * sizes

    def compare_direction(direction: int) -> list[Float32Array]:
        """Return the fields of `Comparison`. The banks are on axis `direction` of the pairs."""
        axis, banks = 1 - direction, np.flatnonzero(dissenters >= 0)
        is_active = state.silent_rows[axis] < SILENT_ROW_COUNT
        pair_weights = is_active * np.expand_dims(weights[:, axis], direction)
        np.moveaxis(pair_weights, direction, 0)[banks, dissenters[banks]] = 0

        def sum_pairs(values: NDArray[np.floating]) -> Any:
            return np.einsum(pair_weights, [0, 1], values, [0, 1], [direction]).astype(np.float64)

        precision, size = sum_pairs(precisions * sizes) + 1e-9, sum_pairs(sizes)
        means, exposure = sum_pairs(totals) / precision, sum_pairs(exposures) + 1e-9
        residuals = np.abs(differences - np.expand_dims(means.astype(np.float32), axis) * sizes)
        # Rows come in files and sessions, so one counterparty must not make an effect significant,
        # nor scatter the others by moving their mean.
        outliers = np.square(np.maximum(residuals - chances, 0) * precisions) * pair_weights
        largest = (weighted := pair_weights * magnitudes).max(axis=axis)
        others = np.sqrt((sum_pairs(weighted * magnitudes) - largest**2).clip(0))
        excess = np.maximum(sum_pairs(outliers), (largest - others).clip(0) ** 2)
        scatters = [
            sum_pairs(np.minimum(np.square(each) * dampings, MAX_SCATTER_TERM) - normal_scatters)
            for each in (residuals, differences)
        ]
        effects = SIGNS[direction] * means
        return [
            effects,
            (precision + excess) / precision**2 + (0.5 / (size + 1e-3)) ** 2,
            np.minimum(*scatters) / exposure,
            (sum_pairs(normal_scatters * (normal_scatters + 1)) + 1) / exposure**2,
            size * (1 - effects / 2) / (sum_pairs(state.pair_sums[CREDIT]) + 1),
            weights[:, direction],
        ]

    return Comparison(*np.stack([*map(compare_direction, (DEBIT, CREDIT))], -1, dtype=np.float32))


def _find_references(pairs: Pairs, priors: Float32Array) -> Float32Array:
    """Return `Comparison.weights`, which are at most `priors`.

    A fault or a batch posting moves one bank much and each counterparty a little. So weights that
    fall with a bank's effect converge to the banks that agree with each other.
    """
    totals, precisions = pairs.differences / pairs.dispersions, pairs.sizes / pairs.dispersions
    weights = prior = np.repeat(priors[:, None], 2, axis=1).astype(np.float32)
    for _ in range(ITERATION_COUNT):
        precision = sum_counterparties(precisions, weights) + 1e-20
        if weights is prior:
            errors = np.sqrt(1 / precision + MIN_REFERENCE_ERROR**2)
        effects = SIGNS * sum_counterparties(totals, weights) / precision
        weights = np.divide(prior, 1 + (effects / (REFERENCE_DEVIATION * errors)) ** 4)
    return weights
