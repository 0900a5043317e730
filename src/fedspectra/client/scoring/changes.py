"""Tracks which changes have had their accounts scored, across restarts."""

from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from fedspectra.arrays import UInt32Array
from fedspectra.graph.differences import find_changed_nodes, list_other_parts
from fedspectra.graph.index.node_set import NodeSet
from fedspectra.graph.version import Graph
from fedspectra.learning.inputs.sampling import sort_distinct
from fedspectra.protocol.base import Message
from fedspectra.system.files import write_atomically
from fedspectra.system.records import load_disposable_json

_FILE_NAME = "scored-parts.json"


class _Record(Message, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    part_digests: tuple[str, ...]


class ChangeTracker:
    """Finds the nodes that have changed since their scores were last published.

    `graph` is the stored snapshot with which the client has started, if there is one. Of its
    changes, only those of new parts are known.
    """

    def __init__(self, state_directory: Path, graph: Graph | None) -> None:
        self._path, self._graph = state_directory / _FILE_NAME, graph
        self._digests: tuple[str, ...] | None = None
        self._pending_keys = np.empty(0, np.uint64)
        if record := load_disposable_json(self._path, _Record):
            self._digests = record.part_digests
        if graph and self._digests is not None:
            parts = list_other_parts(graph, self._digests)
            chunks = [graph.slice_transfers(part.start, part.stop, ()) for part in parts]
            arrays = [nodes for chunk in chunks for nodes in (chunk.src, chunk.dst)]
            nodes = NodeSet.from_arrays(arrays, graph.node_count)
            self._pending_keys = graph.node_keys[nodes.list_nodes(0, len(nodes))]

    def find_changed_nodes(self, graph: Graph) -> UInt32Array:
        """Return the ascending nodes of `graph` that have changed since `record_publication`.

        The bank's first snapshot has none: all of it is left to a pass.
        """
        pending = graph.find_nodes(self._pending_keys)
        nodes = pending[pending >= 0].astype(np.uint32)
        if self._graph is not None and self._graph is not graph:
            nodes = np.append(nodes, find_changed_nodes(graph, self._graph))
        nodes = sort_distinct(nodes)
        self._graph, self._pending_keys = graph, graph.node_keys[nodes]
        return nodes

    def record_publication(self, pending_nodes: UInt32Array) -> None:
        """Record that of the last result of `find_changed_nodes`, only `pending_nodes` remain."""
        assert self._graph is not None
        if len(pending_nodes) == 0:
            digests = tuple(part.digest for part in self._graph.transfer_parts)
            if digests != self._digests:
                write_atomically(self._path, msgspec.json.encode(_Record(part_digests=digests)))
            self._digests = digests
        self._pending_keys = self._graph.node_keys[pending_nodes]
