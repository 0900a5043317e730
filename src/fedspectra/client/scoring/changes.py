"""Tracks which parts have had their accounts scored, across restarts."""

from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from fedspectra.arrays import UInt32Array
from fedspectra.graph.differences import find_changed_accounts
from fedspectra.graph.version import Graph
from fedspectra.protocol.base import Message
from fedspectra.system.files import write_atomically

_FILE_NAME = "scored-parts.json"
_MAX_ROW_COUNT = 1 << 20
"""Of a larger change to a table, such as a full window, the sweep scores the earlier rows."""


class _Record(Message, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    part_digests: tuple[str, ...]


class ChangeTracker:
    """Compares a graph with the last one whose changes were scored.

    `graph` is the stored snapshot with which the client has started, if there is one.
    """

    def __init__(self, state_directory: Path, graph: Graph | None) -> None:
        self._path, self._graph = state_directory / _FILE_NAME, graph
        self._digests = None if graph is None else _list_digests(graph)
        with suppress(FileNotFoundError, msgspec.DecodeError):
            self._digests = msgspec.json.decode(self._path.read_bytes(), type=_Record).part_digests

    def find_changed_nodes(self, graph: Graph) -> UInt32Array:
        """Return the endpoints of new transfers, and the new or changed accounts, with repeats.

        The bank's first snapshot has none: all of it is left to the sweep.
        """
        arrays = [np.empty(0, np.uint32)]
        if self._graph is not None:
            rows = find_changed_accounts(graph, self._graph)
            arrays.append(graph.account_nodes[rows[-_MAX_ROW_COUNT:]])
        if self._digests is not None:
            # A replayed file has the digest of its original, so digests are counted.
            new_counts = Counter(_list_digests(graph)) - Counter(self._digests)
            remaining_count = _MAX_ROW_COUNT
            for part in reversed(graph.transfer_parts):
                if new_counts.get(part.digest):
                    new_counts[part.digest] -= 1
                    start = max(part.start, part.stop - remaining_count)
                    transfers = graph.slice_transfers(start, part.stop, ())
                    arrays += [transfers.src, transfers.dst]
                    remaining_count -= len(transfers)
        return np.concatenate(arrays)

    def record_graph(self, graph: Graph) -> None:
        """Record that the scores of the changes up to `graph` are published."""
        digests = _list_digests(graph)
        if digests != self._digests or not self._path.exists():
            write_atomically(self._path, msgspec.json.encode(_Record(part_digests=digests)))
        self._graph, self._digests = graph, digests


def _list_digests(graph: Graph) -> tuple[str, ...]:
    return tuple(part.digest for part in graph.transfer_parts)
