"""Per-row scores whose mean is 0 under the degree-preserving null model.

A phantom row follows the null model, so a share p of phantoms multiplies each mean by 1 - p,
whatever the mean was. That is the same at every bank.
"""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.signature.grouping import Floats, Groups, find_members, group_rows
from fedspectra.graph.signature.sampling import Sample

FEATURE_CELL_COUNT = 1 << 23
CLIP_DEVIATIONS = 3.0


def score_affinity(sample: Sample) -> dict[str, Floats]:
    """Return a score per row for each statistic that the columns allow. NaN excludes a row."""
    graph, transfers = sample.graph, sample.transfers
    multiplicity = sample.pairs.get_row_sizes()
    other_count = sample.senders.get_row_sizes() - 1
    popularity = graph.in_degree[transfers.dst] / graph.transfer_count
    other_popularity = sample.senders.sum_by_row(popularity) - popularity
    partner_popularity = sample.senders.sum_by_row(popularity / multiplicity)
    with np.errstate(invalid="ignore", divide="ignore"):
        collision = (multiplicity - 1 - other_popularity) / other_count
    is_reciprocated = find_members(sample.pair_keys, sample.reverse_keys)
    expected_reverse = (
        graph.in_degree[transfers.src] / graph.transfer_count * graph.out_degree[transfers.dst]
    )
    scores = {
        "pair_recurrence": (multiplicity > 1)
        - partner_popularity
        + popularity * (multiplicity == 1),
        "pair_collision": np.where(other_count > 0, collision, np.nan),
        "reciprocity": is_reciprocated - expected_reverse / (1 + expected_reverse),
        "feature_affinity": _score_features(sample),
    }
    if transfers.amount is not None:
        scores["amount_affinity"] = _score_amounts(sample, transfers.amount, sample.receivers)
    return scores


def _score_features(sample: Sample) -> Floats:
    """Score the Dirichlet energy of the features: its null expectation minus its value.

    Each feature is weighted by its own score on the other half of the pairs, so noise features
    drop out and a heterophilous feature counts like a homophilous one.
    """
    graph, pairs = sample.graph, sample.pairs
    src, dst = sample.transfers.src[pairs.first_rows], sample.transfers.dst[pairs.first_rows]
    src_rows, dst_rows = graph.account_rows[src], graph.account_rows[dst]
    feature_count = len(graph.feature_names)
    # Pairs are in the order of their hashes, so a prefix is a uniform sample.
    chosen = np.flatnonzero((src_rows >= 0) & (dst_rows >= 0) & (src != dst))
    chosen = chosen[: FEATURE_CELL_COUNT // max(feature_count, 1)]
    scores = np.full(len(src), np.nan)
    is_odd = ((graph.node_keys[src[chosen]] ^ graph.node_keys[dst[chosen]]) & 1) == 1
    if feature_count == 0 or is_odd.all() or not is_odd.any():
        return scores[pairs.index]

    weights = (sample.weights[pairs.first_rows] * pairs.sizes)[chosen].astype(np.float32)
    endpoints = np.concatenate([src_rows[chosen], dst_rows[chosen]])
    accounts = group_rows(endpoints)
    features = _standardize(graph.features[endpoints[accounts.first_rows]])
    left, right = features[accounts.index].reshape(2, len(chosen), feature_count)
    products = (left - weights @ left / weights.sum()) * (right - weights @ right / weights.sum())
    odd, even = (weights * half @ products / (weights @ half) for half in (is_odd, ~is_odd))
    noise = float(np.square(odd - even).sum()) / np.sqrt(feature_count)
    norm = np.sqrt(max(float(odd @ even), noise, 1e-12))
    scores[chosen] = np.where(is_odd, products @ even, products @ odd) / norm
    return scores[pairs.index]


def _score_amounts(sample: Sample, amounts: NDArray[np.float32], nodes: Groups) -> Floats:
    """Score how well a node's transfers with other partners predict a row's amount."""
    values = _standardize(amounts[:, None])[:, 0].astype(np.float64)
    other_count = nodes.get_row_sizes() - sample.pairs.get_row_sizes()
    other_sum = nodes.sum_by_row(values) - sample.pairs.sum_by_row(values)
    prediction = other_sum / (other_count + 1)
    return np.asarray((values - np.average(values, weights=sample.weights)) * prediction)


def _standardize(columns: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return `columns` with heavy tails compressed, unit variance, and the mean where missing."""
    is_finite = np.isfinite(columns)
    values = np.where(is_finite, columns, 0).astype(np.float64)
    count = np.maximum(is_finite.sum(axis=0), 1)
    scale = np.square(np.sqrt(np.abs(values)).sum(axis=0) / count)
    values = np.arcsinh(values / np.where(scale > 0, scale / 4, 1))
    values = (values - values.sum(axis=0) / count) * is_finite
    deviation = np.sqrt(np.square(values).sum(axis=0) / count)
    values /= np.where(deviation > 1e-9, deviation, np.inf)
    return np.asarray(np.clip(values, -CLIP_DEVIATIONS, CLIP_DEVIATIONS), np.float32)
