"""Scores all accounts from a `MessageTable`, in two interruptible sweeps over the nodes.

In ascending order, the index and the features are read sequentially. The first sweep encodes every
node, and the second scores every account from its partners' messages.
"""

import threading
from bisect import bisect_left
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, UInt32Array
from fedspectra.kernels.gather import gather_values
from fedspectra.learning.inputs.sampling import TransferSample
from fedspectra.learning.inputs.selection import FANOUT
from fedspectra.learning.labels import AccountRows
from fedspectra.learning.messages import MessageTable, Targets, visit_nodes

_CHUNK_SIZE = 1 << 14
"""About 40 ms of work. Smaller chunks wait more for the GIL (journal/version-pass.md)."""
_MAX_KEPT_BYTES_PER_ACCOUNT = 128 + 16 * FANOUT
"""An account's state and sample. With 15 transfers per account, they take about 260 bytes."""


class AscendingPass:
    """Gives each node a message of `min_revision` or later, then scores the accounts from those.

    As far as memory allows, the first sweep keeps each account's sample and state, which halves the
    work of the second. That changes no result.
    """

    def __init__(self, table: MessageTable, min_revision: int) -> None:
        self.table, self.min_revision = table, min_revision
        self.has_messages = self.has_scores = False
        self._encoded_count = self._scored_count = self._completed_revision = 0
        self._chunk_size = table.limit_chunk_size(_CHUNK_SIZE)
        graph = table.predictor.builder.graph
        byte_count = bisect_left(
            range(1, _MAX_KEPT_BYTES_PER_ACCOUNT * graph.account_count),
            True,
            key=lambda count: not table.has_room_for_cache(count),
        )
        self._arena = _Arena(byte_count)
        self._kept_targets: dict[int, tuple[Targets, int]] = {}
        """By the first node of a chunk, its accounts and the revision that they were encoded at."""
        self._logits = np.empty((0, 0), np.float32)
        """Of each node. They are 0 if it has none, or has changed since."""

    def fill_messages(self, is_interrupted: Callable[[], bool]) -> None:
        """Take the next step toward `has_messages`."""
        table, min_revision = self.table, self.min_revision
        if not table.has_partner_records:
            table.fill_partner_records(is_interrupted)
            return

        def encode_chunk(start: int, stop: int) -> None:
            if not self._arena.is_full and len(nodes := self._list_accounts(start, stop)):
                targets = table.encode_nodes(nodes, min_revision, are_targets=True)
                if arrays := self._arena.copy_arrays(*targets.sample, nodes, targets.state_records):
                    targets = Targets(arrays[3], TransferSample(*arrays[:3]), arrays[4])
                    self._kept_targets[start] = targets, table.revision
            if len(nodes := table.list_outdated_nodes(start, stop, min_revision)):
                table.encode_nodes(nodes, min_revision, are_targets=False)

        node_count = table.predictor.builder.graph.node_count
        self._encoded_count = visit_nodes(
            encode_chunk, self._encoded_count, node_count, is_interrupted, self._chunk_size
        )
        self.has_messages = self._encoded_count == node_count

    def fill_scores(self, is_interrupted: Callable[[], bool]) -> None:
        """Take the next step toward `has_scores`, which needs `has_messages`."""
        table, graph = self.table, self.table.predictor.builder.graph
        revisions = table.get_revisions()
        if self._completed_revision == 0:
            shape = len(revisions), table.predictor.builder.shape.class_count
            self._logits = np.zeros(shape, np.float32)
        if self._completed_revision != table.revision:
            table.encode_messages(table.list_outdated_nodes(0, graph.node_count, 1))
            self._completed_revision = table.revision

        def score_chunk(start: int, stop: int) -> None:
            targets, revision = self._kept_targets.pop(start, (None, 0))
            if targets:
                self._logits[targets.nodes] = table.compute_logits(targets)
            if revision != table.revision:
                nodes = self._list_accounts(start, stop)
                if len(nodes := nodes[revisions[nodes] > revision]):  # Not kept, or changed since.
                    targets = table.encode_nodes(nodes, 1, are_targets=True)
                    self._logits[nodes] = table.compute_logits(targets)

        self._scored_count = visit_nodes(
            score_chunk, self._scored_count, graph.node_count, is_interrupted, self._chunk_size
        )
        if self._scored_count == graph.node_count:
            self.has_scores, self._arena = True, _Arena(0)

    def discard_scores(self, changed_nodes: UInt32Array) -> None:
        """Forget the scores of `changed_nodes` after the table's `advance_graph`."""
        if len(self._logits):
            self._logits[changed_nodes] = 0

    def predict_probabilities(self, rows: AccountRows) -> Float32Array:
        """Return the [row, class] probabilities of the distinct account `rows`, if `has_scores`."""
        predictor = self.table.predictor
        logits = gather_values(self._logits, predictor.builder.graph.account_nodes[rows])
        missing = np.flatnonzero((logits[:, 0] == 0) & (logits[:, -1] == 0))
        probabilities = predictor.convert_logits(logits, rows)
        if len(missing):
            probabilities[missing] = self.table.predict_probabilities(rows[missing], 1)
        return probabilities

    def _list_accounts(self, start: int, stop: int) -> UInt32Array:
        account_rows = self.table.predictor.builder.graph.account_rows
        return (start + np.flatnonzero(account_rows[start:stop] >= 0)).astype(np.uint32)


class _Arena:
    """One allocation for many arrays, so that they are in huge pages. Threads may share it.

    It takes memory only as it fills.
    """

    def __init__(self, byte_count: int) -> None:
        self._words, self._used_count = np.empty(byte_count // 8, np.uint64), 0
        self._lock = threading.Lock()

    @property
    def is_full(self) -> bool:
        return self._used_count >= len(self._words)

    def copy_arrays(self, *arrays: NDArray[Any]) -> list[NDArray[Any]]:
        """Return copies of all `arrays`, or of none if they do not fit."""
        bounds = np.cumsum([0, *(-(-each.nbytes // 8) for each in arrays)])
        with self._lock:
            bounds += self._used_count
            self._used_count = int(bounds[-1])
        if bounds[-1] > len(self._words):
            return []
        copies = []
        for array, start in zip(arrays, bounds, strict=False):
            copies.append(np.ndarray(array.shape, array.dtype, self._words, 8 * start))
            np.copyto(copies[-1], array)
        return copies
