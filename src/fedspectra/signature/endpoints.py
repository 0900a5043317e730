"""What the rest of the graph says about a row's sender or receiver."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import UInt32Array
from fedspectra.graph.transfers import Direction
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.signature.features import AccountRows, SignalReader, Signals
from fedspectra.signature.grouping import group_rows
from fedspectra.signature.partners import sample_partners

FANOUT = 8
COMPONENT_COUNT = 12
"""Principal components that stand for the features."""
NO_ROW = np.iinfo(np.uint32).max
ACTIVITY_WIDTH = 7


def describe_endpoints(
    graph: Graph, nodes: UInt32Array, rows: UInt32Array, direction: Direction
) -> Signals:
    """Describe `nodes` by their transfers in `direction`, each without its element of `rows`.

    The first `ACTIVITY_WIDTH` columns describe a node's degrees and kinds of partner. The others
    are its features, its partners' mean features and its mean amount.
    """
    groups = group_rows(nodes)
    found = sample_partners(graph, nodes[groups.first_rows], direction, FANOUT)
    transfers = found.transfers
    partners = transfers.src if direction == "incoming" else transfers.dst
    amounts = np.zeros(len(transfers)) if transfers.amount is None else transfers.amount
    partner_rows, (counts, repeat_counts, own_counts, amount_sums) = _summarize_partners(
        groups.index,
        rows,
        found.offsets,
        transfers.row,
        partners,
        graph.account_rows.take(partners),
        scale_amounts(amounts),
    )
    degrees = [graph.out_degree.take(nodes), graph.in_degree.take(nodes)]
    degree, reverse_degree = degrees[::-1] if direction == "incoming" else degrees
    degree = degree - (rows != NO_ROW)
    account_rows = graph.account_rows.take(nodes)
    activity = [
        account_rows >= 0,
        np.log1p(degree),
        np.log1p(reverse_degree),
        1 / (1 + degree),
        1 / (1 + reverse_degree),
        repeat_counts / (counts + 1),
        own_counts / (counts + 1),
    ]
    reader = SignalReader(graph, np.append(account_rows, partner_rows))
    axes = _find_principal_axes(reader.read_signals(reader.scale_rows))
    content = [
        reader.read_signals(account_rows) @ axes,
        reader.sum_signals(partner_rows) @ axes / (own_counts[:, None] + 1),
    ]
    if transfers.amount is not None:
        content.append((amount_sums / (counts + 1))[:, None])
    return np.hstack([np.array(activity, np.float32).T, *content])


def scale_amounts(amounts: NDArray[Any]) -> Signals:
    """Return the centered logarithms of `amounts`, with 0 where one is missing."""
    values = np.log1p(np.abs(amounts))
    is_finite = np.isfinite(values)
    mean = values.sum(where=is_finite) / max(np.count_nonzero(is_finite), 1)
    return np.where(is_finite, values - mean, 0).astype(np.float32)


@compile_kernel
def _summarize_partners(
    groups: NDArray[np.intp],
    excluded_rows: UInt32Array,
    offsets: NDArray[np.int64],
    rows: UInt32Array,
    partners: UInt32Array,
    account_rows: AccountRows,
    amounts: Signals,
) -> tuple[AccountRows, Signals]:
    """Summarize the transfers of each of `groups`, without its element of `excluded_rows`.

    Return the partners' account rows, padded with -1, and four sums per element: transfers, those
    with an earlier one's partner, those with an own account, and amounts.
    """
    partner_rows = np.full((len(groups), FANOUT), -1, np.int32)
    sums = np.zeros((4, len(groups)), np.float32)
    for index in range(len(groups)):
        first, excluded_row = offsets[groups[index]], excluded_rows[index]
        for slot in range(first, offsets[groups[index] + 1]):
            if rows[slot] == excluded_row:
                continue
            is_repeat = False
            for earlier in range(first, slot):
                is_repeat |= (partners[earlier] == partners[slot]) & (rows[earlier] != excluded_row)
            partner_rows[index, slot - first] = account_rows[slot]
            sums[0, index] += 1
            sums[1, index] += is_repeat
            sums[2, index] += account_rows[slot] >= 0
            sums[3, index] += amounts[slot]
    return partner_rows, sums


def _find_principal_axes(signals: Signals) -> Signals:
    if signals.shape[1] <= COMPONENT_COUNT:
        return np.eye(signals.shape[1], dtype=np.float32)
    return np.ascontiguousarray(
        np.linalg.eigh(signals.T @ signals).eigenvectors[:, -COMPONENT_COUNT:]
    )
