"""Canonical rows converted to the arrays that are stored. Any thread may convert a batch."""

from dataclasses import dataclass
from typing import Any

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from fedspectra.graph.ids import mix_codes
from fedspectra.graph.index.node_table import Lookup, NodeTable
from fedspectra.graph.row_summary import RowSummary, summarize_rows
from fedspectra.graph.tables.rows import Rows, extract_account_rows, extract_transfer_rows

KEY_COLUMNS = {"transfer_id": "transfer_key", "end_to_end_id": "end_to_end_key"}
"""The roles that are stored under another name."""


@dataclass(frozen=True)
class Batch:
    origin: str
    """The file or table, for error messages."""
    row_count: int


@dataclass(frozen=True)
class LabelBatch(Batch):
    keys: NDArray[np.uint64]
    labels: NDArray[np.int16]
    label_times: NDArray[np.float64] | None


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
    bank_codes: dict[str, list[str]]
    """By column, the codes that its values index."""
    summary: RowSummary


def convert_label_batch(frame: pl.DataFrame, origin: str) -> LabelBatch:
    return _select_labels(extract_account_rows(frame, origin), origin)


def _select_labels(rows: Rows, origin: str) -> LabelBatch:
    keys = mix_codes(rows.columns["account_id"])
    return LabelBatch(
        origin, len(rows), keys, rows.columns["label"], rows.columns.get("labelled_at")
    )


def convert_account_batch(frame: pl.DataFrame, origin: str) -> AccountBatch:
    rows = extract_account_rows(frame, origin)
    labelled = _select_labels(rows, origin)
    ids = pa.RecordBatch.from_arrays([rows.account_ids], ["account_id"])
    id_file = pa.BufferOutputStream()
    with pa.ipc.new_file(id_file, ids.schema) as writer:
        writer.write_batch(ids)
    return AccountBatch(
        origin,
        len(rows),
        labelled.keys,
        labelled.labels,
        labelled.label_times,
        rows.account_ids,
        np.frombuffer(id_file.getvalue(), np.uint8),
        rows.feature_names,
        rows.features,
    )


def convert_transfer_batch(frame: pl.DataFrame, origin: str, table: NodeTable) -> TransferBatch:
    rows = extract_transfer_rows(frame, origin)
    columns = {KEY_COLUMNS.get(role, role): values for role, values in rows.columns.items()}
    src, dst = (table.find_codes(columns.pop(role)) for role in ("src", "dst"))
    summary = summarize_rows(rows.columns)
    return TransferBatch(origin, len(rows), src, dst, columns, rows.bank_codes, summary)
