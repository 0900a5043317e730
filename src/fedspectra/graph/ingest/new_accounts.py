"""Finds the accounts that one part of the accounts table adds under several spellings."""

import polars as pl

from fedspectra.tables.identifiers import normalize_loose_ids
from fedspectra.tables.keys import encode_ids

_MAX_ID_COUNT = 8192
_IGNORED_CHARACTERS = [*"0 -_.,/:"]


class NewAccountSample:
    """Samples ids by a hash that an id's spellings share, so that they are selected together."""

    def __init__(self) -> None:
        self._max_hash = 2**64 - 1
        self._sample = pl.DataFrame(schema={"id": pl.String, "hash": pl.UInt64})
        self._row_count = self._new_row_count = 0

    def add_ids(self, new_ids: pl.Series, row_count: int) -> None:
        """Sample `new_ids`, the ids that are not yet accounts in a chunk of `row_count` rows."""
        self._row_count += row_count
        self._new_row_count += len(new_ids)
        ids = new_ids.cast(pl.String)
        hashes = ids.str.replace_many(_IGNORED_CHARACTERS, [""]).str.to_uppercase().hash()
        added = pl.DataFrame({"id": ids, "hash": hashes}).filter(hashes <= self._max_hash)
        sample = pl.concat([self._sample, added])
        sample = sample.filter(pl.Series(encode_ids(sample["id"])).is_first_distinct())
        while len(sample) > _MAX_ID_COUNT:
            self._max_hash //= 2
            sample = sample.filter(pl.col("hash") <= self._max_hash)
        self._sample = sample

    def estimate_share(self, id_count: int) -> float:
        """Return the share of the part's rows that `id_count` sampled ids represent."""
        return id_count / len(self._sample) * self._new_row_count / self._row_count

    def list_respelled(self, *, is_qualified: bool) -> list[tuple[str, str]]:
        """Return each sampled id that respells an earlier one, with that id.

        With `is_qualified`, ids have the form "BANK/ID".
        """
        if not len(ids := self._sample["id"]):
            return []
        own_ids = ids.str.replace(r"^[^/]*/", "") if is_qualified else ids
        prefixes = ids.str.strip_suffix(own_ids)
        if (own_ids.str.contains("[a-z]") & own_ids.str.contains("[A-Z]")).any():
            # Case distinguishes ids such as base62 numbers.
            prefixes += own_ids.str.replace_all("[^a-zA-Z]", "") + "/"
        respelled: dict[str, str] = {}
        for spellings in (own_ids, own_ids.str.replace_all(r"([\W_])0+(\d)", "${1}${2}")):
            frame = pl.DataFrame({"id": ids, "key": prefixes + normalize_loose_ids(spellings)})
            pairs = frame.select("id", first=pl.first("id").over("key"))
            respelled.update(pairs.filter(pl.col("id") != pl.col("first")).rows())
        return [*respelled.items()]
