"""The stored description of a snapshot: which arrays it consists of.

Arrays are append-only. A snapshot refers to a prefix of each, so an append shares all earlier
bytes with the preceding snapshots and changes none of them.
"""

import hmac
from collections.abc import Iterable, Iterator
from typing import Any

import msgspec

from fedspectra.graph.row_summary import RowSummary
from fedspectra.graph.transfers import Direction

READER_VERSION = 4
"""Increase it when the same files can give other values. A store then reads its files again."""
MIN_SUMMARIZED_READER_VERSION = 2
"""An earlier reader has stored no `parts`, and its key of any text id depends on the spelling."""
MIN_CANONICAL_READER_VERSION = 3
"""An earlier reader's key of a bank-qualified id depends on the id's spelling."""


class ArrayReference(msgspec.Struct, frozen=True, omit_defaults=True):
    """The first `length` elements of the array `name`."""

    name: str
    dtype: str
    length: int
    base: "ArrayReference | None" = None
    """The leading elements, if they are another array's. The own file has a hole there."""

    def list_file_names(self) -> list[str]:
        return [self.name, self.base.name] if self.base else [self.name]


class IndexLayout(msgspec.Struct, frozen=True):
    """The arrays of a `RowIndex`."""

    nodes: ArrayReference | None
    offsets: ArrayReference
    rows: ArrayReference


class SegmentLayout(msgspec.Struct, frozen=True):
    """The adjacency indexes of the stored rows `start:stop`."""

    start: int
    stop: int
    indexes: dict[Direction, IndexLayout]
    max_times: ArrayReference | None = None
    """`Segment.max_times`. None without timestamps, and before format version 4."""


class OrderLayout(msgspec.Struct, frozen=True):
    """The outcome of selecting one row per id from a table."""

    history_id: str
    """That of the history which made the selection."""
    conflict_keys: ArrayReference
    undecided_keys: ArrayReference
    """The ids in conflict that had no stored value to keep."""
    conflict_messages: tuple[str, ...]


class UpdatesLayout(msgspec.Struct, frozen=True):
    """Values that replace those of the account `rows`. The last ones of a repeated row apply."""

    rows: ArrayReference
    features: ArrayReference
    labels: ArrayReference
    label_times: ArrayReference


class AccountsLayout(msgspec.Struct, frozen=True):
    feature_names: tuple[str, ...]
    nodes: ArrayReference
    labels: ArrayReference
    features: ArrayReference
    ids: ArrayReference
    """Arrow IPC files, one per ingested batch."""
    id_batch_ends: ArrayReference
    label_times: ArrayReference | None = None
    aliases: ArrayReference | None = None
    """The table's rows of `Graph.read_key_aliases`."""
    order: OrderLayout | None = None
    updates: UpdatesLayout | None = None


class LabelsLayout(msgspec.Struct, frozen=True):
    """Labels that replace those of the accounts table."""

    keys: ArrayReference
    labels: ArrayReference
    label_times: ArrayReference | None = None
    ranks: ArrayReference | None = None
    """Before format version 4, the order of the leading rows if it is not that of their files."""
    selected_rows: ArrayReference | None = None
    """Each id has its last one of these rows. None before format version 4."""
    aliases: ArrayReference | None = None
    """The table's rows of `Graph.read_key_aliases`."""
    order: OrderLayout | None = None


class TransfersLayout(msgspec.Struct, frozen=True):
    columns: dict[str, ArrayReference]
    expired_count: int
    """Stored rows that precede the snapshot's row 0."""
    segments: tuple[SegmentLayout, ...]

    @property
    def row_count(self) -> int:
        return self.columns["src"].length - self.expired_count


class PartLayout(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The transfers that come from the file `name`."""

    name: str
    rows: RowSummary


class SnapshotLayout(msgspec.Struct, frozen=True):
    snapshot: int
    digest_key: bytes
    """A random secret. Version ids are digests under this key, so they reveal nothing."""
    new_row_start: int
    node_keys: ArrayReference
    accounts: AccountsLayout
    labels: LabelsLayout | None
    transfers: TransfersLayout
    parts: tuple[PartLayout, ...] = ()
    bank_codes: tuple[str, ...] = ("",)
    reader_version: int = 1
    correction_count: int = 0
    """The snapshots since the latest full read that have replaced transfers."""
    is_compaction: bool = False
    """It has the previous snapshot's transfers, from compacted files or under other options."""

    def get_orders(self) -> dict[str, OrderLayout]:
        """Return the `order` of each table that has one."""
        pairs = (("accounts", self.accounts), ("labels", self.labels))
        return {name: table.order for name, table in pairs if table and table.order}

    def sum_rows(self) -> tuple[int, int]:
        """Return the number of the transfers, and a hash of them that ignores their order."""
        return self.transfers.row_count, sum(part.rows.hash_sum for part in self.parts) % 2**64

    def compute_version(self, overlay_content: Iterable[memoryview] = ()) -> str:
        """Return the id of this snapshot with the given overlay, or with none."""
        digest = hmac.new(self.digest_key, str(self.snapshot).encode(), "sha256")
        for content in overlay_content:
            digest.update(content)
        return digest.hexdigest()[:32]


def iter_references(layout: Any) -> Iterator[ArrayReference]:
    """Yield every array that `layout` or a structure inside it refers to."""
    if isinstance(layout, ArrayReference):
        yield layout
    elif isinstance(layout, SnapshotLayout):
        tables = (layout.accounts, layout.labels, layout.transfers)
        yield from iter_references((layout.node_keys, *tables))
    elif isinstance(layout, msgspec.Struct):
        yield from iter_references(msgspec.structs.astuple(layout))
    elif isinstance(layout, dict):
        yield from iter_references(tuple(layout.values()))
    elif isinstance(layout, tuple):
        for member in layout:
            yield from iter_references(member)
