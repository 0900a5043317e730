"""Estimates the bank's effect in each slot, from the references that agree with each other."""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import BoolArray, FloatArray
from fedspectra.reconciliation.pairs import Pairs

MIN_DISPERSION = 0.01
PAIR_ERROR = 0.005
PAIR_ERROR_PER_DISPERSION = 0.15
"""With `PAIR_ERROR`, the standard deviation of a very large pair's effect. It bounds its weight."""
MAX_PAIR_SURGE = 2.5
"""A pair's rows beyond this multiple of its usual share are a file."""
MAX_UNMATCHED = 1.75
"""A pair does not reconcile if its counts normally differ by more: a factor of about 5."""
REFERENCE_DEVIATION = 3.0
"""A reference that differs from the others by this many standard errors has half of its weight."""
MAX_SCATTER_TERM = 5.0
"""The largest squared deviation that one pair adds to the scatter."""
CHANCE_ROW_COUNT = 1.0
CHANCE_DEVIATION = 1.3
"""A difference beyond this many standard errors and `CHANCE_ROW_COUNT` widens the bank's error."""
EXTRAPOLATION_ERROR = 0.2
"""The standard error of an effect, per share of the slot that has not elapsed."""


class PairModel(NamedTuple):
    """What is normal for each pair, by [reference, direction, 1]."""

    factors: FloatArray
    """`own / factor = mirror * factor` is normal."""
    timings: FloatArray
    """What the booking times add to the dispersion that the factor implies."""
    mean_sizes: FloatArray


class ScaledPairs(NamedTuple):
    """`Pairs` after the normal ratios, by [reference, direction, slot]."""

    differences: FloatArray
    sizes: FloatArray
    dispersions: FloatArray
    """The normal variance of the difference over the size."""


class Comparison(NamedTuple):
    """By [direction, slot]. A variance is huge where nothing could be compared."""

    effects: FloatArray
    variances: FloatArray
    scatters: FloatArray
    """The dispersion of the pairs around the effect, less the normal one."""
    scatter_variances: FloatArray
    activities: FloatArray
    """The references' rows with the bank, over their usual number."""
    posting_shares: FloatArray
    """The share of the references that post a batch of the mirror's rows."""


def scale_pairs(pairs: Pairs, model: PairModel) -> ScaledPairs:
    """Return `pairs` scaled by the normal ratios of `model`."""
    own, mirror = pairs.own / model.factors, pairs.mirror * model.factors
    # Rows that only one side books in the slot vary like a Poisson count.
    unmatched = np.abs(model.factors - 1 / model.factors)
    is_usable = unmatched < MAX_UNMATCHED
    sizes, differences = (own + mirror) / 2 * is_usable, (own - mirror) * is_usable
    normal = np.maximum(unmatched + model.timings, 0.8 * unmatched + MIN_DISPERSION)
    dispersions = normal * np.maximum(pairs.own_scales, pairs.mirror_scales)
    dispersions += np.abs(pairs.own_scales - pairs.mirror_scales)
    dispersions += np.square(PAIR_ERROR + PAIR_ERROR_PER_DISPERSION * normal) * sizes
    # One customer's file, which the two banks often book at different times, is no evidence.
    usual = model.mean_sizes * pairs.is_known
    activities = (sizes - np.abs(differences) / 2).sum(axis=0) / (usual.sum(axis=0) + 1e-3)
    excess = np.maximum(sizes - MAX_PAIR_SURGE * (usual * np.maximum(activities, 0.5) + 1), 0)
    return ScaledPairs(differences, sizes, dispersions + excess * excess / (sizes + 1))


def compare_pairs(
    pairs: Pairs, scaled: ScaledPairs, model: PairModel, is_excluded: BoolArray | bool = False
) -> Comparison:
    """Return the bank's effects against the references that post no batch and are not excluded."""
    differences, sizes, dispersions = scaled
    priors = pairs.priors * (pairs.is_regular & ~np.asarray(is_excluded))
    variances, precisions = dispersions * sizes, np.reciprocal(dispersions)
    weights = _find_agreeing_references(scaled, priors)

    def sum_pairs(values: FloatArray, weights: FloatArray = weights) -> FloatArray:
        return np.asarray(np.einsum("rdt,rdt->dt", weights, values))

    precision, size = sum_pairs(precisions * sizes) + 1e-6, sum_pairs(sizes)
    means = sum_pairs(precisions * differences) / precision
    residuals = np.abs(differences - means * sizes)
    # Rows come in files and sessions, so one reference must not make an effect significant.
    chances = CHANCE_ROW_COUNT + CHANCE_DEVIATION * np.sqrt(variances)
    outliers = np.square(np.maximum(residuals - chances, 0) * precisions * weights).sum(axis=0)
    magnitudes = np.maximum(np.abs(differences) - chances, 0) * precisions * weights
    largest = magnitudes.max(axis=0)
    others = np.sqrt((np.square(magnitudes).sum(axis=0) - largest**2).clip(0))
    excess = np.maximum(outliers, (largest - others).clip(0) ** 2)

    dampings = 1 / (variances + 1)
    normal_scatters, exposure = variances * dampings, sum_pairs(dampings * sizes, priors) + 1e-6
    scatters = [
        sum_pairs(np.minimum(each**2 * dampings, MAX_SCATTER_TERM) - normal_scatters, priors)
        for each in (residuals, differences)
    ]
    open_shares = 1 - 1 / pairs.own_scales
    late_shares = sum_pairs(precisions * sizes * pairs.late_shares) / precision
    posting_counts = (pairs.is_posting * pairs.priors).sum(axis=0)
    return Comparison(
        effects=means - means.clip(0, late_shares),
        variances=(precision + excess) / precision**2
        + (0.5 / (size + 1e-3)) ** 2
        + late_shares**2
        + (EXTRAPOLATION_ERROR * open_shares) ** 2,
        scatters=np.minimum(*scatters) / exposure,
        scatter_variances=(sum_pairs(normal_scatters * (normal_scatters + 1), priors) + 1)
        / exposure**2
        + open_shares**2,
        activities=size * (1 - means / 2) / ((weights * model.mean_sizes).sum(axis=0) + 1e-3),
        posting_shares=((posting_counts - 1).clip(0) / (pairs.is_known.sum(axis=0) + 1)),
    )


def compute_total_effects(pairs: Pairs, scaled: ScaledPairs) -> FloatArray:
    """Return the effects [direction, slot] of the sums over all references that are not flagged."""
    differences, sizes = ((pairs.priors * each).sum(axis=0) for each in scaled[:2])
    return np.asarray(differences / (sizes + 1))


def compute_weighted_median(values: FloatArray, weights: FloatArray) -> FloatArray:
    """Return the median along the first axis."""
    order = values.argsort(axis=0)
    totals = np.take_along_axis(np.broadcast_to(weights, values.shape), order, 0).cumsum(axis=0)
    index = (totals < totals[-1] / 2).sum(axis=0, keepdims=True)
    return np.asarray(np.take_along_axis(values, np.take_along_axis(order, index, 0), 0)[0])


def get_shared_effect(effects: FloatArray) -> FloatArray:
    """Return the part that all of `effects` on the last axis have: 0 if their signs differ."""
    return np.asarray(np.maximum(effects.min(axis=-1), 0) + np.minimum(effects.max(axis=-1), 0))


def _find_agreeing_references(scaled: ScaledPairs, priors: FloatArray) -> FloatArray:
    """Return `priors`, lowered for each pair whose effect is far from that of the others.

    The bank's fault moves all pairs alike. A reference's fault or batch moves only its own pair.
    """
    differences, sizes, dispersions = scaled
    weights = priors
    for _ in range(3):
        precisions = weights / dispersions
        effects = np.einsum("rdt,rdt->dt", precisions, differences)
        effects /= np.einsum("rdt,rdt->dt", precisions, sizes) + 1e-12
        variances = (dispersions + np.abs(effects)) * sizes + 1
        ratios = np.square(differences - effects * sizes) / (REFERENCE_DEVIATION**2 * variances)
        weights = priors / (1 + ratios * ratios)
    return weights
