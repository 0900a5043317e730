"""Canonical frames converted to the arrays that are stored. Any thread may convert a batch."""

from dataclasses import dataclass
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.graph.ids import compute_node_keys, encode_ids
from fedspectra.graph.index.node_table import MISSING, NodeTable
from fedspectra.graph.tables.source import ACCOUNT_ROLES
from fedspectra.protocol.errors import InputError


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
    ids: pl.Series
    id_file: NDArray[np.uint8]
    feature_names: tuple[str, ...]
    features: NDArray[np.float32]


@dataclass(frozen=True)
class Endpoints:
    """The nodes of one column, except those that the node table did not have yet."""

    nodes: NDArray[np.uint32]
    missing_rows: NDArray[np.int64]
    missing_keys: NDArray[np.uint64]


@dataclass(frozen=True)
class TransferBatch(Batch):
    src: Endpoints
    dst: Endpoints
    optional_columns: dict[str, NDArray[Any]]


def convert_label_batch(frame: pl.DataFrame, origin: str) -> LabelBatch:
    labels = np.full(len(frame), -1, np.int16)
    if "label" in frame.columns:
        labels = frame["label"].cast(pl.Int16).fill_null(-1).to_numpy()
    return LabelBatch(origin, len(frame), _compute_keys(frame["account_id"], origin), labels)


def convert_account_batch(frame: pl.DataFrame, origin: str) -> AccountBatch:
    labelled = convert_label_batch(frame, origin)
    ids = frame["account_id"]
    id_file = ids.to_frame().write_ipc(None, compat_level=pl.CompatLevel.oldest()).getbuffer()
    features = pl.DataFrame([column for column in frame if column.name not in ACCOUNT_ROLES])
    if set(features.dtypes) != {pl.Float32}:
        features = features.cast(pl.Float32)
    return AccountBatch(
        origin,
        len(frame),
        labelled.keys,
        labelled.labels,
        ids,
        np.frombuffer(id_file, np.uint8),
        tuple(features.columns),
        features.to_numpy(order="c").reshape(len(frame), features.width),
    )


def convert_transfer_batch(frame: pl.DataFrame, origin: str, table: NodeTable) -> TransferBatch:
    columns: dict[str, NDArray[Any]] = {
        name: frame[name].cast(dtype).to_numpy()
        for name, dtype in (("amount", pl.Float32), ("timestamp", pl.Float64))
        if name in frame.columns
    }
    if "transfer_id" in frame.columns:
        columns["transfer_key"] = encode_ids(frame["transfer_id"])
    src, dst = (_find_endpoints(frame[name], origin, table) for name in ("src", "dst"))
    return TransferBatch(origin, len(frame), src, dst, columns)


def _find_endpoints(ids: pl.Series, origin: str, table: NodeTable) -> Endpoints:
    keys = _compute_keys(ids, origin)
    nodes = table.find_nodes(keys)
    missing_rows = np.flatnonzero(nodes == MISSING)
    return Endpoints(nodes, missing_rows, keys[missing_rows])


def _compute_keys(ids: pl.Series, origin: str) -> NDArray[np.uint64]:
    if ids.has_nulls():
        raise InputError(
            f'{origin}: column "{ids.name}" is empty in {ids.null_count()} rows. '
            "Fill in the ids or remove those rows."
        )
    return compute_node_keys(ids)
