"""A batch of canonical rows as arrays, the form in which an ingest takes them."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from fedspectra.graph.ids import encode_ids, export_values
from fedspectra.graph.tables.numbers import UNLABELLED
from fedspectra.graph.tables.source import ACCOUNT_ROLES, REQUIRED_ROLES, TRANSFER_ID_ROLES
from fedspectra.protocol.errors import InputError


@dataclass(frozen=True)
class Rows:
    row_count: int
    columns: dict[str, NDArray[Any]]
    """By role: id codes, int16 labels (-1 if none), float32 amounts and float64 timestamps."""
    account_ids: pa.Array | None = None
    feature_names: tuple[str, ...] = ()
    features: NDArray[np.float32] = field(default_factory=lambda: np.empty((0, 0), np.float32))

    def __len__(self) -> int:
        return self.row_count


def extract_account_rows(frame: pl.DataFrame, origin: str) -> Rows:
    """Return the rows of a frame with `account_id`, optionally `label`, and numeric features."""
    labels = np.full(len(frame), UNLABELLED, np.int16)
    if "label" in frame.columns:
        labels = frame["label"].cast(pl.Int16).fill_null(UNLABELLED).to_numpy()
    features = pl.DataFrame([column for column in frame if column.name not in ACCOUNT_ROLES])
    if set(features.dtypes) != {pl.Float32}:
        features = features.cast(pl.Float32)
    ids = frame["account_id"]
    return Rows(
        len(frame),
        {**_encode_id_columns(frame, ["account_id"], origin), "label": labels},
        export_values(ids.cast(pl.String) if ids.dtype in (pl.Int128, pl.UInt128) else ids),
        tuple(features.columns),
        features.to_numpy(order="c").reshape(len(frame), features.width),
    )


def extract_transfer_rows(frame: pl.DataFrame, origin: str) -> Rows:
    """Return the rows of a frame with `src`, `dst` and any of the optional columns."""
    numbers = {
        name: frame[name].cast(dtype).to_numpy()
        for name, dtype in (("amount", pl.Float32), ("timestamp", pl.Float64))
        if name in frame.columns
    }
    return Rows(len(frame), _encode_id_columns(frame, TRANSFER_ID_ROLES, origin) | numbers)


def _encode_id_columns(
    frame: pl.DataFrame, roles: Sequence[str], origin: str
) -> dict[str, NDArray[Any]]:
    columns = [frame[role] for role in roles if role in frame.columns]
    for ids in columns:
        if ids.name in REQUIRED_ROLES and ids.has_nulls():
            raise InputError(
                f'{origin}: column "{ids.name}" is empty in {ids.null_count()} rows. '
                "Fill in the ids or remove those rows."
            )
    return {ids.name: encode_ids(ids) for ids in columns}
