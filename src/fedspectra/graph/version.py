"""An immutable graph version: a snapshot and an optional repair overlay."""

import dataclasses
import threading
from collections.abc import Iterator, Sequence
from functools import cached_property, partial
from itertools import accumulate
from typing import Any
from weakref import WeakValueDictionary

import msgspec
import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.graph.index.adjacency import Adjacency
from fedspectra.graph.index.content_sample import AdjacencyTables
from fedspectra.graph.index.node_set import list_distinct_nodes
from fedspectra.graph.index.node_table import NodeLookup, NodeTable
from fedspectra.graph.index.selection import NO_FANOUT
from fedspectra.graph.memory import estimate_overlay_bytes
from fedspectra.graph.overlay import AppliedOverlay, find_changed_rows
from fedspectra.graph.row_summary import classify_times
from fedspectra.graph.storage.arrays import MemoryStorage
from fedspectra.graph.storage.labels import LabelRows
from fedspectra.graph.storage.layout import MIN_CANONICAL_READER_VERSION, iter_references
from fedspectra.graph.storage.mappings import evict_pages, is_resident
from fedspectra.graph.storage.snapshot import ENDPOINT_COLUMNS, LoadedSnapshot
from fedspectra.graph.transfers import (
    ALL_COLUMNS,
    ROUTING_COLUMNS,
    Column,
    Direction,
    Neighborhoods,
    Overlay,
    TimeKind,
    TransferPart,
    Transfers,
)
from fedspectra.kernels.gather import gather_columns
from fedspectra.kernels.threads import run_concurrently
from fedspectra.system import memory_limit
from fedspectra.tables import TableOptions

_CHUNK_ROW_COUNT = 1 << 22
_COMPARED_ROW_COUNT = 1 << 16


class Graph:
    """A directed multigraph of accounts and external nodes. Every method honours the overlay.

    Arrays may be views of the stored data: do not modify them. Node indices are arbitrary and
    comparable only within one snapshot; `node_keys` identifies a node across snapshots. After an
    append, an external node can remain without any transfer, which a statistic must ignore.
    """

    def __init__(
        self,
        storage: LoadedSnapshot,
        overlay: AppliedOverlay | None = None,
        options: TableOptions | None = None,
    ) -> None:
        layout = storage.layout
        self.storage = storage
        """The physical layout, for use inside the `graph` package only."""
        self.overlay = overlay
        self.snapshot_id = layout.compute_version()
        self.snapshot = layout.snapshot
        """The snapshot's sequence number, from 1."""
        self.is_compaction = layout.is_compaction
        self.new_row_start = layout.new_row_start
        """The first row that this snapshot appended. 0 for a full window."""
        self.columns = tuple(name for name in ALL_COLUMNS if name in storage.columns)
        self.bank_codes = layout.bank_codes
        """The normalized codes that `src_bank` and `dst_bank` index. The first one is empty."""
        self.node_keys = storage.node_keys if overlay is None else overlay.node_keys
        self.account_nodes = storage.account_nodes
        self.feature_names = layout.accounts.feature_names
        self.features = storage.account_values.features
        """Raw values by account row. NaN is a missing value."""
        self.has_loose_ids = False
        """Whether the snapshot was read under `id_matching = "loose"`. An overlay resets it."""
        self.delivery_times: dict[str, float] = {}
        """By name, the Unix time at which each of `transfer_parts` was delivered, if stored."""
        self.compacted_names: set[str] = set()
        """The `transfer_parts` that a compaction wrote, whose rows can precede their delivery."""
        self.options = options or TableOptions()
        """Those under which the snapshot was read."""
        self.node_count = len(self.node_keys)
        self.account_count = len(self.account_nodes)
        self.snapshot_row_count = layout.transfers.row_count
        """Rows before the overlay. The rows that an overlay adds are numbered from here."""
        self.row_count = self.snapshot_row_count + (overlay.added_count if overlay else 0)
        """Rows of the snapshot and the overlay, including the hidden ones."""
        self.transfer_count = self.snapshot_row_count
        if overlay is not None:
            self.transfer_count += overlay.added_count - len(overlay.removed_rows)
        self._adjacencies: dict[Direction, Adjacency] = {}
        self._adjacency_lock = threading.Lock()
        self._degrees: dict[Direction, NDArray[np.uint32]] = {}
        self._released_degrees = WeakValueDictionary[Direction, NDArray[np.uint32]]()

    @cached_property
    def version(self) -> str:
        return self.snapshot_id if self.overlay is None else self.overlay.compute_version()

    @cached_property
    def account_rows(self) -> NDArray[np.int32]:
        """Each node's account row, or -1 for an external node."""
        rows = self.storage.account_rows
        added_count = self.node_count - len(rows)
        return np.pad(rows, (0, added_count), constant_values=-1) if added_count else rows

    @property
    def labels(self) -> NDArray[np.int16]:
        """Each account's class, or -1 if it has no label."""
        return self.storage.labels.classes

    @property
    def label_times(self) -> NDArray[np.float64] | None:
        """Each account's `labelled_at`, or NaN. None if no table has that column.

        Each access reads the tables again.
        """
        return self.storage.compute_labels().times

    @property
    def positive_label_times(self) -> NDArray[np.float64]:
        """The `labelled_at`, or NaN, of the accounts whose class is positive, in row order."""
        return self.storage.labels.positive_times

    @property
    def undecided_accounts(self) -> NDArray[np.int32]:
        """The ascending rows of the accounts whose input rows conflict, and that had no value.

        Their label is -1, which must not count as legitimate in training.
        """
        return self.storage.undecided_accounts

    def read_conflict_keys(self) -> NDArray[np.uint64]:
        """Return the node keys of the ids whose label rows or account updates conflict."""
        orders = self.storage.layout.get_orders().values()
        keys = (self.storage.arrays[order.conflict_keys] for order in orders)
        return np.concatenate([np.empty(0, np.uint64), *keys])

    def read_undecided_keys(self) -> NDArray[np.uint64]:
        """Return the node keys of `undecided_accounts`, and of such ids that are no account."""
        return self.storage.read_undecided_keys()

    def read_unmatched_labels(self) -> LabelRows:
        """Return the effective label of each id that is in the labels table but is no account."""
        return self.storage.labels.unmatched

    def read_key_aliases(self) -> list[NDArray[np.uint64]]:
        """Return the `key_aliases` of the accounts and of the labels table, if they have any."""
        tables = (self.storage.layout.accounts, self.storage.layout.labels)
        arrays = (table.aliases for table in tables if table and table.aliases)
        return [self.storage.arrays[array].reshape(-1, 2) for array in arrays]

    @cached_property
    def transfer_parts(self) -> tuple[TransferPart, ...]:
        """The snapshot's part files in row order, including those without rows."""
        parts = self.storage.layout.parts
        stops = accumulate(part.rows.row_count for part in parts)
        return tuple(
            TransferPart(part.name, part.rows.digest, stop - part.rows.row_count, stop)
            for part, stop in zip(parts, stops, strict=True)
        )

    @cached_property
    def time_kind(self) -> TimeKind | None:
        """What `timestamp` holds: Unix seconds of instants or of dates, or step numbers."""
        return classify_times([part.rows for part in self.storage.layout.parts])

    @property
    def full_read_id(self) -> str:
        """Equal for the snapshots that only appends and expiries separate from a full window."""
        return f"{self.storage.layout.node_keys.name}-{self.storage.layout.correction_count}"

    @property
    def is_outdated(self) -> bool:
        """Whether an earlier release read the files, so that the keys may differ from today's."""
        return self.storage.layout.reader_version < MIN_CANONICAL_READER_VERSION

    def get_column(self, name: Column) -> NDArray[Any]:
        """Return a view of a column of the snapshot's rows, including any that are hidden."""
        return self.storage.columns[name]

    def has_column(self, name: Column) -> bool:
        return name in self.storage.columns

    @property
    def out_degree(self) -> NDArray[np.uint32]:
        return self._get_degrees("outgoing")

    @property
    def in_degree(self) -> NDArray[np.uint32]:
        return self._get_degrees("incoming")

    def read_degrees(self, nodes: NDArray[np.uint32], direction: Direction) -> NDArray[np.uint32]:
        """Return the degrees of `nodes`, without counting those of all others."""
        if (degrees := self._find_degrees(direction)) is not None:
            return degrees[nodes]
        nodes = _check_indices("nodes", nodes, self.node_count)
        return self._get_adjacency(direction).count_rows(nodes).astype(np.uint32)

    def read_account_ids(self, rows: NDArray[np.int64] | None = None) -> pl.Series:
        """Return the `account_id` of `rows`, by default all, with its type in the input."""
        return self.storage.account_ids.read_ids(rows)

    def find_nodes(self, keys: NDArray[np.uint64]) -> NDArray[np.int32]:
        """Return the node of each key, or -1 if there is none."""
        keys = np.require(keys, np.uint64, ["C", "W"])
        nodes = self.storage.find_nodes(keys)
        if self.overlay is not None and self.overlay.added_nodes.node_count:
            added = self.overlay.added_nodes.find_nodes(keys).view(np.int32)
            nodes[added >= 0] = added[added >= 0] + len(self.storage.node_keys)
        return nodes

    def get_node_lookup(self) -> NodeLookup:
        """Return what kernels need for `find_nodes`."""
        added = self.overlay.added_nodes if self.overlay else NodeTable(self.node_keys[:0])
        return self.storage.get_node_table().create_lookup(len(self.storage.node_keys), added)

    def with_overlay(self, overlay: Overlay) -> "Graph":
        """Return this graph's snapshot with `overlay` in place of any current overlay."""
        return Graph(self.storage, AppliedOverlay(self.storage, overlay), self.options)

    def with_labels_table(self, other: "Graph") -> "Graph":
        """Return this graph's snapshot with the labels table of `other`, if that has one."""
        if (table := other.storage.layout.labels) is None:
            return self
        layout = msgspec.structs.replace(self.storage.layout, labels=table)
        arrays = {array: other.storage.arrays[array] for array in iter_references(table)}
        storage = MemoryStorage(self.storage.arrays | arrays)
        indexes = dataclasses.replace(self.storage.indexes, labels=None)
        return Graph(LoadedSnapshot(layout, storage, indexes), options=self.options)

    def inherit_indexes(self, earlier: "Graph") -> None:
        """Index the overlay now, and update the degrees that `earlier` has counted.

        If `earlier` shares rows with this graph, only the endpoints of the rows that just one of
        the two shows are read. A superseded version then keeps its degrees only while they are in
        use, because the steps of a client hold up to six graphs, and most need no degrees.
        """
        changes = self.list_changed_transfers(earlier)

        def inherit_direction(direction: Direction) -> None:
            name, adjacency = ENDPOINT_COLUMNS[direction], earlier._adjacencies.get(direction)
            endpoints = [getattr(each, name) for each in changes]
            if changes and self.overlay and earlier.overlay and adjacency:
                updated = self.storage.build_adjacency(direction).toggle_rows(
                    adjacency, endpoints[1], (endpoints[2], changes[2].row), self.node_count
                )
                self._adjacencies.setdefault(direction, updated)
            adjacency = self._get_adjacency(direction)
            degrees = None if direction in self._degrees else earlier._find_degrees(direction)
            if changes and degrees is not None:
                nodes = list_distinct_nodes(endpoints, self.node_count)
                self._degrees[direction] = adjacency.update_degrees(degrees, nodes, self.node_count)

        run_concurrently(*(partial(inherit_direction, each) for each in ENDPOINT_COLUMNS))
        if changes and (
            earlier.snapshot < self.snapshot or (earlier.overlay and earlier is not self)
        ):
            earlier._released_degrees.update(earlier._degrees.copy())
            earlier._degrees = {}

    def list_changed_transfers(self, earlier: "Graph") -> list[Transfers]:
        """Return the transfers appended since `earlier`, the expired ones, and those hidden in one.

        The result is empty unless the two graphs share rows, and neither overlay adds any.
        """
        shared_count = self.count_shared_rows(earlier)
        if self.snapshot_id == earlier.snapshot_id:
            shared_count = self.snapshot_row_count
        if not shared_count or any(g.row_count > g.snapshot_row_count for g in (self, earlier)):
            return []
        expired_count = earlier.snapshot_row_count - shared_count
        return [
            self.slice_transfers(shared_count, self.snapshot_row_count, ()),
            earlier.slice_transfers(0, expired_count, ()),
            self.read_transfers(
                find_changed_rows(self.overlay, earlier.overlay, expired_count), ()
            ),
        ]

    def iter_transfers(
        self, start: int = 0, columns: Sequence[Column] = ALL_COLUMNS
    ) -> Iterator[Transfers]:
        """Yield the transfers whose row is at least `start`, in chunks, in row order."""
        for chunk_start in range(start, self.snapshot_row_count, _CHUNK_ROW_COUNT):
            chunk_stop = min(chunk_start + _CHUNK_ROW_COUNT, self.snapshot_row_count)
            chunk = self.slice_transfers(chunk_start, chunk_stop, columns)
            if self.overlay is not None:
                bounds = np.array([chunk_start, chunk_stop], np.uint32)
                first, last = self.overlay.removed_rows.searchsorted(bounds)
                is_kept = np.ones(len(chunk), np.bool_)
                is_kept[self.overlay.removed_rows[first:last] - chunk_start] = False
                chunk = chunk.select_rows(is_kept)
            yield chunk
        start = max(start, self.snapshot_row_count)
        if start < self.row_count:
            yield self.read_transfers(np.arange(start, self.row_count, dtype=np.uint32), columns)

    def slice_transfers(
        self, start: int, stop: int, columns: Sequence[Column] = ALL_COLUMNS
    ) -> Transfers:
        """Return views of the snapshot's rows `start:stop`, including any that are hidden."""
        names = self._select_column_names(columns)
        rows = np.arange(start, min(stop, self.snapshot_row_count), dtype=np.uint32)
        return Transfers(rows, **{name: self.storage.columns[name][start:stop] for name in names})

    def has_spare_memory(self, byte_count: int) -> bool:
        """Return whether `byte_count` bytes fit beside this graph and a client that uses it."""
        if self.overlay:
            byte_count += estimate_overlay_bytes(self.node_count, len(self.overlay.removed_rows))
        return self.storage.client_bytes + byte_count <= memory_limit.read_memory_limit()

    def has_resident_rows(self) -> bool:
        """Return whether the snapshot's endpoints and `columns` are in memory."""
        names = self._select_column_names(self.columns)
        return all(is_resident(self.storage.columns[name]) for name in names)

    def evict_rows(self, stop: int) -> None:
        """Drop the snapshot's rows before `stop` from the page cache. They stay readable."""
        for column in self.storage.columns.values():
            evict_pages(column[:stop])

    def evict_arrays(self, retained: "Graph") -> None:
        """Drop the snapshot from the page cache, except the arrays that `retained` uses too."""
        retained_names = {
            name for each in retained.storage.arrays for name in each.list_file_names()
        }
        for array, values in self.storage.arrays.items():
            if retained_names.isdisjoint(array.list_file_names()):
                evict_pages(values)

    def count_shared_rows(self, earlier: "Graph") -> int:
        """Return how many of this snapshot's first rows are stored as the last rows of `earlier`.

        If there are any, only appends and expiries lead from `earlier` to this snapshot, and the
        nodes of `earlier` have the same indices here.
        """
        own, other = self.storage.layout, earlier.storage.layout
        own_rows, other_rows = own.transfers.columns["src"], other.transfers.columns["src"]
        count = other_rows.length - own.transfers.expired_count
        if own_rows.name != other_rows.name or not 0 < count <= self.snapshot_row_count:
            return 0
        # In memory, two appends to one snapshot give different rows under the same name.
        start, columns = max(count - _COMPARED_ROW_COUNT, 0), earlier.storage.columns
        for name, column in self.storage.columns.items():
            if column[start:count].tobytes() != columns[name][start - count :].tobytes():
                return 0
        return count if own.snapshot > other.snapshot else 0

    def read_transfers(
        self, rows: NDArray[Any], columns: Sequence[Column] = ALL_COLUMNS
    ) -> Transfers:
        """Return the transfers at `rows`, including any that the overlay hides."""
        rows = _check_indices("rows", rows, self.row_count)
        names = self._select_column_names(columns)
        return Transfers(rows, **self._read_columns(names, rows))

    def gather_transfers(
        self, nodes: NDArray[Any], direction: Direction, columns: Sequence[Column] = ALL_COLUMNS
    ) -> Neighborhoods:
        """Return all transfers of each of `nodes`, in row order."""
        return self._select_transfers(nodes, direction, NO_FANOUT, 0, columns)

    def gather_rows(
        self, nodes: NDArray[np.uint32], direction: Direction
    ) -> tuple[NDArray[np.int64], NDArray[np.uint32]]:
        """Return offsets and the ascending rows of each of `nodes`, including any hidden ones."""
        nodes = _check_indices("nodes", nodes, self.node_count)
        return self._get_adjacency(direction).copy_rows(nodes)

    def sample_transfers(
        self,
        nodes: NDArray[Any],
        direction: Direction,
        fanout: int,
        seed: int,
        columns: Sequence[Column] = ALL_COLUMNS,
    ) -> Neighborhoods:
        """Return a uniform sample of at most `fanout` distinct transfers per node, in row order.

        A node's sample depends only on `seed`, its key and its transfers. The cost per node is
        independent of its degree and quadratic in `fanout`.
        """
        if fanout < 0:
            raise ValueError(f"fanout is {fanout}, but must not be negative")
        return self._select_transfers(nodes, direction, fanout, seed, columns)

    def sample_rows(
        self, nodes: NDArray[Any], direction: Direction, fanout: int, seed: int
    ) -> tuple[NDArray[np.int64], NDArray[np.uint32], NDArray[np.uint32]]:
        """Return the offsets and the rows of `sample_transfers`, and the node of each row."""
        # The kernel checks uint32 nodes itself, which saves two GIL handovers.
        if getattr(nodes, "dtype", None) != np.uint32:
            nodes = _check_indices("nodes", nodes, self.node_count)
        nodes = np.require(nodes, np.uint32, ["C", "W"])
        return self._get_adjacency(direction).select_rows(nodes, fanout, seed, self.node_keys)

    def get_adjacency_tables(self, direction: Direction) -> AdjacencyTables:
        """Return the index for kernels, which is valid only while this graph exists."""
        return self._get_adjacency(direction).get_tables()

    def create_adjacency_tables(self, direction: Direction) -> AdjacencyTables:
        """Return `get_adjacency_tables` with a cache of its own, for the samples at a cutoff."""
        return self._get_adjacency(direction).create_tables()

    def get_column_pair(self, name: str) -> tuple[NDArray[Any], NDArray[Any]]:
        """Return the column `name` of the snapshot's rows, and of those that the overlay adds."""
        stored = self.storage.columns[name]
        return stored, self.overlay.added_columns[name] if self.overlay else stored[:0]

    def _select_transfers(
        self,
        nodes: NDArray[Any],
        direction: Direction,
        fanout: int,
        seed: int,
        columns: Sequence[Column],
    ) -> Neighborhoods:
        offsets, rows, owners = self.sample_rows(nodes, direction, fanout, seed)
        return Neighborhoods(offsets, self.read_owned_rows(rows, owners, direction, columns))

    def read_owned_rows(
        self,
        rows: NDArray[np.uint32],
        owners: NDArray[np.uint32],
        direction: Direction,
        columns: Sequence[Column],
    ) -> Transfers:
        """Return the transfers at `rows`, whose endpoints in `direction` are `owners`."""
        own_name = ENDPOINT_COLUMNS[direction]
        names = [name for name in self._select_column_names(columns) if name != own_name]
        values = {own_name: owners, **self._read_columns(names, rows)}
        return Transfers(rows, **values)

    def _select_column_names(self, columns: Sequence[Column]) -> list[str]:
        names = (name for name in ALL_COLUMNS + ROUTING_COLUMNS if name in columns)
        return ["src", "dst", *filter(self.has_column, names)]

    def _read_columns(self, names: list[str], rows: NDArray[np.uint32]) -> dict[str, NDArray[Any]]:
        pairs = [*map(self.get_column_pair, names)]
        return dict(zip(names, gather_columns(pairs, rows), strict=True))

    def _find_degrees(self, direction: Direction) -> NDArray[np.uint32] | None:
        return self._degrees.get(direction, self._released_degrees.get(direction))

    def _get_degrees(self, direction: Direction) -> NDArray[np.uint32]:
        if (degrees := self._find_degrees(direction)) is None:
            degrees = self._get_adjacency(direction).count_degrees(self.node_count)
            self._degrees[direction] = degrees
        return degrees

    def _get_adjacency(self, direction: Direction) -> Adjacency:
        if direction not in self._adjacencies:
            with self._adjacency_lock:
                if direction not in self._adjacencies:
                    source = self.overlay or self.storage
                    self._adjacencies[direction] = source.build_adjacency(direction)
        return self._adjacencies[direction]


def _check_indices(name: str, indices: NDArray[Any], limit: int) -> NDArray[np.uint32]:
    """Return `indices` in the kernels' type, which do not check bounds themselves."""
    indices = np.asarray(indices)
    if len(indices) and not 0 <= indices.min() <= indices.max() < limit:
        raise IndexError(f"{name} ranges from {indices.min()} to {indices.max()}, not [0, {limit})")
    return np.require(indices, np.uint32, ["C", "W"])
