"""A batch of canonical rows as arrays, the form in which an ingest takes them."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from fedspectra.protocol.errors import InputError
from fedspectra.tables.keys import encode_ids, export_values
from fedspectra.tables.labels import UNLABELLED
from fedspectra.tables.routing import CHANNEL_TYPE, encode_bank_codes
from fedspectra.tables.source import (
    BANK_ROLES,
    EXACT_CODE_COLUMN,
    LABEL_ROLES,
    REQUIRED_ROLES,
    TRANSFER_ID_ROLES,
    WRITTEN_ID_COLUMNS,
)


@dataclass(frozen=True)
class Rows:
    row_count: int
    columns: dict[str, NDArray[Any]]
    """By role: id codes, int16 labels (-1 if none), float32 amounts and float64 times,
    indices into `CHANNELS`, and indices into `bank_codes`."""
    account_ids: pa.Array | None = None
    feature_names: tuple[str, ...] = ()
    features: NDArray[np.float32] = field(default_factory=lambda: np.empty((0, 0), np.float32))
    bank_codes: dict[str, list[str]] = field(default_factory=dict)
    """By role, the codes that occur in this batch."""

    def __len__(self) -> int:
        return self.row_count


def extract_account_rows(frame: pl.DataFrame, origin: str) -> Rows:
    """Return the rows of a frame with `account_id`, numeric features and any label roles."""
    labels = np.full(len(frame), UNLABELLED, np.int16)
    if "label" in frame.columns:
        labels = frame["label"].cast(pl.Int16).fill_null(UNLABELLED).to_numpy()
    roles = [role for role in LABEL_ROLES if role in frame.columns]
    if frame.schema.get("labelled_at") == pl.Float32:
        roles.remove("labelled_at")  # The model has a feature of this name.
    written_name = WRITTEN_ID_COLUMNS["account_id"]
    excluded = (*roles, written_name, EXACT_CODE_COLUMN)
    features = pl.DataFrame([each for each in frame if each.name not in excluded])
    if set(features.dtypes) != {pl.Float32}:
        features = features.cast(pl.Float32)
    ids = frame.get_column(written_name, default=frame["account_id"])
    columns = {**_encode_id_columns(frame, ["account_id"], origin), "label": labels}
    if ids.name == written_name:
        columns[written_name] = encode_ids(ids)
    if EXACT_CODE_COLUMN in frame.columns:
        columns[EXACT_CODE_COLUMN] = frame[EXACT_CODE_COLUMN].to_numpy(writable=True)
    if "labelled_at" in roles:
        columns["labelled_at"] = _extract_times(frame["labelled_at"])
    return Rows(
        len(frame),
        columns,
        export_values(ids.cast(pl.String) if ids.dtype in (pl.Int128, pl.UInt128) else ids),
        tuple(features.columns),
        features.to_numpy(order="c").reshape(len(frame), features.width),
    )


def extract_transfer_rows(frame: pl.DataFrame, origin: str) -> Rows:
    """Return the rows of a frame with `src`, `dst` and any of the optional columns."""
    names = frame.columns
    columns, bank_codes = _encode_id_columns(frame, TRANSFER_ID_ROLES, origin), {}
    if "amount" in names:
        columns["amount"] = frame["amount"].cast(pl.Float32).to_numpy()
    if "timestamp" in names:
        columns["timestamp"] = _extract_times(frame["timestamp"])
    if "channel" in names:
        columns["channel"] = (
            frame["channel"].cast(CHANNEL_TYPE).to_physical().fill_null(0).to_numpy()
        )
    for role in BANK_ROLES:
        if role in names:
            columns[role], bank_codes[role] = encode_bank_codes(frame[role])
    return Rows(len(frame), columns, bank_codes=bank_codes)


def _extract_times(values: pl.Series) -> NDArray[np.float64]:
    if values.dtype.is_temporal():
        return np.asarray(values.dt.epoch("us").to_numpy() / 1e6)
    return values.cast(pl.Float64).to_numpy()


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
