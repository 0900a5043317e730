"""The `fedsdr` baseline, written from the formulas of FedSDR (Liu and others, CVPR 2026)."""

import math
from collections.abc import Sequence

from fedspectra.detection.detector import Decision
from fedspectra.protocol.manifest import Contribution


def decide_by_degree_laplacian(contributions: Sequence[Contribution]) -> list[Decision]:
    """Return `trust = exp(-suspicion)`, with suspicion the scaled distance from the mean score."""
    scores = [each.scores["degree_laplacian"] for each in contributions]
    counts = [each.account_count for each in contributions]
    mean = math.fsum(score * count for score, count in zip(scores, counts, strict=True)) / sum(
        counts
    )
    distances = [abs(score - mean) for score in scores]
    largest = max(distances) or 1.0
    # `exp` is not correctly rounded, so the digits that may differ between CPUs are dropped.
    return [Decision(each / largest, round(math.exp(-each / largest), 9)) for each in distances]
