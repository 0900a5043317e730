"""The Dirichlet energy of the features against the degree-preserving null.

For centered signals, the null expectation of the Laplacian quadratic form x'Lx minus its value is
twice the sum over edges of x[src] * x[dst]. A row's score is its term of that sum.
"""

import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.signature.features import SignalReader, Signals
from fedspectra.signature.sampling import WeightedSample

PAIR_COUNT = 1 << 14


def score_energy(sample: WeightedSample, first_row: int) -> dict[str, Float64Array]:
    """Return a score per row, NaN outside `PAIR_COUNT` pairs. Rows from `first_row` go first."""
    graph, pairs, transfers = sample.graph, sample.pairs, sample.transfers
    chosen = sample.order_pairs(first_row)
    is_internal = sample.has_own_src & sample.has_own_dst & (transfers.src != transfers.dst)
    chosen = chosen[is_internal[pairs.first_rows[chosen]]][:PAIR_COUNT]
    rows = pairs.first_rows[chosen]
    is_odd = sample.split_rows(rows)
    if not graph.feature_names or is_odd.all() or not is_odd.any():
        return {}
    weights = (sample.weights[rows] * pairs.sizes[chosen]).astype(np.float32)
    account_rows = graph.account_rows.take([transfers.src[rows], transfers.dst[rows]])
    left, right = map(SignalReader(graph, account_rows).read_signals, account_rows)
    by_pair = np.full(len(pairs.sizes), np.nan)
    by_pair[chosen] = _correlate_signals(left, right, weights, is_odd)
    return {"feature_affinity": by_pair[pairs.index]}


def _correlate_signals(
    left: Signals, right: Signals, weights: Signals, is_odd: BoolArray
) -> Signals:
    """Return each pair's centered product of `left` and `right`.

    Each feature is weighted by its mean product on the other half of the pairs. So noise drops
    out, and a heterophilous feature counts like a homophilous one.
    """
    products = (left - weights @ left / weights.sum()) * (right - weights @ right / weights.sum())
    odd, even = (weights * half @ products / (weights @ half) for half in (is_odd, ~is_odd))
    noise = float(np.square(odd - even).sum()) / np.sqrt(len(odd))
    norm = np.sqrt(max(float(odd @ even), noise, 1e-12))
    return np.asarray(np.where(is_odd, products @ even, products @ odd) / norm)
