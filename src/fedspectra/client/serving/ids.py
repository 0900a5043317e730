"""The node keys of a request's ids, as `compute_requested_keys` gives them, but in microseconds.

Most ids are spelled as `predict` prints them, which needs no DataFrame.
"""

import asyncio
import itertools
import re
from collections.abc import Sequence
from contextlib import suppress

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.arrays import UInt64Array
from fedspectra.client.account_keys import compute_requested_keys
from fedspectra.client.serving.schema import AccountId
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.hashing import mix_bits
from fedspectra.protocol.errors import InputError
from fedspectra.tables import TableOptions
from fedspectra.tables.conversion import CASH_PREFIX
from fedspectra.tables.identifiers import MISSING_IDS
from fedspectra.tables.keys import recover_codes
from fedspectra.tables.text_keys import encode_text_range

_PLAIN_ID = re.compile(r"[\w/:-]*", re.ASCII)
"""An ingest with exact matching leaves such an id as it is."""


def compute_written_keys(ids: Sequence[AccountId]) -> list[int]:
    """Return the keys of `ids` if they are spelled as `predict` prints them."""
    texts = [str(each).strip().encode() for each in ids]
    offsets = np.array([0, *itertools.accumulate(map(len, texts))])
    keys: list[int] = _compute_keys(offsets, np.frombuffer(b"".join(texts), np.uint8)).tolist()
    return keys


def is_empty_endpoint(value: AccountId | None) -> bool:
    """Return whether a row of the transfers table with this `src` or `dst` is cash."""
    return value is None or (isinstance(value, str) and value.strip() in MISSING_IDS)


def compute_cash_key(account_key: int) -> int:
    """Return the key of the node that an ingest gives the empty endpoints of an account's rows."""
    (code,) = recover_codes(np.array([account_key], np.uint64)).view(np.uint64)
    return compute_written_keys([f"{CASH_PREFIX}{code}"])[0]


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

    def is_needed(self, ids: Sequence[AccountId]) -> bool:
        """Return whether any of `ids` may have another key in a file than as written."""
        return self._is_respelled or not _PLAIN_ID.fullmatch("".join(map(str, ids)))

    async def compute_keys(self, ids: Sequence[AccountId]) -> UInt64Array:
        """Return the keys that `ids` have in a file, or raise `InputError` for an invalid one."""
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
