"""Per-row scores of structure whose mean is 0 if endpoints are paired at random.

A phantom row follows that null model, so a share p of phantoms multiplies each mean by about
1 - p, whatever the mean was. That effect is the same at every bank.
"""

import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.signature.sampling import Sample, WeightedSample, choose_accounts

NULL_ACCOUNT_COUNT = 1 << 17


def score_structure(sample: WeightedSample) -> dict[str, Float64Array]:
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
        "foreign_rows": score_foreign_rows(sample),
    } | _score_activity(sample)


def _score_activity(sample: Sample) -> dict[str, Float64Array]:
    """Score own endpoints by their rows with other partners, less a uniform account's score."""
    graph, scores = sample.graph, {}
    accounts = choose_accounts(graph, NULL_ACCOUNT_COUNT)
    for name, nodes, is_own, degrees in (
        ("sender_activity", sample.transfers.src, sample.has_own_src, graph.out_degree),
        ("receiver_activity", sample.transfers.dst, sample.has_own_dst, graph.in_degree),
    ):
        if (null_counts := degrees[accounts]).any():
            counts, scale = degrees[nodes] - sample.multiplicity, null_counts.mean()
            expected = np.mean(null_counts / (null_counts + scale))
            scores[name] = np.where(is_own, counts / (counts + scale) - expected, np.nan)
    return scores


def score_foreign_rows(sample: Sample) -> Float64Array:
    """Score the rows without an own endpoint, which a wrong join makes of two cross-bank rows."""
    return np.asarray(~sample.has_own_src & ~sample.has_own_dst, np.float64)
