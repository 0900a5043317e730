"""From per-row scores to statistics on the scale of `ln(1 + fault rate)`."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.threads import run_concurrently
from fedspectra.protocol.signature import (
    AFFINITY_NAMES,
    CONTRAST_SUFFIX,
    CONTRASTED_NAMES,
    ERROR_SUFFIX,
    Signature,
)
from fedspectra.signature.affinity import score_structure
from fedspectra.signature.energy import score_energy
from fedspectra.signature.mixture import score_mixtures
from fedspectra.signature.redundancy import score_redundancy
from fedspectra.signature.sampling import WeightedSample

T = TypeVar("T")

MIN_ROW_COUNT = 20
"""A mean over fewer rows is noise, and describes individual transfers."""
AFFINITY_FLOOR = 0.005
"""The null models are approximate, so a smaller affinity is not evidence of structure."""


@dataclass(frozen=True)
class _LogAffinity:
    value: float
    influences: Float64Array
    """Each sender's share in the error of `value`."""
    floor_error: float


def merge_concurrently(*functions: Callable[[], dict[str, T]]) -> dict[str, T]:
    """Return the union of the results of `functions`, which run on several threads."""
    return {name: value for part in run_concurrently(*functions) for name, value in part.items()}


def score_rows(sample: WeightedSample, first_row: int) -> dict[str, Float64Array]:
    """Return every per-row score. The costly ones prefer the rows from `first_row` on."""
    return merge_concurrently(
        lambda: score_mixtures(sample, first_row),
        lambda: score_energy(sample, first_row),
        lambda: score_redundancy(sample),
        lambda: score_structure(sample),
    )


def summarize_rows(
    sample: WeightedSample, row_scores: dict[str, Float64Array], is_included: BoolArray
) -> Signature:
    """Return the statistics of the included rows, and the standard error of each affinity."""
    scores: Signature = {"sampled_rows": int(np.count_nonzero(is_included))}
    for name, values in row_scores.items():
        if name in AFFINITY_NAMES:
            if affinity := _estimate_affinity(sample, values, is_included):
                scores |= _format_affinity(name, affinity)
        elif estimate := _estimate_mean(sample, values, is_included):
            mean, influences = estimate
            scores[name] = -math.log1p(-min(mean, 0.99))
            scores[name + ERROR_SUFFIX] = float(np.linalg.norm(influences))
    return scores


def contrast_repeated_pairs(
    sample: WeightedSample, row_scores: dict[str, Float64Array]
) -> Signature:
    """Return each affinity of all rows over that of repeated pairs, as a logarithm."""
    scores: Signature = {}
    for name in row_scores.keys() & CONTRASTED_NAMES:
        overall = _estimate_affinity(sample, row_scores[name], sample.multiplicity > 0)
        repeated = _estimate_affinity(sample, row_scores[name], sample.multiplicity > 1)
        if overall and repeated:
            contrast = _LogAffinity(
                overall.value - repeated.value,
                overall.influences - repeated.influences,
                max(overall.floor_error, repeated.floor_error),
            )
            scores |= _format_affinity(name + CONTRAST_SUFFIX, contrast)
    return scores


def _estimate_mean(
    sample: WeightedSample, values: Float64Array, is_included: BoolArray
) -> tuple[float, Float64Array] | None:
    """Return the weighted mean of the included, scored rows, and each sender's share in its error.

    Return None if those rows are too few.
    """
    row_count, weights, sums = _sum_scored_rows(
        sample.offsets, sample.sender_weights, values, is_included
    )
    if row_count < MIN_ROW_COUNT:
        return None
    mean = float(sums.sum() / weights.sum())
    return mean, (sums - mean * weights) / weights.sum()


@compile_kernel
def _sum_scored_rows(
    offsets: NDArray[np.int64], weights: Float64Array, values: Float64Array, is_included: BoolArray
) -> tuple[int, Float64Array, Float64Array]:
    """Return the number of rows, and their weight and weighted sum per sender."""
    sender_weights, sums = np.empty(len(weights)), np.empty(len(weights))
    row_count = 0
    for sender, weight in enumerate(weights):
        count, total = 0, 0.0
        for row in range(np.uint64(offsets[sender]), np.uint64(offsets[sender + 1])):
            is_scored = is_included[row] & (values[row] == values[row])
            count += is_scored
            total += values[row] if is_scored else 0.0
        sender_weights[sender], sums[sender] = weight * count, weight * total
        row_count += count
    return row_count, sender_weights, sums


def _estimate_affinity(
    sample: WeightedSample, values: Float64Array, is_included: BoolArray
) -> _LogAffinity | None:
    if (estimate := _estimate_mean(sample, values, is_included)) is None:
        return None
    mean, influences = estimate
    floor = math.hypot(np.linalg.norm(influences), AFFINITY_FLOOR)
    # An affinity that noise hides gets a relative error near 1, and so no weight.
    level = math.hypot(max(mean, 0), floor)
    return _LogAffinity(math.log(level), influences / level, (floor / level) ** 2)


def _format_affinity(name: str, affinity: _LogAffinity) -> Signature:
    error = math.hypot(np.linalg.norm(affinity.influences), affinity.floor_error)
    return {name: affinity.value, name + ERROR_SUFFIX: error}
