"""Finds the nodes of a request's ids as `find_requested_nodes` does, but in microseconds.

Most ids are spelled as `predict` prints them, which needs no DataFrame.
"""

import asyncio
import itertools
import re
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.arrays import UInt64Array
from fedspectra.client.account_keys import compute_requested_keys
from fedspectra.client.serving.schema import AccountId
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.hashing import mix_bits
from fedspectra.protocol.errors import InputError
from fedspectra.tables import TableOptions
from fedspectra.tables.text_keys import encode_text_range

_PLAIN_ID = re.compile(r"[\w/:-]*", re.ASCII)
"""An ingest with exact matching leaves such an id as it is."""


class FoundIds(NamedTuple):
    """The key of each of `ids`, its node or -1, and its account row or -1."""

    ids: Sequence[AccountId]
    keys: list[int]
    nodes: list[int]
    rows: list[int]


def find_ids(
    graph: Graph, ids: Sequence[AccountId], normalized_keys: UInt64Array | None = None
) -> FoundIds:
    """Look `ids` up in `graph`. One that is no account as written has its `normalized_keys`."""
    texts = [str(each).strip().encode() for each in ids]
    offsets = np.array([0, *itertools.accumulate(map(len, texts))])
    found = _find_keys(graph, ids, _compute_keys(offsets, np.frombuffer(b"".join(texts), np.uint8)))
    if normalized_keys is None:
        return found
    keys = np.where(np.array(found.rows) >= 0, np.array(found.keys, np.uint64), normalized_keys)
    return _find_keys(graph, ids, keys)


def _find_keys(graph: Graph, ids: Sequence[AccountId], keys: UInt64Array) -> FoundIds:
    nodes, get_row = graph.find_nodes(keys).tolist(), graph.account_rows.item
    return FoundIds(ids, keys.tolist(), nodes, [get_row(n) if n >= 0 else -1 for n in nodes])


@compile_kernel
def _compute_keys(offsets: NDArray[np.int64], characters: NDArray[np.uint8]) -> UInt64Array:
    keys = np.empty(len(offsets) - 1, np.uint64)
    encode_text_range(0, len(keys), offsets, characters, keys)
    for index in range(len(keys)):
        keys[index] = mix_bits(keys[index])
    return keys


class IdNormalizer:
    """Reads ids as an ingest under `options` does, in a thread and for many requests at once."""

    def __init__(self, options: TableOptions) -> None:
        self._options = options
        self._is_respelled = bool(
            options.id_matching == "loose"
            or options.id_format
            or options.columns.get("account_bank")
        )
        self._waiting_ids: list[AccountId] = []
        self._last_batch: asyncio.Task[UInt64Array | None] | None = None

    def is_needed(self, found: FoundIds) -> bool:
        """Return whether an id that is no account as written may have another key in a file."""
        return min(found.rows) < 0 and (
            self._is_respelled or not _PLAIN_ID.fullmatch("".join(map(str, found.ids)))
        )

    async def compute_keys(self, ids: Sequence[AccountId]) -> UInt64Array:
        """Return the `normalized_keys` of `ids`, or raise `InputError` for an invalid one."""
        if (start := len(self._waiting_ids)) == 0 or self._last_batch is None:
            self._last_batch = asyncio.create_task(self._normalize_batch(self._last_batch))
        self._waiting_ids += ids
        if (keys := await asyncio.shield(self._last_batch)) is None:
            return await asyncio.to_thread(self._normalize_ids, ids)
        return keys[start : start + len(ids)]

    async def _normalize_batch(
        self, previous: asyncio.Task[UInt64Array | None] | None
    ) -> UInt64Array | None:
        """Return the keys of the ids that wait once `previous` ends, or None if any is invalid."""
        if previous and not previous.done():
            await asyncio.wait([previous])
        ids, self._waiting_ids = self._waiting_ids, []
        with suppress(InputError):
            return await asyncio.to_thread(self._normalize_ids, ids)
        return None

    def _normalize_ids(self, ids: Sequence[AccountId]) -> UInt64Array:
        texts = pl.Series([str(each).strip() for each in ids], dtype=pl.String)
        return compute_requested_keys(texts, self._options)[1]
