"""From per-row scores to statistics on the scale of `ln(1 + fault rate)`."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel, run_concurrently
from fedspectra.graph.signature.affinity import score_structure
from fedspectra.graph.signature.energy import score_energy
from fedspectra.graph.signature.grouping import Floats, Mask
from fedspectra.graph.signature.mixture import score_mixtures
from fedspectra.graph.signature.redundancy import score_redundancy
from fedspectra.graph.signature.sampling import WeightedSample
from fedspectra.protocol.signature import (
    AFFINITY_NAMES,
    CONTRAST_SUFFIX,
    CONTRASTED_NAMES,
    ERROR_SUFFIX,
    Signature,
)

T = TypeVar("T")

MIN_ROW_COUNT = 20
"""A mean over fewer rows is noise, and describes individual transfers."""
AFFINITY_FLOOR = 0.005
"""The null models are approximate, so a smaller affinity is not evidence of structure."""


class _Estimate(NamedTuple):
    row_count: int
    mean: float
    error: float
    influences: Floats
    """Each sender's share in `error`."""


@dataclass(frozen=True)
class _LogAffinity:
    estimate: _Estimate
    level: float
    floor_error: float


def merge_concurrently(*functions: Callable[[], dict[str, T]]) -> dict[str, T]:
    """Return the union of the results of `functions`, which run on several threads."""
    return {name: value for part in run_concurrently(*functions) for name, value in part.items()}


def score_rows(sample: WeightedSample, first_row: int) -> dict[str, Floats]:
    """Return every per-row score. The costly ones prefer the rows from `first_row` on."""
    return merge_concurrently(
        lambda: score_mixtures(sample, first_row),
        lambda: score_energy(sample, first_row),
        lambda: score_redundancy(sample),
        lambda: score_structure(sample),
    )


def summarize_rows(
    sample: WeightedSample, row_scores: dict[str, Floats], is_included: Mask
) -> Signature:
    """Return the statistics of the included rows, and the standard error of each affinity."""
    scores: Signature = {"sampled_rows": int(np.count_nonzero(is_included))}
    for name, values in row_scores.items():
        if name in AFFINITY_NAMES:
            if affinity := _estimate_affinity(sample, values, is_included):
                error = affinity.estimate.error / affinity.level
                scores[name] = math.log(affinity.level)
                scores[name + ERROR_SUFFIX] = math.hypot(error, affinity.floor_error)
        elif estimate := _estimate_mean(sample, values, is_included):
            scores[name] = -math.log1p(-min(estimate.mean, 0.99))
            scores[name + ERROR_SUFFIX] = estimate.error
    return scores


def contrast_repeated_pairs(sample: WeightedSample, row_scores: dict[str, Floats]) -> Signature:
    """Return each affinity of all rows over that of repeated pairs, as a logarithm."""
    scores: Signature = {}
    is_row, is_repeated = sample.multiplicity > 0, sample.multiplicity > 1
    for name in row_scores.keys() & CONTRASTED_NAMES:
        overall = _estimate_affinity(sample, row_scores[name], is_row)
        repeated = _estimate_affinity(sample, row_scores[name], is_repeated)
        if overall and repeated:
            influences = [each.estimate.influences / each.level for each in (overall, repeated)]
            scores[name + CONTRAST_SUFFIX] = math.log(overall.level / repeated.level)
            scores[name + CONTRAST_SUFFIX + ERROR_SUFFIX] = math.hypot(
                np.linalg.norm(influences[0] - influences[1]),
                max(overall.floor_error, repeated.floor_error),
            )
    return scores


def _estimate_mean(sample: WeightedSample, values: Floats, is_included: Mask) -> _Estimate | None:
    """Return the weighted mean of the included, scored rows, or None if those are too few."""
    estimate = _average_scored_rows(sample.offsets, sample.sender_weights, values, is_included)
    return estimate if estimate.row_count >= MIN_ROW_COUNT else None


@compile_kernel
def _average_scored_rows(
    offsets: NDArray[np.int64], weights: Floats, values: Floats, is_included: Mask
) -> _Estimate:
    sender_weights, sums = np.empty(len(weights)), np.empty(len(weights))
    row_count, total_weight, total_sum = 0, 0.0, 0.0
    for sender, weight in enumerate(weights):
        count, total = 0, 0.0
        for row in range(np.uint64(offsets[sender]), np.uint64(offsets[sender + 1])):
            is_scored = is_included[row] & (values[row] == values[row])
            count += is_scored
            total += values[row] if is_scored else 0.0
        sender_weights[sender], sums[sender] = weight * count, weight * total
        row_count += count
        total_weight += sender_weights[sender]
        total_sum += sums[sender]
    mean, variance, influences = total_sum / total_weight, 0.0, np.empty(len(weights))
    for sender in range(len(weights)):
        influences[sender] = (sums[sender] - mean * sender_weights[sender]) / total_weight
        variance += influences[sender] ** 2
    return _Estimate(row_count, mean, math.sqrt(variance), influences)


def _estimate_affinity(
    sample: WeightedSample, values: Floats, is_included: Mask
) -> _LogAffinity | None:
    if (estimate := _estimate_mean(sample, values, is_included)) is None:
        return None
    floor = math.hypot(estimate.error, AFFINITY_FLOOR)
    # An affinity that noise hides gets a relative error near 1, and so no weight.
    level = math.hypot(max(estimate.mean, 0), floor)
    return _LogAffinity(estimate, level, (floor / level) ** 2)
