"""Dirichlet energies of features and amounts, and triangles, against the degree-preserving null.

For centred signals, the null expectation of the Laplacian quadratic form x'Lx minus its value is
twice the sum over edges of x[src] * x[dst]. Each score is one row's term of such a sum, over the
graph itself or over its two-hop graph, which reaches across external nodes.
"""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.signature.grouping import Floats, Mask, find_members, group_rows
from fedspectra.graph.signature.sampling import WeightedSample, hash_pairs
from fedspectra.graph.transfers import Direction
from fedspectra.graph.version import Graph

Signals = NDArray[np.float32]
Nodes = NDArray[np.uint32]

PAIR_COUNT = 1 << 14
FANOUT = 6
SIGNAL_WIDTH = 64
"""More features are summed into this many columns."""
CLIP_DEVIATIONS = 3.0


def score_energies(sample: WeightedSample, first_row: int) -> dict[str, Floats]:
    """Return a score per row, NaN outside `PAIR_COUNT` pairs. Rows from `first_row` go first."""
    graph, pairs, transfers = sample.graph, sample.pairs, sample.transfers
    has_priority = np.bincount(pairs.index, transfers.row >= first_row) > 0
    # Pairs are in the order of their hashes, so a prefix is a uniform sample.
    chosen = np.argsort(~has_priority, kind="stable")[:PAIR_COUNT]
    rows = pairs.first_rows[chosen]
    src, dst = transfers.src[rows], transfers.dst[rows]
    weights = (sample.weights[rows] * pairs.sizes[chosen]).astype(np.float32)
    # Both directions of a pair are in the same half, so that the halves are independent.
    is_odd = (graph.node_keys[src] ^ graph.node_keys[dst]) % 2 == 1
    co_senders = _Neighbors(graph, dst, src, "incoming")
    co_receivers = _Neighbors(graph, src, dst, "outgoing")

    scores = {"triangles": _score_triangles(sample, src, co_senders)}
    if transfers.amount is not None:
        amounts = np.column_stack([transfers.amount[rows], co_senders.amounts.T])
        signals = _standardize(amounts.reshape(-1, 1)).reshape(*amounts.shape, 1).swapaxes(0, 1)
        mean = _average_signals(signals[1:], co_senders.is_valid)
        scores["amount_affinity"] = _correlate(signals[0], mean, weights, is_odd)
    if graph.feature_names and graph.account_count:
        nodes = np.vstack([src, dst, co_senders.nodes, co_receivers.nodes])
        signals, is_account = _read_features(graph, nodes)
        ends = np.where(is_account[:2, :, None], signals[:2], np.float32("nan"))
        ends[:, src == dst] = np.nan
        scores["feature_affinity"] = _correlate(ends[0], ends[1], weights, is_odd)
        two_hop = np.empty((2, len(rows)))
        for side, neighbors in enumerate((co_senders, co_receivers)):
            slots = slice(2 + side * FANOUT, 2 + (side + 1) * FANOUT)
            mean = _average_signals(signals[slots], neighbors.is_valid & is_account[slots])
            two_hop[side] = _correlate(ends[side], mean, weights, is_odd)
        scores["two_hop_affinity"] = np.where(np.isnan(two_hop), two_hop[::-1], two_hop).mean(
            axis=0
        )

    by_pair = np.full((len(scores), len(pairs.sizes)), np.nan)
    by_pair[:, chosen] = list(scores.values())
    return dict(zip(scores, by_pair[:, pairs.index], strict=True))


class _Neighbors:
    """Up to `FANOUT` transfers of each centre, as matrices with one column per centre."""

    def __init__(self, graph: Graph, centers: Nodes, excluded: Nodes, direction: Direction) -> None:
        groups = group_rows(centers)
        found = graph.sample_transfers(
            centers[groups.first_rows], direction, FANOUT, 0, ("amount",)
        )
        starts, stops = found.offsets[groups.index], found.offsets[groups.index + 1]
        slots = starts + np.arange(FANOUT)[:, None]
        transfers = found.transfers.select_rows(np.minimum(slots, stops - 1))
        self.nodes = transfers.src if direction == "incoming" else transfers.dst
        self.amounts = np.zeros(0, np.float32) if transfers.amount is None else transfers.amount
        self.is_valid = (slots < stops) & (self.nodes != excluded) & (self.nodes != centers)


def _score_triangles(sample: WeightedSample, src: Nodes, co_senders: _Neighbors) -> Floats:
    """Score the share of the receiver's other senders that are partners of the sender."""
    graph = sample.graph
    indices = np.nonzero(co_senders.is_valid)[1]
    senders, others = src[indices], co_senders.nodes[co_senders.is_valid]
    partners = np.concatenate([sample.pair_keys[sample.pairs.first_rows], sample.reverse_keys])
    is_linked = find_members(hash_pairs(graph, senders, others), partners)
    expected = sum(
        graph.out_degree[first] / graph.transfer_count * graph.in_degree[second]
        for first, second in ((senders, others), (others, senders))
    )
    counts = co_senders.is_valid.sum(axis=0)
    totals = np.bincount(indices, is_linked - expected / (1 + expected), len(src))
    return np.asarray(totals / np.where(counts > 0, counts, np.nan))


def _correlate(left: Signals, right: Signals, weights: Signals, is_odd: Mask) -> Floats:
    """Return each pair's centred product, with the columns weighted by the other half's mean.

    Noise columns drop out, and a heterophilous column counts like a homophilous one.
    """
    scores = np.full(len(weights), np.nan)
    rows = np.flatnonzero(~np.isnan(left[:, 0] + right[:, 0]))
    left, right, weights, is_odd = left[rows], right[rows], weights[rows], is_odd[rows]
    if is_odd.all() or not is_odd.any():
        return scores
    products = (left - weights @ left / weights.sum()) * (right - weights @ right / weights.sum())
    odd, even = (weights * half @ products / (weights @ half) for half in (is_odd, ~is_odd))
    noise = float(np.square(odd - even).sum()) / np.sqrt(len(odd))
    norm = np.sqrt(max(float(odd @ even), noise, 1e-12))
    scores[rows] = np.where(is_odd, products @ even, products @ odd) / norm
    return scores


def _average_signals(signals: Signals, is_valid: Mask) -> Signals:
    """Return the mean over the valid entries of the first axis; NaN if there is none."""
    counts = is_valid.sum(axis=0, dtype=np.float32)
    counts[counts == 0] = np.nan
    return np.asarray(np.einsum("kp,kpf->pf", is_valid / counts, signals))


def _read_features(graph: Graph, nodes: Nodes) -> tuple[Signals, Mask]:
    """Return the standardized features of `nodes`, and which of the nodes have any."""
    account_rows = graph.account_rows[nodes]
    accounts = group_rows(np.maximum(account_rows, 0).ravel())
    features = _standardize(graph.features[np.maximum(account_rows.flat[accounts.first_rows], 0)])
    if features.shape[1] > SIGNAL_WIDTH:
        columns = [features[:, start::SIGNAL_WIDTH].sum(axis=1) for start in range(SIGNAL_WIDTH)]
        features = _standardize(np.column_stack(columns))
    return features[accounts.index.reshape(nodes.shape)], account_rows >= 0


def _standardize(columns: Signals) -> Signals:
    """Return `columns` with heavy tails compressed, unit variance, and the mean where missing."""
    is_finite = np.isfinite(columns)
    values = np.where(is_finite, columns, np.float32(0))
    values = np.copysign(np.sqrt(np.sqrt(np.abs(values))), values)
    count = np.maximum(is_finite.sum(axis=0), 1)
    values -= (values.sum(axis=0, dtype=np.float64) / count).astype(np.float32)
    values *= is_finite
    deviation = np.sqrt(np.einsum("af,af->f", values, values) / count)
    values /= np.where(deviation > 0, deviation, np.inf).astype(np.float32)
    return np.asarray(np.clip(values, -CLIP_DEVIATIONS, CLIP_DEVIATIONS, out=values))
