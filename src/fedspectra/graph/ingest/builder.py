"""Construction of a snapshot's arrays from canonical frames."""

import dataclasses
import secrets
from collections.abc import Collection, Iterable
from functools import reduce
from itertools import takewhile
from typing import NamedTuple

import numpy as np
import polars as pl
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from fedspectra.graph.index.account_rows import AccountRows
from fedspectra.graph.index.node_table import NodeTable
from fedspectra.graph.ingest.account_updates import apply_updates, remove_rows
from fedspectra.graph.ingest.batches import AccountBatch, LabelBatch, TransferBatch
from fedspectra.graph.key_aliases import select_aliases
from fedspectra.graph.row_summary import RowSummary
from fedspectra.graph.storage.account_ids import AccountIds, view_id_batch
from fedspectra.graph.storage.arrays import ArrayStorage
from fedspectra.graph.storage.layout import (
    READER_VERSION,
    AccountsLayout,
    ArrayReference,
    LabelsLayout,
    OrderLayout,
    PartLayout,
    SnapshotLayout,
    TransfersLayout,
)
from fedspectra.graph.storage.segments import expire_rows, index_new_rows, truncate_rows
from fedspectra.graph.storage.snapshot import LoadedSnapshot, NodeIndexes
from fedspectra.protocol.errors import InputError

MAX_NODE_COUNT = 2**31 - 1
MAX_BANK_CODE_COUNT = 2**16 - 1
MAX_TRANSFER_COUNT = 2**31 - 1
"""Half the range of a row index: the rest is for expired rows and the rows of an overlay."""


class EndpointSample(NamedTuple):
    """Sampled endpoints: the ids of those that are accounts, and the node keys of the others."""

    account_ids: pl.Series
    external_keys: NDArray[np.uint64]


class SnapshotBuilder:
    """Appends batches to the tables of `base`, or to empty tables.

    With `accepts_updates`, a repeated account is no error, and `select_accounts` chooses its row.
    """

    def __init__(
        self, storage: ArrayStorage, base: LoadedSnapshot | None, *, accepts_updates: bool = False
    ) -> None:
        self._accepts_updates = accepts_updates
        self._updates: list[AccountBatch] = []
        self._first_row_masks: list[NDArray[np.bool_]] = []
        """For each batch of accounts, the rows that are not in `_updates`."""
        self._storage = storage
        layout = base.layout if base else None
        self.accounts = layout.accounts if layout else None
        self.labels = layout.labels if layout else None
        self.transfers = layout.transfers if layout else None
        self._correction_count = layout.correction_count if layout else 0
        self.parts = list(layout.parts) if layout else []
        self._bank_indices = {
            code: index for index, code in enumerate(layout.bank_codes if layout else ("",))
        }
        if base is None:
            self._node_keys = storage.create_array("node_keys", np.uint64)
            self.node_table = NodeTable(np.empty(0, np.uint64))
            self.remove_accounts()
            return
        self._node_keys, self.node_table = base.layout.node_keys, base.get_node_table()
        self._account_rows = base.get_account_index().create_successor()
        if self.node_table.node_count != len(base.node_keys):
            # Another builder, which may have failed, has added nodes to both indexes.
            self.node_table = NodeTable.from_distinct_keys(base.node_keys)
            self._account_rows = AccountRows.from_nodes(base.account_nodes, len(base.node_keys))

    def remove_accounts(self) -> None:
        """Empty the accounts table. Its nodes become external."""
        self.accounts = None
        self._account_rows = AccountRows.from_nodes(np.empty(0, np.uint32), 0)

    def get_indexes(self) -> NodeIndexes:
        self._account_rows.add_nodes(self.node_table.node_count)
        return NodeIndexes(self.node_table, self._account_rows)

    def find_accounts(self, keys: NDArray[np.uint64]) -> NDArray[np.bool_]:
        """Return whether each of the node `keys` is one of the accounts so far."""
        nodes, rows = self.node_table.find_nodes(keys), self._account_rows.values
        is_account = nodes < len(rows)
        is_account[is_account] = rows[nodes[is_account]] >= 0
        return is_account

    def sample_account_ids(self, count: int) -> pl.Series:
        """Return about `count` ids from the largest batch of accounts."""
        assert self.accounts is not None
        ends = np.append(0, self._storage.load_array(self.accounts.id_batch_ends))
        index = np.diff(ends).argmax()
        content = self._storage.load_array(self.accounts.ids)[ends[index] : ends[index + 1]]
        ids = view_id_batch(content)
        return pl.concat([pl.Series(ids[: count // 2]), pl.Series(ids[-count // 2 :])])

    def find_account_aliases(self, keys: NDArray[np.uint64]) -> NDArray[np.bool_]:
        """Return whether each of `keys` is that of an account's id before loose matching."""
        if self.accounts is None or self.accounts.aliases is None:
            return np.zeros(len(keys), np.bool_)
        aliases = self._storage.load_array(self.accounts.aliases).reshape(-1, 2)
        return np.isin(keys, select_aliases(aliases, keys)[:, 0])

    def sample_stored_endpoints(self, row_count: int) -> EndpointSample | None:
        """Return the endpoints of up to `row_count` transfers, or None if a table has no rows."""
        accounts, transfers, load_array = self.accounts, self.transfers, self._storage.load_array
        if not (accounts and accounts.nodes.length and transfers and transfers.row_count):
            return None
        size = min(row_count, transfers.row_count)
        rows = np.random.default_rng(0).choice(transfers.row_count, size, replace=False)
        rows += transfers.expired_count
        nodes = np.concatenate(
            [load_array(transfers.columns[role])[rows] for role in ("src", "dst")]
        )
        keys = load_array(self._node_keys)[nodes]
        return EndpointSample(self.read_account_ids(keys), keys[~self.find_accounts(keys)])

    def load_label_keys(self) -> NDArray[np.uint64]:
        """Return the node key of each row so far of the labels table."""
        return self._storage.load_array(self.labels.keys) if self.labels else np.empty(0, np.uint64)

    def remove_parts(self, names: Collection[str]) -> None:
        """Drop the parts `names`. None with rows may be between two remaining parts with rows."""
        if self.transfers is None or not names:
            return
        parts = [part for part in self.parts if part.rows.row_count]
        oldest = [*takewhile(lambda part: part.name in names, parts)]
        self.transfers = expire_rows(self.transfers, sum(part.rows.row_count for part in oldest))
        if count := sum(part.rows.row_count for part in parts[len(oldest) :] if part.name in names):
            self.transfers = truncate_rows(self._storage, self.transfers, count)
            self._correction_count += 1
        self.parts = [part for part in self.parts if part.name not in names]

    def add_accounts(self, batch: AccountBatch) -> None:
        storage = self._storage
        if self.accounts is not None and self.accounts.nodes.length == 0:
            self.accounts = None  # A table without rows does not determine the features.
        accounts = self.accounts or AccountsLayout(
            batch.feature_names,
            nodes=storage.create_array("account_nodes", np.uint32),
            labels=storage.create_array("labels", np.int16),
            features=storage.create_array("features", np.float32),
            ids=storage.create_array("account_ids", np.uint8),
            id_batch_ends=storage.create_array("account_id_batch_ends", np.int64),
        )
        _check_columns(batch.origin, batch.feature_names, accounts.feature_names)
        if batch.feature_names != accounts.feature_names:
            order = [*map(batch.feature_names.index, accounts.feature_names)]
            batch = dataclasses.replace(batch, features=batch.features[:, order])
        accounts = replace(accounts, aliases=self._append_aliases(accounts, batch))
        nodes = self._assign_nodes(batch.keys, batch.origin)
        if self._accepts_updates:
            is_new = (
                ~self.find_accounts(batch.keys) & pl.Series(nodes).is_first_distinct().to_numpy()
            )
            self._first_row_masks.append(is_new)
            if not is_new.all():
                self._updates.append(batch.select_rows(~is_new))
                batch, nodes = batch.select_rows(is_new), nodes[is_new]
        self._assign_account_rows(accounts, batch.ids, nodes, batch.origin)
        ids = storage.append_values(accounts.ids, batch.id_file)
        self.accounts = replace(
            accounts,
            nodes=storage.append_values(accounts.nodes, nodes),
            labels=storage.append_values(accounts.labels, batch.labels),
            label_times=self._append_label_times(accounts, batch),
            features=storage.append_values(accounts.features, batch.features),
            ids=ids,
            id_batch_ends=storage.append_values(accounts.id_batch_ends, np.array([ids.length])),
        )

    def add_labels(self, batch: LabelBatch) -> None:
        storage = self._storage
        labels = self.labels or LabelsLayout(
            storage.create_array("label_keys", np.uint64),
            storage.create_array("label_values", np.int16),
        )
        self.labels = replace(
            labels,
            keys=storage.append_values(labels.keys, batch.keys),
            labels=storage.append_values(labels.labels, batch.labels),
            label_times=self._append_label_times(labels, batch),
            aliases=self._append_aliases(labels, batch),
        )

    def select_labels(self, rows: NDArray[np.int64], removed_keys: NDArray[np.uint64]) -> None:
        """Give their ids the `rows` of the labels table, and the ids `removed_keys` no row."""
        if (labels := self.labels) is None:
            return
        storage, selected = self._storage, labels.selected_rows
        if selected and len(removed_keys):
            earlier = storage.load_array(selected)
            earlier = earlier[~np.isin(self.load_label_keys()[earlier], removed_keys)]
            selected, rows = None, np.append(earlier, rows)
        selected = selected or storage.create_array("selected_labels", np.int64)
        self.labels = replace(labels, selected_rows=storage.append_values(selected, rows))

    def select_accounts(self, rows: NDArray[np.int64], removed_keys: NDArray[np.uint64]) -> None:
        """Give their accounts the `rows` of the added batches, and remove those of `removed_keys`.

        Any other account keeps its first row.
        """
        assert self.accounts is not None
        if self._updates:
            is_selected = np.zeros(sum(map(len, self._first_row_masks)), np.bool_)
            is_selected[rows] = True
            indices = np.flatnonzero(is_selected[~np.concatenate(self._first_row_masks)])
            keys = np.concatenate([batch.keys for batch in self._updates])[indices]
            self.accounts = apply_updates(
                self._storage, self.accounts, self._updates, indices, self._find_rows(keys)
            )
        self._updates, self._first_row_masks = [], []
        if len(removed_rows := self._find_rows(removed_keys)):
            self.accounts = remove_rows(self._storage, self.accounts, removed_rows)
            nodes = self._storage.load_array(self.accounts.nodes)
            self._account_rows = AccountRows.from_nodes(nodes, self.node_table.node_count)

    def record_order(
        self, table: str, history_id: str, conflicts: pl.DataFrame, messages: tuple[str, ...]
    ) -> None:
        """Set the `OrderLayout` of `table`, whose `conflicts` have a `key` and `is_undecided`."""
        if layout := getattr(self, table):
            keys, undecided_keys = (
                self._storage.save_array("conflict_keys", rows["key"].to_numpy())
                for rows in (conflicts, conflicts.filter("is_undecided"))
            )
            order = OrderLayout(history_id, keys, undecided_keys, messages)
            setattr(self, table, replace(layout, order=order))

    def read_account_ids(self, keys: NDArray[np.uint64]) -> pl.Series:
        """Return the ids of those of the node `keys` that are accounts."""
        accounts, load_array = self.accounts, self._storage.load_array
        assert accounts is not None
        ids = AccountIds(load_array(accounts.ids), load_array(accounts.id_batch_ends))
        return ids.read_ids(self._find_rows(keys).astype(np.int64))

    def _find_rows(self, keys: NDArray[np.uint64]) -> NDArray[np.int32]:
        """Return the account rows of those of the node `keys` that are accounts."""
        return self._account_rows.values[self.node_table.find_nodes(keys[self.find_accounts(keys)])]

    def add_transfers(self, batch: TransferBatch) -> None:
        storage = self._storage
        if self.transfers is not None and self.transfers.columns["src"].length == 0:
            self.transfers = None  # A table without rows does not determine the columns.
        if self.transfers is not None and batch.row_count == 0:
            return
        for endpoints in (batch.src, batch.dst):
            new_nodes = self._assign_nodes(endpoints.missing_keys, batch.origin)
            endpoints.nodes[endpoints.missing_rows] = new_nodes
        values = {"src": batch.src.nodes, "dst": batch.dst.nodes, **batch.optional_columns}
        for name, codes in batch.bank_codes.items():
            values[name] = self._assign_bank_indices(codes, batch.origin)[values[name]]
        transfers = self.transfers or TransfersLayout(
            {name: storage.create_array(name, column.dtype) for name, column in values.items()},
            expired_count=0,
            segments=(),
        )
        _check_columns(batch.origin, _get_roles(values), _get_roles(transfers.columns))
        row_count = transfers.row_count + batch.row_count
        check_limit(batch.origin, "transfers", row_count, MAX_TRANSFER_COUNT)
        empty_cells = np.zeros(batch.row_count, np.uint8)
        columns = {
            name: storage.append_values(array, values.get(name, empty_cells))
            for name, array in transfers.columns.items()
        }
        self.transfers = replace(transfers, columns=columns)

    def finish_part(self, name: str, summaries: Iterable[RowSummary]) -> None:
        """Record that the next transfers, which have `summaries`, are from the file `name`."""
        self.parts.append(PartLayout(name, reduce(RowSummary.append_rows, summaries, RowSummary())))

    def finish_snapshot(self, snapshot: int, new_row_start: int) -> SnapshotLayout:
        """Index the added transfers. Both tables must have received a batch or have a base."""
        assert self.accounts is not None and self.transfers is not None
        return SnapshotLayout(
            snapshot,
            digest_key=secrets.token_bytes(32),
            new_row_start=new_row_start,
            node_keys=self._node_keys,
            accounts=self.accounts,
            labels=self.labels,
            transfers=index_new_rows(self._storage, self.transfers, self.node_table.node_count),
            reader_version=READER_VERSION,
            correction_count=self._correction_count,
            parts=tuple(self.parts),
            bank_codes=tuple(self._bank_indices),
        )

    def _append_label_times(
        self, table: AccountsLayout | LabelsLayout, batch: LabelBatch
    ) -> ArrayReference | None:
        """Return the label times of `table` and `batch`, or None if neither has the column."""
        array = table.label_times
        if array is None and batch.label_times is None:
            return None
        storage = self._storage
        array = array or storage.save_array("label_times", np.full(table.labels.length, np.nan))
        return storage.append_values(array, batch.get_label_times())

    def _append_aliases(
        self, table: AccountsLayout | LabelsLayout, batch: LabelBatch
    ) -> ArrayReference | None:
        if batch.aliases is None or not len(batch.aliases):
            return table.aliases
        array = table.aliases or self._storage.create_array("key_aliases", np.uint64)
        return self._storage.append_values(array, batch.aliases)

    def _assign_bank_indices(self, codes: list[str], origin: str) -> NDArray[np.uint16]:
        known = self._bank_indices
        indices = [known.setdefault(code, len(known)) for code in codes]
        check_limit(origin, "bank codes", len(known) - 1, MAX_BANK_CODE_COUNT)
        return np.array(indices, np.uint16)

    def _assign_nodes(self, keys: NDArray[np.uint64], origin: str) -> NDArray[np.uint32]:
        nodes, new_keys = self.node_table.assign_nodes(keys)
        self._node_keys = self._storage.append_values(self._node_keys, new_keys)
        check_limit(origin, "distinct ids", self.node_table.node_count, MAX_NODE_COUNT)
        return nodes

    def _assign_account_rows(
        self, accounts: AccountsLayout, ids: pa.Array, nodes: NDArray[np.uint32], origin: str
    ) -> None:
        self._account_rows.add_nodes(self.node_table.node_count)
        first_row = accounts.nodes.length
        if not self._account_rows.add_accounts(nodes, first_row):
            is_duplicate = self._account_rows.values[nodes] != first_row + np.arange(len(nodes))
            is_duplicate |= pl.Series(nodes).is_duplicated().to_numpy()
            duplicates = pl.Series(ids).filter(is_duplicate).unique(maintain_order=True)
            examples = ", ".join(repr(value) for value in duplicates.head(10))
            raise InputError(
                f"{origin}: duplicate account_id {examples} ({len(duplicates)} in total). Keep one "
                "row per account across all account files; later labels belong in the labels table."
            )


def check_limit(origin: str, quantity: str, count: int, limit: int) -> None:
    if count > limit:
        raise InputError(
            f"{origin}: {count:,} {quantity} exceed the limit of {limit:,}. Use a shorter window."
        )


def _get_roles(stored_names: Iterable[str]) -> tuple[str, ...]:
    names = (name for name in stored_names if name not in ("end_to_end_key", "channel"))
    return tuple("transfer_id" if name == "transfer_key" else name for name in names)


def _check_columns(origin: str, names: tuple[str, ...], expected: tuple[str, ...]) -> None:
    if set(names) != set(expected):
        raise InputError(
            f"{origin}: the columns are {', '.join(names) or 'absent'}, but earlier part files "
            f"have {', '.join(expected) or 'none'}. Give every part file the same columns."
        )
