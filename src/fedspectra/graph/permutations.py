"""Recognizes two snapshots that differ only in the order of their rows."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.graph.transfers import Column
from fedspectra.graph.version import Graph

_VALUE_COLUMNS: tuple[Column, ...] = ("amount", "timestamp")


class Permutation(NamedTuple):
    """How the rows of a graph correspond to those of a reference graph."""

    reference_accounts: NDArray[np.int64]
    """The reference's row of each account of the graph."""
    transfer_rows: NDArray[np.int64]
    """The graph's row of each transfer in the reference's snapshot."""


def hash_transfers(graph: Graph, columns: Sequence[Column]) -> pl.DataFrame:
    """Return each `row` of the snapshot, with a `hash` of its endpoints' keys and `columns`."""
    rows = graph.slice_transfers(0, graph.snapshot_row_count, columns)
    values: dict[str, Any] = {name: getattr(rows, name) for name in columns}
    values |= {"src": graph.node_keys[rows.src], "dst": graph.node_keys[rows.dst]}
    return pl.DataFrame({"hash": pl.DataFrame(values).hash_rows(), "row": rows.row})


def find_permutation(reference: Graph, graph: Graph) -> Permutation | None:
    """Return None unless `graph` has every value of `reference`'s snapshot that a model reads."""
    columns = [name for name in _VALUE_COLUMNS if reference.has_column(name)]
    if (
        graph.snapshot_row_count != reference.snapshot_row_count
        or columns != [name for name in _VALUE_COLUMNS if graph.has_column(name)]
        or (account_rows := _match_accounts(reference, graph)) is None
    ):
        return None
    if reference.has_column("transfer_key") and graph.has_column("transfer_key"):
        columns.append("transfer_key")
    expected, actual = (
        hash_transfers(each, columns).sort("hash", "row") for each in (reference, graph)
    )
    if not actual["hash"].equals(expected["hash"]):
        return None
    transfer_rows = np.empty(graph.snapshot_row_count, np.int64)
    transfer_rows[expected["row"].to_numpy()] = actual["row"].to_numpy()
    return Permutation(account_rows, transfer_rows)


def _match_accounts(reference: Graph, graph: Graph) -> NDArray[np.int64] | None:
    """Return `Permutation.reference_accounts`, or None if an id, label or feature differs."""
    names = graph.feature_names
    if graph.account_count != reference.account_count or {*reference.feature_names} - {*names}:
        return None
    nodes = reference.find_nodes(graph.node_keys[graph.account_nodes])
    if (nodes < 0).any() or ((rows := reference.account_rows[nodes]) < 0).any():
        return None
    pairs = [(reference.labels, graph.labels), (_get_times(reference), _get_times(graph))]
    for index, name in enumerate(reference.feature_names):
        pairs.append((reference.features[:, index], graph.features[:, names.index(name)]))
    is_equal = all(np.array_equal(left[rows], right, equal_nan=True) for left, right in pairs)
    return rows.astype(np.int64) if is_equal else None


def _get_times(graph: Graph) -> NDArray[Any]:
    times = graph.label_times
    return np.full(graph.account_count, np.nan) if times is None else times
