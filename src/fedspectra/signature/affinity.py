"""Per-row scores of structure whose mean is 0 if endpoints are paired at random.

A phantom row follows that null model, so a share p of phantoms multiplies each mean by about
1 - p, whatever the mean was. That effect is the same at every bank.
"""

import numpy as np
from numpy.typing import NDArray

from fedspectra.signature.grouping import Floats, Mask
from fedspectra.signature.sampling import SAMPLE_ROW_COUNT, Sample, WeightedSample


def score_structure(sample: WeightedSample) -> dict[str, Floats]:
    """Return a score per row for each statistic. NaN excludes a row."""
    graph, src, dst = sample.graph, sample.transfers.src, sample.transfers.dst
    multiplicity = sample.multiplicity
    other_count = graph.out_degree.take(src) - 1.0
    other_count[other_count == 0] = np.nan
    popularity = graph.in_degree.take(dst) / graph.transfer_count
    other_popularity = sample.sum_by_sender(popularity) - popularity
    partner_popularity = sample.sum_by_sender(popularity / multiplicity)
    partner_popularity -= popularity * (multiplicity == 1)
    expected_reverse = graph.in_degree.take(src) / graph.transfer_count * graph.out_degree.take(dst)
    return {
        "pair_recurrence": (multiplicity > 1) - partner_popularity,
        "pair_collision": (multiplicity - 1 - other_popularity) / other_count,
        "reciprocity": sample.is_reciprocated - expected_reverse / (1 + expected_reverse),
        "sender_activity": _score_activity(sample, src, sample.has_own_src, graph.out_degree),
        "receiver_activity": _score_activity(sample, dst, sample.has_own_dst, graph.in_degree),
        "foreign_rows": score_foreign_rows(sample),
    }


def score_foreign_rows(sample: Sample) -> Floats:
    """Score the rows without an own endpoint, which a wrong join makes of two cross-bank rows."""
    return np.asarray(~sample.has_own_src & ~sample.has_own_dst, np.float64)


def _score_activity(
    sample: WeightedSample, nodes: NDArray[np.uint32], is_own: Mask, degrees: NDArray[np.uint32]
) -> Floats:
    """Score how much busier an own endpoint is, apart from this pair, than a uniform account."""
    graph = sample.graph
    typical = degrees.take(graph.account_nodes[:: graph.account_count // SAMPLE_ROW_COUNT + 1])
    if not typical.any():
        return np.full(len(nodes), np.nan)
    scale = typical.mean()
    others = degrees.take(nodes) - sample.multiplicity
    scores = others / (others + scale) - np.mean(typical / (typical + scale))
    return np.where(is_own, scores, np.nan)
