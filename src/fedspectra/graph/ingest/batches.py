"""Canonical rows converted to the arrays that are stored. Any thread may convert a batch."""

from dataclasses import dataclass
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedspectra.graph.ids import mix_codes
from fedspectra.graph.index.node_table import Lookup, NodeTable
from fedspectra.graph.tables.rows import Rows

OPTIONAL_COLUMNS = {"amount": "amount", "timestamp": "timestamp", "transfer_id": "transfer_key"}
"""The stored column of each role."""


@dataclass(frozen=True)
class Batch:
    origin: str
    """The file or table, for error messages."""
    row_count: int


@dataclass(frozen=True)
class LabelBatch(Batch):
    keys: NDArray[np.uint64]
    labels: NDArray[np.int16]


@dataclass(frozen=True)
class AccountBatch(LabelBatch):
    ids: pa.Array
    id_file: NDArray[np.uint8]
    feature_names: tuple[str, ...]
    features: NDArray[np.float32]


@dataclass(frozen=True)
class TransferBatch(Batch):
    src: Lookup
    dst: Lookup
    optional_columns: dict[str, NDArray[Any]]


def convert_label_batch(rows: Rows, origin: str) -> LabelBatch:
    keys = mix_codes(rows.columns["account_id"])
    return LabelBatch(origin, len(rows), keys, rows.columns["label"])


def convert_account_batch(rows: Rows, origin: str) -> AccountBatch:
    labelled = convert_label_batch(rows, origin)
    ids = pa.RecordBatch.from_arrays([rows.account_ids], ["account_id"])
    id_file = pa.BufferOutputStream()
    with pa.ipc.new_file(id_file, ids.schema) as writer:
        writer.write_batch(ids)
    return AccountBatch(
        origin,
        len(rows),
        labelled.keys,
        labelled.labels,
        rows.account_ids,
        np.frombuffer(id_file.getvalue(), np.uint8),
        rows.feature_names,
        rows.features,
    )


def convert_transfer_batch(rows: Rows, origin: str, table: NodeTable) -> TransferBatch:
    values = rows.columns
    columns = {name: values[role] for role, name in OPTIONAL_COLUMNS.items() if role in values}
    src, dst = (table.find_codes(values[role]) for role in ("src", "dst"))
    return TransferBatch(origin, len(rows), src, dst, columns)
