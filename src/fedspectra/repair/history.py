"""An earlier export, matched row by row with the export under repair."""

from dataclasses import replace
from functools import partial

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, UInt64Array
from fedspectra.graph.index.selection import NO_FANOUT
from fedspectra.graph.row_keys import hash_rows, match_keys
from fedspectra.graph.transfers import Transfers
from fedspectra.graph.version import Graph
from fedspectra.kernels.gather import gather_values
from fedspectra.kernels.threads import get_thread_count, run_in_parallel
from fedspectra.repair.buckets import Columns, KeyedTable, visit_buckets
from fedspectra.repair.overlap import Interval, find_overlap
from fedspectra.repair.rows import CHUNK_ROW_COUNT, Rows, select_rows
from fedspectra.signature.sampling import choose_nodes

Statuses = NDArray[np.uint8]

UNMATCHED = 0
"""Outside the overlap, without an equal row in the other export."""
CONFLICTING = 1
"""Inside the overlap, without an equal row in the other export."""
MATCHED = 2
IGNORED = 3
"""An earlier row that was hidden, or whose account the bank no longer has."""

_SAMPLE_ROW_COUNT = 1 << 18


class History:
    """Relates the rows of `earlier` to those of `snapshot`.

    `earlier` is the last trusted export or, if `is_flagged`, a flagged one with its repair. That is
    trusted only for the rows on which the two agree or, after drops, for the rows that it has.
    """

    def __init__(self, snapshot: Graph, earlier: Graph, *, is_flagged: bool = False) -> None:
        self.snapshot, self.graph, self.is_flagged = snapshot, earlier, is_flagged
        self.snapshot_nodes = snapshot.find_nodes(earlier.node_keys)
        """Each earlier node's index in `snapshot`, or -1."""
        self.statuses = np.zeros(earlier.row_count, np.uint8)
        """Those of the earlier rows, once `match_rows` has run."""
        # Rounds read `snapshot` at random. If both exports do not fit the page cache, `earlier` is
        # evicted and streamed from the disk.
        self._is_streamed = not (earlier.has_resident_rows() and snapshot.has_resident_rows())
        # An export can renumber its rows, so ids identify a row only if there are no timestamps.
        shared = [name for name in snapshot.columns if name in earlier.columns]
        self._columns = [n for n in shared if n != "transfer_key" or "timestamp" not in shared]

        self.snapshot_sample, self.sample = map(self._sample_senders, (snapshot, earlier))
        keys = self._hash_rows(snapshot, self.snapshot_sample)
        earlier_keys = self._hash_rows(earlier, self.sample)
        self.overlap = find_overlap(self.snapshot_sample, keys, self.sample, earlier_keys)
        inside_keys = keys[self.overlap.current.contains(self.snapshot_sample)]
        self.conflict_share = np.sum(match_keys(inside_keys, earlier_keys) < 0) / max(len(keys), 1)
        """The estimated share of the snapshot's rows that are `CONFLICTING`."""

    def match_rows(self) -> Statuses:
        """Return the statuses of the snapshot's rows, and record those of the earlier rows."""
        snapshot, earlier, overlap = self.snapshot, self.graph, self.overlap
        statuses = np.zeros(snapshot.row_count, np.uint8)
        if self._is_streamed:
            earlier.evict_arrays(retained=snapshot)
        # The earlier rows that come with a new account, as in a merger, conflict with nothing.
        self._assume_unmatched(snapshot, earlier, overlap.current, UNMATCHED, statuses)
        self._assume_unmatched(earlier, snapshot, overlap.trusted, IGNORED, self.statuses)
        if earlier.overlay:
            self.statuses[earlier.overlay.removed_rows] = IGNORED

        def read_keys(
            graph: Graph, interval: Interval, start: int, stop: int
        ) -> tuple[UInt64Array, Columns]:
            transfers = self.read_chunk(graph, start, stop)
            keys = self._hash_rows(graph, transfers)
            # Keeps a row of the overlap from matching one of another period, as a timestamp would.
            if not interval.is_temporal:
                keys += interval.contains(transfers)
            if graph.overlay:
                keys[self.statuses[start:stop] == IGNORED] += np.uint64(2)
            return keys, [keys, transfers.row]

        def match_bucket(current: Columns, candidates: Columns) -> None:
            matches = match_keys(current[0], candidates[0])
            statuses[current[1][matches >= 0]] = MATCHED
            self.statuses[candidates[1][matches[matches >= 0]]] = MATCHED

        tables = [
            KeyedTable(graph.row_count, partial(read_keys, graph, interval))
            for graph, interval in ((snapshot, overlap.current), (earlier, overlap.trusted))
        ]
        visit_buckets("Repair: matching the earlier snapshot", tables, match_bucket)
        return statuses

    def find_rows(self, status: int) -> Rows:
        """Return the earlier rows that have `status`."""
        return select_rows(len(self.statuses), lambda rows: self.statuses[rows] == status)

    def read_chunk(self, graph: Graph, start: int, stop: int) -> Transfers:
        """Return the rows `start:stop` of either export, as a chunk of a parallel scan."""
        # The other threads are still reading the preceding chunks.
        finished_count = start - 2 * get_thread_count() * (stop - start)
        if graph is self.graph and self._is_streamed and finished_count > 0:
            graph.evict_rows(finished_count)
        if stop > graph.snapshot_row_count:
            return graph.read_transfers(np.arange(start, stop), self._columns)
        return graph.slice_transfers(start, stop, self._columns)

    def _assume_unmatched(
        self, graph: Graph, other: Graph, overlap: Interval, own_status: int, statuses: Statuses
    ) -> None:
        """Fill `statuses`. The rows of an account that `other` lacks get `own_status`."""
        is_own = find_removed_accounts(graph, other)
        has_own_accounts = is_own.any()

        def write_chunk(start: int, stop: int) -> None:
            transfers = self.read_chunk(graph, start, stop)
            statuses[start:stop] = overlap.contains(transfers)
            if has_own_accounts:
                statuses[start:stop][is_own[transfers.src] | is_own[transfers.dst]] = own_status

        run_in_parallel(write_chunk, len(statuses), chunk_size=CHUNK_ROW_COUNT)

    def _sample_senders(self, graph: Graph) -> Transfers:
        """Return all rows of some senders, which are the same in both exports."""
        nodes = choose_nodes(graph, _SAMPLE_ROW_COUNT / self.snapshot.transfer_count)
        nodes = nodes[graph.out_degree[nodes] <= _SAMPLE_ROW_COUNT]
        return graph.read_transfers(np.sort(graph.sample_rows(nodes, "outgoing", NO_FANOUT, 0)[1]))

    def _hash_rows(self, graph: Graph, transfers: Transfers) -> UInt64Array:
        """Return the identity of `transfers` of either export."""
        if graph is not self.snapshot:
            nodes = self.snapshot_nodes.view(np.uint32)
            src, dst = (gather_values(nodes, each) for each in (transfers.src, transfers.dst))
            transfers = replace(transfers, src=src, dst=dst)
        return hash_rows(transfers, self._columns)


def find_removed_accounts(graph: Graph, other: Graph) -> BoolArray:
    """Return whether each node of `graph` is an account there, but not in `other`."""
    nodes = other.find_nodes(gather_values(graph.node_keys, graph.account_nodes))
    is_kept = nodes >= 0
    is_kept[is_kept] = other.account_rows[nodes[is_kept]] >= 0
    is_removed = np.zeros(graph.node_count, np.bool_)
    is_removed[graph.account_nodes[~is_kept]] = True
    return is_removed
