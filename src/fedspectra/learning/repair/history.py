"""An earlier snapshot, aligned with the snapshot under repair."""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel, run_in_parallel
from fedspectra.graph.gather import gather_values
from fedspectra.graph.row_keys import Nodes, hash_rows, match_keys
from fedspectra.graph.transfers import ALL_COLUMNS, Column, Overlay, Transfers
from fedspectra.graph.version import Graph
from fedspectra.learning.repair.overlap import Interval, find_overlap
from fedspectra.learning.repair.partitions import Comparison, KeyedRows, compare_rows
from fedspectra.learning.repair.rows import (
    Rows,
    RowSelection,
    RowStatus,
    RowStatuses,
    choose_senders,
    list_rows,
    sample_senders,
    select_rows,
)
from fedspectra.signature.grouping import Keys, Mask

_CHUNK_SIZE = 1 << 18


class History:
    """Relates the nodes and rows of `trusted` to those of `snapshot`.

    It is the last trusted snapshot or, if `is_flagged`, a flagged one that is trusted only for the
    rows on which the two agree or, after drops, for the rows that it has.
    """

    def __init__(self, snapshot: Graph, trusted: Graph, *, is_flagged: bool = False) -> None:
        self._snapshot, self.graph, self.is_flagged = snapshot, trusted, is_flagged
        self.shared_row_count = snapshot.count_shared_rows(trusted)
        """After appends, the snapshot's first rows are the last trusted ones, and are matched."""
        self.statuses = np.empty(trusted.transfer_count - self.shared_row_count, np.uint8)
        """Those of the other trusted rows, once `match_rows` has run."""
        self._align_nodes()

        # An export can renumber its rows, so ids identify a row only if there are no timestamps.
        shared = [name for name in snapshot.columns if name in trusted.columns]
        self._identity_columns: tuple[Column, ...] = tuple(
            name for name in shared if name != "transfer_key" or "timestamp" not in shared
        )
        self.sample = self._sample_senders()
        sample = sample_senders(snapshot)
        keys = hash_rows(sample, self._identity_columns)
        trusted_keys = hash_rows(self.translate_endpoints(self.sample), self._identity_columns)
        self.overlap = find_overlap(sample, keys, self.sample, trusted_keys)
        is_inside = self.overlap.current.contains(sample)
        self.conflict_share = np.sum(match_keys(keys[is_inside], trusted_keys) < 0) / max(
            len(keys), 1
        )
        """The estimated share of the snapshot's rows that are `RowStatus.CONFLICTING`."""

    def select_rows(self, rows: Rows | range, columns: tuple[Column, ...] = ()) -> RowSelection:
        """Return trusted `rows`, for a scan that leaves the snapshot in the page cache.

        The guard and the rounds read the snapshot at random. So if `trusted` is a second store, and
        the two do not fit the memory, it is evicted and streamed from the disk.
        """
        graphs = self.graph, self._snapshot
        is_streamed = not (self.shared_row_count or all(map(Graph.has_resident_rows, graphs)))
        if is_streamed:
            self.graph.evict_arrays(retained=self._snapshot)
        return RowSelection(self.graph, rows, columns, is_streamed)

    def translate_endpoints(self, transfers: Transfers) -> Transfers:
        """Return trusted `transfers` with the snapshot's node indices."""
        src, dst = (gather_values(self.snapshot_nodes, n) for n in (transfers.src, transfers.dst))
        return replace(transfers, src=src, dst=dst)

    def match_rows(self) -> RowStatuses:
        """Return the statuses of the snapshot's rows, and record those of the trusted rows."""
        snapshot, columns, overlap = self._snapshot, self._identity_columns, self.overlap
        statuses = np.empty(snapshot.transfer_count, np.uint8)
        trusted = self.select_rows(range(len(self.statuses)), columns)
        current = RowSelection(snapshot, range(self.shared_row_count, len(statuses)), columns)
        current_statuses = statuses[self.shared_row_count :]

        def hash_trusted_rows(transfers: Transfers) -> Keys:
            return self._hash_rows(self.translate_endpoints(transfers), overlap.trusted)

        tables = [
            KeyedRows(trusted, hash_trusted_rows),
            KeyedRows(current, lambda transfers: self._hash_rows(transfers, overlap.current)),
        ]
        step = "Repair: matching transfers with the earlier snapshot"
        compare_rows(step, Comparison.MATCH, tables, [self.statuses, current_statuses])
        is_closed = _find_own_accounts(self.graph, snapshot, self.snapshot_nodes)
        _convert_matches(trusted, self.statuses, overlap.trusted, is_closed, RowStatus.CLOSED)
        # The earlier rows that come with a new account, as in a merger, conflict with nothing.
        is_new = _find_own_accounts(snapshot, self.graph, self.trusted_nodes.view(np.uint32))
        _convert_matches(current, current_statuses, overlap.current, is_new, RowStatus.UNMATCHED)
        run_in_parallel(
            lambda start, stop: statuses[start:stop].fill(RowStatus.MATCHED),
            self.shared_row_count,
            chunk_size=1 << 24,
        )
        return statuses

    def hide_shared_rows(self, nodes: Nodes) -> Graph:
        """Return the trusted snapshot in which `nodes` have only the rows that could be imputed."""
        rows = np.concatenate(
            [self.graph.gather_rows(nodes, direction)[1] for direction in ("outgoing", "incoming")]
        )
        is_hidden = rows >= len(self.statuses)
        is_hidden[~is_hidden] = self.statuses[rows[~is_hidden]] != RowStatus.UNMATCHED.value
        return self.graph.with_overlay(Overlay(rows[is_hidden]))

    def _align_nodes(self) -> None:
        snapshot, trusted = self._snapshot, self.graph
        nodes = (
            np.arange(trusted.node_count, dtype=np.int32)
            if self.shared_row_count
            else snapshot.find_nodes(trusted.node_keys)
        )
        self.absent_nodes = select_rows(len(nodes), lambda indices: nodes[indices] < 0)
        nodes[self.absent_nodes] = snapshot.node_count + np.arange(len(self.absent_nodes))
        self.snapshot_nodes = nodes.view(np.uint32)
        """Each trusted node's index in the snapshot. `absent_nodes` follow the snapshot's."""
        inverse = np.full(snapshot.node_count + len(self.absent_nodes), -1, np.int32)

        def invert_nodes(start: int, stop: int) -> None:
            inverse[nodes[start:stop]] = np.arange(start, stop, dtype=np.int32)

        run_in_parallel(invert_nodes, len(nodes), chunk_size=_CHUNK_SIZE)
        self.trusted_nodes = inverse[: snapshot.node_count]
        """Each snapshot node's index in the trusted snapshot, or -1."""

    def _sample_senders(self) -> Transfers:
        """Return the trusted rows of the sampled senders, by sender. They are read in one scan."""
        _, rows = self.graph.gather_rows(choose_senders(self.graph, self._snapshot), "outgoing")
        order = np.argsort(rows)
        ranks = np.empty_like(order)
        ranks[order] = np.arange(len(order))
        return self.select_rows(rows[order], ALL_COLUMNS).copy_transfers().select_rows(ranks)

    def _hash_rows(self, transfers: Transfers, interval: Interval) -> Keys:
        keys = hash_rows(transfers, self._identity_columns)
        # Keeps a row of the overlap from matching one of another period, as its timestamp would.
        if not interval.is_temporal:
            keys += interval.contains(transfers)
        return keys


def _find_own_accounts(graph: Graph, other: Graph, other_nodes: NDArray[np.uint32]) -> Mask:
    """Return whether each node is an account of `graph` but not of `other`."""
    is_own = np.empty(graph.node_count, np.bool_)
    rows, other_rows = graph.account_rows, other.account_rows

    def compare_nodes(start: int, stop: int) -> None:
        nodes = other_nodes[start:stop]
        is_absent = (nodes >= other.node_count) | (other_rows.take(nodes, mode="clip") < 0)
        is_own[start:stop] = is_absent & (rows[start:stop] >= 0)

    run_in_parallel(compare_nodes, len(is_own), chunk_size=_CHUNK_SIZE)
    return is_own


def _convert_matches(
    rows: RowSelection,
    results: RowStatuses,
    overlap: Interval,
    is_own_account: Mask,
    own_account_status: RowStatus,
) -> None:
    """Replace the `results` of `Comparison.MATCH` with statuses."""
    own_account_bits = np.packbits(is_own_account, bitorder="little")

    def convert_chunk(start: int, stop: int) -> None:
        transfers = rows.read_transfers(start, stop)
        _write_statuses(
            transfers.src,
            transfers.dst,
            overlap.contains(transfers),
            own_account_bits,
            own_account_status.value,
            results[start:stop],
        )

    run_in_parallel(convert_chunk, len(rows), chunk_size=_CHUNK_SIZE)


@compile_kernel
def _write_statuses(
    payers: Nodes,
    payees: Nodes,
    is_inside: Mask,
    own_account_bits: NDArray[np.uint8],
    own_account_status: int,
    results: RowStatuses,
) -> None:
    unmatched = list_rows(results == 0, 0)
    for index in range(len(results)):
        status = RowStatus.CONFLICTING.value if is_inside[index] else RowStatus.UNMATCHED.value
        results[index] = RowStatus.MATCHED.value if results[index] else status
    for row in unmatched:
        payer, payee = payers[row], payees[row]
        bits = own_account_bits[payer >> 3] >> (payer & 7)
        if (bits | own_account_bits[payee >> 3] >> (payee & 7)) & 1:
            results[row] = own_account_status
