"""Inconsistencies that a broken job can leave in a row that it invents."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, UInt32Array, UInt64Array
from fedspectra.graph.transfers import Column, Direction
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.repair.rows import Rows

DEFECT_COUNT = 3
_BANK_COLUMNS: dict[Direction, Column] = {"outgoing": "src_bank", "incoming": "dst_bank"}
_VOTE_COUNT = 5
_NEIGHBOR_COUNT = 128


def find_defects(snapshot: Graph, rows: Rows) -> NDArray[np.uint8]:
    """Return a bit per defect for each of `rows`.

    Bit 0: neither endpoint is an account of the bank. Bit 1: the id is out of the order of the
    surrounding rows. Bit 2: a bank code differs from that in most rows of the same endpoint.
    """
    transfers = snapshot.read_transfers(rows, tuple(_BANK_COLUMNS.values()))
    account_rows = snapshot.account_rows
    is_foreign = (account_rows[transfers.src] < 0) & (account_rows[transfers.dst] < 0)
    is_out_of_order, is_misrouted = np.zeros((2, len(rows)), np.bool_)
    if snapshot.has_column("transfer_key"):
        is_out_of_order = _find_misordered_ids(snapshot.get_column("transfer_key"), rows)
    for nodes, codes in ((transfers.src, transfers.src_bank), (transfers.dst, transfers.dst_bank)):
        if codes is not None:
            is_misrouted |= _find_minority_codes(snapshot, nodes, codes)
    return np.asarray(is_foreign + 2 * is_out_of_order + 4 * is_misrouted, np.uint8)


def _find_minority_codes(
    snapshot: Graph, nodes: UInt32Array, codes: NDArray[np.uint16]
) -> BoolArray:
    """Return whether most sampled rows of each of `nodes` give it a code other than `codes`."""
    votes = np.zeros(len(nodes))
    for direction, column in _BANK_COLUMNS.items():
        offsets, rows, _ = snapshot.sample_rows(nodes, direction, _VOTE_COUNT, seed=0)
        indices = np.repeat(np.arange(len(nodes)), np.diff(offsets))
        is_equal = snapshot.get_column(column)[rows] == codes[indices]
        votes += np.bincount(indices, is_equal - 0.5, len(nodes))
    return votes < 0


@compile_kernel
def _find_misordered_ids(ids: UInt64Array, rows: Rows) -> BoolArray:
    """Return whether the id of each of `rows` is above most later ids, or below most earlier ones.

    Ids without any order give this result for real rows just as often, so it is then no evidence.
    """
    is_misordered = np.empty(len(rows), np.bool_)
    for index in range(len(rows)):
        row, later_count, earlier_count = int(np.int64(rows[index])), 0, 0
        own, earlier = ids[row], ids[max(row - _NEIGHBOR_COUNT, 0) : row]
        later = ids[row + 1 : row + 1 + _NEIGHBOR_COUNT]
        for position in range(len(later)):
            later_count += later[position] < own
        for position in range(len(earlier)):
            earlier_count += earlier[position] > own
        is_misordered[index] = 2 * max(later_count, earlier_count) > _NEIGHBOR_COUNT
    return is_misordered
