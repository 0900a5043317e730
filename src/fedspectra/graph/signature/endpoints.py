"""What the rest of the graph says about a row's sender or receiver."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.signature.features import SCALE_ROW_COUNT, Signals, read_features
from fedspectra.graph.signature.grouping import group_rows
from fedspectra.graph.transfers import Direction
from fedspectra.graph.version import Graph

FANOUT = 8
COMPONENT_COUNT = 12
"""Principal components that stand for the features."""
NO_ROW = np.iinfo(np.uint32).max
ACTIVITY_WIDTH = 7


def describe_endpoints(
    graph: Graph, nodes: NDArray[np.uint32], rows: NDArray[np.uint32], direction: Direction
) -> Signals:
    """Describe `nodes` by their transfers in `direction`, each without its element of `rows`.

    The first `ACTIVITY_WIDTH` columns describe a node's degrees and kinds of partner. The others
    are its features, its partners' mean features and its mean amount.
    """
    groups = group_rows(nodes)
    found = graph.sample_transfers(nodes[groups.first_rows], direction, FANOUT, 0, ["amount"])
    transfers = found.transfers
    slots = found.offsets[groups.index] + np.arange(FANOUT)[:, None]
    is_valid = slots < found.offsets[groups.index + 1]
    slots[~is_valid] = 0
    is_valid &= transfers.row[slots] != rows
    partners = (transfers.src if direction == "incoming" else transfers.dst)[slots]
    counts = is_valid.sum(axis=0)
    is_repeat = np.zeros_like(is_valid)
    for index in range(1, FANOUT):
        is_repeat[index] = ((partners[:index] == partners[index]) & is_valid[:index]).any(axis=0)

    degrees = [graph.out_degree[nodes], graph.in_degree[nodes]]
    degree, reverse_degree = degrees[::-1] if direction == "incoming" else degrees
    degree = degree - (rows != NO_ROW)
    account_rows = graph.account_rows[np.vstack([nodes, partners])]
    account_rows[1:][~is_valid] = -1
    own_counts = (account_rows[1:] >= 0).sum(axis=0)
    activity = [
        account_rows[0] >= 0,
        np.log1p(degree),
        np.log1p(reverse_degree),
        1 / (1 + degree),
        1 / (1 + reverse_degree),
        (is_repeat & is_valid).sum(axis=0) / (counts + 1),
        own_counts / (counts + 1),
    ]
    signals, indices = read_features(graph, account_rows)
    signals = _project_signals(signals)
    partner_sums = sum(signals.take(each, axis=0) for each in indices[1:])
    content = [signals[indices[0]], partner_sums / (own_counts[:, None] + 1)]
    if transfers.amount is not None:
        amounts = scale_amounts(transfers.amount)[slots]
        content.append((amounts * is_valid).sum(axis=0) / (counts + 1))
    return np.column_stack([each.astype(np.float32) for each in (*activity, *content)])


def scale_amounts(amounts: NDArray[Any]) -> Signals:
    """Return the centered logarithms of `amounts`, with 0 where one is missing."""
    values = np.log1p(np.abs(amounts))
    is_finite = np.isfinite(values)
    mean = values.sum(where=is_finite) / max(np.count_nonzero(is_finite), 1)
    return np.where(is_finite, values - mean, 0).astype(np.float32)


def _project_signals(signals: Signals) -> Signals:
    if signals.shape[1] <= COMPONENT_COUNT:
        return signals
    spaced = signals[:: len(signals) // SCALE_ROW_COUNT + 1]
    return np.asarray(
        signals @ np.linalg.eigh(spaced.T @ spaced).eigenvectors[:, -COMPONENT_COUNT:]
    )
