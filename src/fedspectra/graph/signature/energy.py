"""Dirichlet energies of the features against the degree-preserving null.

For centered signals, the null expectation of the Laplacian quadratic form x'Lx minus its value is
twice the sum over edges of x[src] * x[dst]. Each score is one row's term of such a sum, over the
graph itself or over its two-hop graph, which reaches across external nodes.
"""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import run_concurrently
from fedspectra.graph.signature.grouping import Floats, Mask, group_rows
from fedspectra.graph.signature.sampling import WeightedSample
from fedspectra.graph.transfers import Direction
from fedspectra.graph.version import Graph

Signals = NDArray[np.float32]
Nodes = NDArray[np.uint32]
AccountRows = NDArray[np.int32]

PAIR_COUNT = 1 << 14
FANOUT = 6
SIGNAL_WIDTH = 64
"""More features are summed into this many columns."""
SCALE_ACCOUNT_COUNT = 1 << 12
"""Accounts from which the features' means and deviations are estimated."""
CLIP_DEVIATIONS = 3.0


def score_energies(sample: WeightedSample, first_row: int) -> dict[str, Floats]:
    """Return a score per row, NaN outside `PAIR_COUNT` pairs. Rows from `first_row` go first."""
    graph, pairs, transfers = sample.graph, sample.pairs, sample.transfers
    if not graph.feature_names or not graph.account_count:
        return {}
    has_priority = np.bincount(pairs.index, transfers.row >= first_row) > 0
    # Pairs are in the order of their hashes, so a prefix is a uniform sample.
    chosen = np.argsort(~has_priority, kind="stable")[:PAIR_COUNT]
    rows = pairs.first_rows[chosen]
    src, dst = transfers.src[rows], transfers.dst[rows]
    weights = (sample.weights[rows] * pairs.sizes[chosen] * (src != dst)).astype(np.float32)
    # Both directions of a pair are in the same half, so that the halves are independent.
    is_odd = (graph.node_keys[src] ^ graph.node_keys[dst]) % 2 == 1
    ends = graph.account_rows[np.stack([src, dst])]
    co_senders = _sample_neighbors(graph, dst, src, "incoming")
    co_receivers = _sample_neighbors(graph, src, dst, "outgoing")
    signals, indices = _read_features(graph, np.vstack([ends, co_senders, co_receivers]))

    def correlate(left: slice, right: slice) -> Floats:
        return _correlate_signals(signals, indices[left], indices[right], weights, is_odd)

    direct, by_senders, by_receivers = run_concurrently(
        lambda: correlate(slice(0, 1), slice(1, 2)),
        lambda: correlate(slice(0, 1), slice(2, 2 + FANOUT)),
        lambda: correlate(slice(1, 2), slice(2 + FANOUT, None)),
    )
    two_hop = np.stack([by_senders, by_receivers])
    by_pair = np.full((2, len(pairs.sizes)), np.nan)
    by_pair[:, chosen] = direct, np.where(np.isnan(two_hop), two_hop[::-1], two_hop).mean(axis=0)
    return {
        "feature_affinity": by_pair[0, pairs.index],
        "two_hop_affinity": by_pair[1, pairs.index],
    }


def _sample_neighbors(
    graph: Graph, centers: Nodes, excluded: Nodes, direction: Direction
) -> AccountRows:
    """Return the accounts of up to `FANOUT` transfers, one column per center, padded with -1."""
    groups = group_rows(centers)
    found = graph.sample_transfers(centers[groups.first_rows], direction, FANOUT, 0, ())
    starts, stops = found.offsets[groups.index], found.offsets[groups.index + 1]
    slots = starts + np.arange(FANOUT)[:, None]
    neighbors = found.transfers.src if direction == "incoming" else found.transfers.dst
    nodes = neighbors[np.minimum(slots, stops - 1)]
    is_valid = (slots < stops) & (nodes != excluded) & (nodes != centers)
    return np.where(is_valid, graph.account_rows[nodes], -1)


def _correlate_signals(
    signals: Signals, left: AccountRows, right: AccountRows, weights: Signals, is_odd: Mask
) -> Floats:
    """Return, per column, the centered product of the mean signals of `left` and of `right`.

    Each feature is weighted by its mean product on the other half of the pairs. So noise drops
    out, and a heterophilous feature counts like a homophilous one.
    """
    scores = np.full(len(weights), np.nan)
    chosen = np.flatnonzero((left >= 0).any(axis=0) & (right >= 0).any(axis=0) & (weights > 0))
    weights, is_odd = weights[chosen], is_odd[chosen]
    if is_odd.all() or not is_odd.any():
        return scores
    products = np.ones((len(chosen), signals.shape[1]), np.float32)
    for indices in (left[:, chosen], right[:, chosen]):
        means = (
            sum(signals.take(row, axis=0) for row in indices)
            / (indices >= 0).sum(axis=0, dtype=np.float32)[:, None]
        )
        products *= means - weights @ means / weights.sum()
    odd, even = (weights * half @ products / (weights @ half) for half in (is_odd, ~is_odd))
    noise = float(np.square(odd - even).sum()) / np.sqrt(len(odd))
    norm = np.sqrt(max(float(odd @ even), noise, 1e-12))
    scores[chosen] = np.where(is_odd, products @ even, products @ odd) / norm
    return scores


def _read_features(graph: Graph, account_rows: AccountRows) -> tuple[Signals, AccountRows]:
    """Return standardized features, and `account_rows` as indices of them. Index -1 has zeros."""
    is_account = account_rows >= 0
    distinct_rows, inverse = np.unique(account_rows[is_account], return_inverse=True)
    indices = np.full_like(account_rows, -1)
    indices[is_account] = inverse
    signals = _standardize_columns(graph.features.take(distinct_rows, axis=0))
    if signals.shape[1] > SIGNAL_WIDTH:
        columns = [signals[:, start::SIGNAL_WIDTH].sum(axis=1) for start in range(SIGNAL_WIDTH)]
        signals = _standardize_columns(np.column_stack(columns))
    return np.pad(signals, ((0, 1), (0, 0))), indices


def _standardize_columns(values: Signals) -> Signals:
    """Return `values` with heavy tails compressed, unit variance, and the mean where missing."""
    values = np.copysign(np.sqrt(np.sqrt(np.abs(values))), values)
    spaced = values[:: len(values) // SCALE_ACCOUNT_COUNT + 1].astype(np.float64)
    is_finite = np.isfinite(spaced)
    count = np.maximum(is_finite.sum(axis=0), 1)
    mean = spaced.sum(axis=0, where=is_finite) / count
    deviation = np.sqrt(np.square(spaced - mean).sum(axis=0, where=is_finite) / count)
    values -= mean.astype(np.float32)
    values /= np.where(deviation > 0, deviation, 1).astype(np.float32)
    values[np.isnan(values)] = 0
    return np.asarray(np.clip(values, -CLIP_DEVIATIONS, CLIP_DEVIATIONS, out=values))
