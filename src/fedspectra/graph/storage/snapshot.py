"""A loaded snapshot: its arrays, and the values derived from them on first use."""

from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float64Array
from fedspectra.graph.index.account_rows import AccountRows
from fedspectra.graph.index.adjacency import Adjacency, Segment
from fedspectra.graph.index.content_sample import get_hash_cache
from fedspectra.graph.index.newest import compute_max_times, find_latest_time
from fedspectra.graph.index.node_table import MISSING, NodeTable
from fedspectra.graph.index.row_index import RowIndex
from fedspectra.graph.memory import estimate_client_bytes
from fedspectra.graph.storage.account_ids import AccountIds
from fedspectra.graph.storage.account_values import AccountValues, load_account_values
from fedspectra.graph.storage.arrays import ArrayStorage
from fedspectra.graph.storage.labels import (
    CompactLabels,
    LabelRows,
    Labels,
    apply_label_rows,
    compact_labels,
    select_latest_rows,
)
from fedspectra.graph.storage.layout import IndexLayout, SnapshotLayout, iter_references
from fedspectra.graph.transfers import ROUTING_COLUMNS, Direction

ENDPOINT_COLUMNS: dict[Direction, str] = {"outgoing": "src", "incoming": "dst"}
PARTNER_COLUMNS: dict[Direction, str] = {"outgoing": "dst", "incoming": "src"}


@dataclass
class NodeIndexes:
    """What a snapshot builds on first use, unless its builder or predecessor has passed it on."""

    node_table: NodeTable | None = None
    account_rows: AccountRows | None = None
    account_values: AccountValues | None = None
    labels: CompactLabels | None = None


class LoadedSnapshot:
    """Holds every array open, so it stays valid after its files are compacted or deleted."""

    def __init__(
        self, layout: SnapshotLayout, storage: ArrayStorage, indexes: NodeIndexes | None = None
    ) -> None:
        self.layout = layout
        self.arrays = {array: storage.load_array(array) for array in iter_references(layout)}
        self.node_keys: NDArray[np.uint64] = self.arrays[layout.node_keys]
        self.account_nodes: NDArray[np.uint32] = self.arrays[layout.accounts.nodes]
        self.indexes = indexes or NodeIndexes()
        self.indexes.account_values = self.indexes.account_values or load_account_values(
            storage, layout.accounts
        )
        self.account_values = self.indexes.account_values
        self.columns: dict[str, NDArray[Any]] = {
            name: self.arrays[array][layout.transfers.expired_count :]
            for name, array in layout.transfers.columns.items()
        }

    @cached_property
    def client_bytes(self) -> int:
        """The memory that a client of this snapshot needs, without its scorer.

        Expired rows, `ROUTING_COLUMNS` and label times need not stay in the page cache: only
        their end is read often, and the rest seldom and in order.
        """
        excluded = {*self.layout.transfers.columns.values(), self.layout.accounts.label_times}
        arrays = [values for array, values in self.arrays.items() if array not in excluded]
        arrays += [values for name, values in self.columns.items() if name not in ROUTING_COLUMNS]
        cached_bytes = sum(values.nbytes for values in arrays)
        return estimate_client_bytes(cached_bytes, len(self.node_keys), len(self.account_nodes))

    def inherit_indexes(self, earlier: "LoadedSnapshot") -> None:
        """Extend the indexes of `earlier`, unless the nodes were renumbered or another has done so.

        Only one thread at a time may call this.
        """
        own, other, table = self.layout, earlier.layout, earlier.indexes.node_table
        node_count, account_count = len(earlier.node_keys), len(earlier.account_nodes)
        is_extension = own.node_keys.name == other.node_keys.name and not self.indexes.node_table
        if is_extension and table and table.node_count == node_count:
            table.assign_nodes(self.node_keys[node_count:])
            self.indexes.node_table = table
            if own.accounts.nodes.name == other.accounts.nodes.name:
                rows = earlier.get_account_index().create_successor()
                rows.add_nodes(len(self.node_keys))
                rows.add_accounts(self.account_nodes[account_count:], account_count)
                self.indexes.account_rows = rows
        if self._has_same_labels(earlier):
            self.indexes.labels = earlier.indexes.labels

    def _has_same_labels(self, earlier: "LoadedSnapshot") -> bool:
        """Return True if at most account updates without a new label or conflict came between."""
        own, other = (
            (each.accounts.nodes, each.accounts.labels, each.accounts.label_times, each.labels)
            for each in (self.layout, earlier.layout)
        )
        updates = self.layout.accounts.updates
        rows = self.arrays[updates.rows] if updates else slice(0)
        values, others = self.account_values, earlier.account_values
        return (
            own == other
            and np.array_equal(self.read_undecided_keys(), earlier.read_undecided_keys())
            and np.array_equal(values.labels[rows], others.labels[rows])
            and (
                values.label_times is None
                or others.label_times is None
                or values.label_times[rows].tobytes() == others.label_times[rows].tobytes()
            )
        )

    def find_nodes(self, keys: NDArray[np.uint64]) -> NDArray[np.int32]:
        """Return the node of each key, or -1."""
        nodes = self.get_node_table().find_nodes(keys)
        # Later snapshots share the table and add to it.
        nodes[nodes >= len(self.node_keys)] = MISSING
        return nodes.view(np.int32)

    @property
    def account_rows(self) -> NDArray[np.int32]:
        return self.get_account_index().values

    def get_account_index(self) -> AccountRows:
        if self.indexes.account_rows is None:
            self.indexes.account_rows = AccountRows.from_nodes(
                self.account_nodes, len(self.node_keys)
            )
        return self.indexes.account_rows

    def get_node_table(self) -> NodeTable:
        if self.indexes.node_table is None:
            self.indexes.node_table = NodeTable.from_distinct_keys(self.node_keys)
        return self.indexes.node_table

    @property
    def labels(self) -> CompactLabels:
        if self.indexes.labels is None:
            self.indexes.labels = compact_labels(self.compute_labels())
        return self.indexes.labels

    def compute_labels(self) -> Labels:
        (_, classes, times), table = self.account_values, self.layout.labels
        if times is None and table and table.label_times:
            times = np.full(len(classes), np.nan)
        labels = Labels(classes, times)
        if table:
            labels = apply_label_rows(labels, self.read_label_rows(), self.find_accounts)
        if len(self.undecided_accounts):
            labels = labels._replace(classes=labels.classes.copy())
            labels.classes[self.undecided_accounts] = -1
        return labels

    def read_label_rows(self) -> LabelRows:
        """Return the selected row of each decided id of the labels table, which must exist."""
        arrays, table = self.arrays, self.layout.labels
        assert table is not None
        keys = arrays[table.keys]
        times = arrays[table.label_times] if table.label_times else np.full(len(keys), np.nan)
        if table.selected_rows and table.order:
            rows = arrays[table.selected_rows][::-1]
            rows = rows[np.unique(keys[rows], return_index=True)[1]]
            rows = rows[~np.isin(keys[rows], arrays[table.order.undecided_keys])]
        else:
            rows = np.arange(len(keys))
            if table.ranks:
                rows[: table.ranks.length] = np.argsort(arrays[table.ranks])
            rows = rows[select_latest_rows(keys[rows], times[rows])]
        return LabelRows(keys[rows], arrays[table.labels][rows], times[rows])

    def read_undecided_keys(self) -> NDArray[np.uint64]:
        keys = (self.arrays[order.undecided_keys] for order in self.layout.get_orders().values())
        return np.concatenate([np.empty(0, np.uint64), *keys])

    @cached_property
    def undecided_accounts(self) -> NDArray[np.int32]:
        if len(keys := self.read_undecided_keys()) == 0:
            return np.empty(0, np.int32)
        rows = self.find_accounts(keys)
        return np.unique(rows[rows >= 0])

    def find_accounts(self, keys: NDArray[np.uint64]) -> NDArray[np.int32]:
        """Return the account row of each node key, or -1."""
        rows = self.find_nodes(keys)
        rows[rows >= 0] = self.account_rows[rows[rows >= 0]]
        return rows

    @cached_property
    def account_ids(self) -> AccountIds:
        accounts = self.layout.accounts
        return AccountIds(self.arrays[accounts.ids], self.arrays[accounts.id_batch_ends])

    def build_adjacency(self, direction: Direction) -> Adjacency:
        transfers, segments = self.layout.transfers, []
        partners = self.arrays[transfers.columns[PARTNER_COLUMNS[direction]]]
        amounts = transfers.columns.get("amount")
        for each, times in zip(transfers.segments, self._segment_times, strict=True):
            index, rows = each.indexes[direction], slice(each.start, each.stop)
            segment = Segment(
                each.start - transfers.expired_count,
                self._get_index(index),
                partners[rows],
                get_hash_cache((index.rows, self.layout.node_keys.name), index.rows.length),
                self.arrays[amounts][rows] if amounts else None,
                *times,
            )
            segments.append(segment)
        return Adjacency(segments)

    def find_latest_time(self, limit: float) -> float:
        """Return the latest timestamp up to `limit` of the segments, expired rows too, or -inf."""
        found = (find_latest_time(each[0], each[1], limit) for each in self._segment_times if each)
        return max(found, default=-np.inf)

    @cached_property
    def _segment_times(self) -> list[tuple[Float64Array, ...]]:
        """The `times` and `max_times` of each segment, or neither without timestamps."""
        transfers = self.layout.transfers
        if (column := transfers.columns.get("timestamp")) is None:
            return [()] * len(transfers.segments)
        return [
            (times, self.arrays[each.max_times] if each.max_times else compute_max_times(times))
            for each in transfers.segments
            for times in [self.arrays[column][each.start : each.stop]]
        ]

    def _get_index(self, layout: IndexLayout) -> RowIndex:
        nodes = None if layout.nodes is None else self.arrays[layout.nodes]
        return RowIndex(nodes, self.arrays[layout.offsets], self.arrays[layout.rows])
