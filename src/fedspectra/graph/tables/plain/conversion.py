"""Converts the columns of a plain batch by their roles."""

from collections.abc import Mapping
from functools import cache
from typing import Any

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel
from fedspectra.graph.ids import encode_ids, encode_text
from fedspectra.graph.tables.buffers import view_values
from fedspectra.graph.tables.identifiers import NULL_SPELLINGS, has_plain_characters
from fedspectra.graph.tables.numbers import MAX_LABEL, UNLABELLED
from fedspectra.graph.tables.plain.arrow_batch import ArrowBatch, require_plain
from fedspectra.graph.tables.rows import Rows
from fedspectra.graph.tables.source import TRANSFER_ID_ROLES


def convert_plain_batch(
    batch: ArrowBatch, roles: Mapping[str, str], features: Mapping[str, str]
) -> Rows:
    """Return the rows of `batch`. `roles` and `features` map names to its columns."""
    columns: dict[str, NDArray[Any]] = {}
    if "src" in roles:
        for role, column in roles.items():
            if role in TRANSFER_ID_ROLES:
                columns[role] = _encode_ids(batch.read_ids(column))
            elif role == "amount":
                columns[role] = batch.read_numbers([column])[:, 0]
            else:
                columns[role] = batch.read_timestamps(column)
        return Rows(batch.row_count, columns)
    ids = batch.read_ids(roles["account_id"])
    columns["account_id"] = _encode_ids(ids)
    columns["label"] = labels = np.full(batch.row_count, UNLABELLED, np.int16)
    if "label" in roles:
        require_plain(_write_labels(batch.read_labels(roles["label"]), labels))
    values = batch.read_numbers(list(features.values()))
    return Rows(batch.row_count, columns, ids, tuple(features), values)


def _encode_ids(ids: pa.Array) -> NDArray[np.uint64]:
    require_plain(not ids.null_count)
    if pa.types.is_integer(ids.type):
        integers = view_values(ids)
        require_plain(integers.dtype != np.uint64 or integers.max() < 2**63)
        return integers.astype(np.int64, copy=False).view(np.uint64)
    require_plain(has_plain_characters(ids))
    codes = encode_text(ids)
    require_plain(not _contains_any(codes, _encode_null_spellings()))
    return codes


@cache
def _encode_null_spellings() -> NDArray[np.uint64]:
    return encode_ids(pl.Series(NULL_SPELLINGS))


@compile_kernel
def _contains_any(codes: NDArray[np.uint64], candidates: NDArray[np.uint64]) -> bool:
    is_found = False
    for candidate in candidates:
        for index in range(len(codes)):
            is_found |= codes[index] == candidate
    return is_found


@compile_kernel
def _write_labels(numbers: NDArray[np.float64], labels: NDArray[np.int16]) -> bool:
    """Return whether `numbers` are labels, and -1 cannot be the negative class."""
    has_zero = has_unlabelled = False
    for index, number in enumerate(numbers):
        if not np.isnan(number):
            if not UNLABELLED <= number <= MAX_LABEL or number != np.floor(number):
                return False
            labels[index] = number
            has_zero |= number == 0
            has_unlabelled |= number == UNLABELLED
    return has_zero or not has_unlabelled
