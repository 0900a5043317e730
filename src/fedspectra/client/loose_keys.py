"""Finds the exact ids of the examples that release 0.2 stored under loose keys.

That release stored no aliases. Each such key is its own alias until an id in the files resolves it.
"""

import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace

import msgspec
import numpy as np
import polars as pl

from fedspectra.arrays import UInt64Array
from fedspectra.client.account_keys import compute_requested_keys
from fedspectra.graph.key_aliases import create_aliases
from fedspectra.graph.version import Graph
from fedspectra.learning.examples import Examples, ExampleStore
from fedspectra.learning.examples.history import Origin
from fedspectra.learning.examples.migration import list_account_keys
from fedspectra.protocol.errors import InputError
from fedspectra.tables import BankSource, Part, list_parts
from fedspectra.tables.chunks import iter_chunks
from fedspectra.tables.table import Table

_MIN_LOOSE_KEY_COUNT = 10


class LooseKeyResolver:
    """Adds the aliases that `store` lacks. It reads each file once, and only while keys need it."""

    def __init__(self, store: ExampleStore) -> None:
        self._store = store
        self._read_parts: set[Part] = set()
        self._is_complete = False

    def mark_keys_as_loose(self, snapshot: Graph | None, source: BankSource) -> None:
        """Mark the stored keys if release 0.2 has computed them under loose matching.

        The latest `snapshot` has that option. Without one, the ids of `source` show it.
        """
        if snapshot and not (snapshot.is_outdated and snapshot.has_loose_ids):
            return

        def mark_keys(stored: Examples | None) -> Examples:
            if stored is None or stored.origin:
                return stored or Examples()
            keys = np.unique(list_account_keys(stored))
            origin = Origin("", None, 0.0, loose_at=time.time())
            return replace(stored, origin=origin, aliases=np.column_stack([keys, keys]))

        examples = self._store.load_examples()
        if examples and examples.origin is None and (snapshot or _has_loose_keys(examples, source)):
            self._store.update_examples(mark_keys)

    def resolve_keys(self, source: BankSource) -> None:
        """Under exact matching, store an alias for each id of `source` with a marked loose key."""
        if self._is_complete or source.id_matching == "loose":
            return
        aliases = (self._store.load_examples() or Examples()).aliases
        marked_keys = aliases[aliases[:, 0] == aliases[:, 1], 1]
        self._is_complete = not len(marked_keys)
        if self._is_complete:
            return
        parts = _list_id_parts(source)
        found = [
            each[np.isin(each[:, 1], marked_keys)]
            for part in {*parts} - self._read_parts
            for each in _iter_aliases(part, source)
        ]

        def add_aliases(stored: Examples | None) -> Examples:
            stored = stored or Examples()
            return replace(stored, aliases=np.concatenate([stored.aliases, *found]))

        if any(map(len, found)):
            self._store.update_examples(add_aliases)
        self._read_parts = {*parts}


def _has_loose_keys(examples: Examples, source: BankSource) -> bool:
    """Return whether `examples` have several loose keys of respelled ids, and no exact one."""
    keys, loose_keys = np.unique(list_account_keys(examples)), set[int]()
    exact_source = msgspec.structs.replace(source, id_matching="exact")
    for part in _list_id_parts(source):
        for aliases in _iter_aliases(part, exact_source):
            has_exact_key, has_loose_key = np.isin(aliases, keys).T
            if has_exact_key.any():
                return False
            loose_keys.update(aliases[has_loose_key, 1].tolist())
    return len(loose_keys) >= _MIN_LOOSE_KEY_COUNT


def _list_id_parts(source: BankSource) -> list[Part]:
    """Return the parts of the accounts and the labels."""
    parts: list[Part] = []
    for location in (source.accounts, source.labels or ()):
        with suppress(InputError):  # The ingest reports it.
            parts += list_parts(location)
    return parts


def _iter_aliases(part: Part, source: BankSource) -> Iterator[UInt64Array]:
    """Yield the exact and the loose key of each id in `part` that loose matching respells."""
    # Without the labels, whose meaning can depend on the table's other parts.
    options = msgspec.structs.replace(source, features=())
    table = Table([part], ("account_id", "account_bank"), options)
    loose_options = msgspec.structs.replace(source, id_matching="loose")
    with suppress(InputError):  # The ingest sets the part aside.
        for read_chunk in iter_chunks(part, table):
            if (ids := read_chunk().frame["account_id"]).dtype == pl.String and len(ids):
                yield create_aliases(*compute_requested_keys(ids, loose_options))
