"""One pass over all senders that records, per row, the facts that the repair steps select by.

Copies of a row, and its counterpart in the trusted snapshot, have the same sender. So each chunk
of senders is independent of the others.
"""

from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import run_in_parallel
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.transfers import Transfers
from fedspectra.graph.version import Graph
from fedspectra.learning.repair.delays import DelayScale
from fedspectra.learning.repair.history import History
from fedspectra.learning.repair.keys import (
    extend_keys,
    find_repeated_keys,
    find_unique_keys,
    hash_node_pairs,
)
from fedspectra.learning.repair.rows import RowStatus, sample_senders

_BATCH_ROW_COUNT = 1 << 20
"""Rows that one thread reads at once. The more, the closer together they are."""
_CHUNK_ROW_COUNT = 1 << 18
"""Rows that it then compares at once, in hash tables that fit its cache."""


class RowAnalysis:
    """The status and the delay class of every row of `snapshot`, at 2 bytes per row."""

    def __init__(self, snapshot: Graph, history: History | None) -> None:
        self.snapshot, self.history = snapshot, history
        self.sample = sample_senders(snapshot, snapshot)
        self.delay_scale = DelayScale(self.sample, snapshot.transfer_count)
        self.statuses = np.empty(snapshot.transfer_count, np.uint8)
        self.delay_classes = np.zeros(snapshot.transfer_count, np.uint8)

        row_counts = snapshot.out_degree + snapshot.in_degree // 4
        self._boundaries = _split_counts(row_counts, _BATCH_ROW_COUNT)
        self._progress = ProgressLog("Repair: analyzing transfers", snapshot.transfer_count)
        run_in_parallel(self._analyze_batch, len(self._boundaries) - 1, chunk_size=1)

    def _analyze_batch(self, start: int, stop: int) -> None:
        snapshot = self.snapshot
        nodes = np.arange(self._boundaries[start], self._boundaries[stop], dtype=np.uint32)
        senders = nodes[snapshot.out_degree[nodes] > 0]
        groups = [
            snapshot.gather_transfers(senders, "outgoing"),
            snapshot.gather_transfers(senders, "incoming", ()),
            *([self.history.gather_transfers(senders)] if self.history else []),
        ]
        row_counts = np.diff(np.sum([group.offsets for group in groups], axis=0))
        for first, last in pairwise(_split_counts(row_counts, _CHUNK_ROW_COUNT)):
            self._analyze_chunk(
                *(
                    group.transfers.select_rows(slice(group.offsets[first], group.offsets[last]))
                    for group in groups
                )
            )
        self._progress.add_items(len(groups[0].transfers))

    def _analyze_chunk(
        self, transfers: Transfers, incoming: Transfers, trusted: Transfers | None = None
    ) -> None:
        """Analyze the outgoing `transfers` of some senders, given their other rows."""
        pair_keys = hash_node_pairs(transfers.src, transfers.dst)
        known_pairs = [pair_keys, hash_node_pairs(incoming.dst, incoming.src)]
        if self.history is None or trusted is None:
            statuses = np.zeros(len(transfers), np.uint8)
        else:
            statuses, trusted_pairs = self.history.match_rows(transfers, pair_keys, trusted)
            known_pairs.append(trusted_pairs)
        is_one_off = find_unique_keys(np.concatenate(known_pairs))[: len(transfers)]
        statuses[is_one_off & (statuses == RowStatus.UNMATCHED.value)] = RowStatus.ONE_OFF.value

        # Only a row that shares its endpoints and amount with another can be a copy.
        content_keys = extend_keys(pair_keys, transfers, ("amount",))
        indices = np.flatnonzero(~find_unique_keys(content_keys))
        repeated, content_keys = transfers.select_rows(indices), content_keys[indices]
        self.delay_classes[repeated.row] = self.delay_scale.classify_rows(repeated, content_keys)
        if repeated.transfer_key is not None:
            is_copy = find_repeated_keys(
                extend_keys(content_keys, repeated, ("timestamp", "transfer_key"))
            )
            is_copy &= repeated.transfer_key != 0  # An empty id.
            statuses[indices[is_copy]] = RowStatus.REPEATED_ID.value
        self.statuses[transfers.row] = statuses


def _split_counts(counts: NDArray[np.integer], size: int) -> NDArray[np.int64]:
    """Return the boundaries of consecutive ranges of `counts` that each sum to about `size`."""
    totals = np.cumsum(counts, dtype=np.int64)
    starts = np.searchsorted(totals, np.arange(0, totals.max(initial=0), size))
    return np.unique(np.append(starts, len(counts)))
