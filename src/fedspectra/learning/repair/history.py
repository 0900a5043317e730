"""An earlier snapshot, aligned with the snapshot under repair."""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import run_in_parallel
from fedspectra.graph.gather import gather_values
from fedspectra.graph.signature.grouping import Keys, Mask
from fedspectra.graph.transfers import Column, Neighborhoods, Overlay, Transfers
from fedspectra.graph.version import Graph
from fedspectra.learning.inputs.sampling import DIRECTIONS
from fedspectra.learning.repair.keys import Nodes, extend_keys, hash_node_pairs, match_keys
from fedspectra.learning.repair.overlap import find_overlap
from fedspectra.learning.repair.rows import RowStatus, RowStatuses, sample_senders


class History:
    """Relates the nodes and rows of `trusted` to those of `snapshot`.

    It is the last trusted snapshot or, if `is_flagged`, a flagged one that is trusted only for the
    rows on which the two agree or, after drops, for the rows that it has.
    """

    def __init__(self, snapshot: Graph, trusted: Graph, *, is_flagged: bool = False) -> None:
        self.graph, self.is_flagged = trusted, is_flagged
        self.sample = sample_senders(trusted, snapshot)
        sample = sample_senders(snapshot, snapshot)
        nodes = snapshot.find_nodes(trusted.node_keys)
        is_present = nodes >= 0
        self.absent_nodes = np.flatnonzero(~is_present)
        nodes[self.absent_nodes] = snapshot.node_count + np.arange(len(self.absent_nodes))
        self.snapshot_nodes = nodes.view(np.uint32)
        """Each trusted node's index in the snapshot. `absent_nodes` follow the snapshot's."""
        self.trusted_nodes = np.full(snapshot.node_count, -1, np.int32)
        """Each snapshot node's index in the trusted snapshot, or -1."""
        self.trusted_nodes[nodes[is_present]] = np.flatnonzero(is_present)
        self._is_new_account = _find_own_accounts(snapshot, trusted, self.trusted_nodes)

        # An export can renumber its rows, so ids identify a row only if there are no timestamps.
        shared = [name for name in snapshot.columns if name in trusted.columns]
        self._identity_columns: list[Column] = [
            name for name in shared if name != "transfer_key" or "timestamp" not in shared
        ]
        keys = extend_keys(hash_node_pairs(sample.src, sample.dst), sample, self._identity_columns)
        trusted_pairs = self._hash_trusted_pairs(self.sample)
        trusted_keys = extend_keys(trusted_pairs, self.sample, self._identity_columns)
        self.overlap = find_overlap(sample, keys, self.sample, trusted_keys)
        is_inside = self.overlap.current.contains(sample)
        self.conflict_share = np.sum(match_keys(keys[is_inside], trusted_keys) < 0) / max(
            len(keys), 1
        )
        """The estimated share of the snapshot's rows that are `RowStatus.CONFLICTING`."""
        self.statuses = self._create_statuses(
            _find_own_accounts(trusted, snapshot, np.where(is_present, nodes, -1))
        )

    def translate_endpoints(self, transfers: Transfers) -> Transfers:
        """Return trusted `transfers` with the snapshot's node indices."""
        src, dst = (gather_values(self.snapshot_nodes, n) for n in (transfers.src, transfers.dst))
        return replace(transfers, src=src, dst=dst)

    def gather_transfers(self, senders: Nodes) -> Neighborhoods:
        """Return the trusted rows of each of the snapshot's `senders`."""
        nodes = self.trusted_nodes[senders]
        groups = self.graph.gather_transfers(nodes[nodes >= 0], "outgoing", self._identity_columns)
        return replace(groups, offsets=groups.offsets[np.append(0, np.cumsum(nodes >= 0))])

    def match_rows(
        self, transfers: Transfers, pair_keys: Keys, candidates: Transfers
    ) -> tuple[RowStatuses, Keys]:
        """Return the statuses of all `transfers` of some senders, and the senders' trusted pairs.

        It also records which of the senders' trusted rows, `candidates`, they match. Calls for
        other senders may run in parallel.
        """
        candidate_pairs = self._hash_trusted_pairs(candidates)
        is_inside = self.overlap.current.contains(transfers)
        # Adding the flag keeps a row of the overlap from matching one of another period.
        matches = match_keys(
            extend_keys(pair_keys, transfers, self._identity_columns) + is_inside,
            extend_keys(candidate_pairs, candidates, self._identity_columns)
            + self.overlap.trusted.contains(candidates),
        )
        is_matched = matches >= 0
        self.statuses[candidates.row[matches[is_matched]]] = RowStatus.MATCHED.value
        statuses = is_matched * np.uint8(RowStatus.MATCHED)
        # The earlier rows that come with a new account, as in a merger, conflict with nothing.
        indices = np.flatnonzero(is_inside & ~is_matched)
        is_new = self._is_new_account
        statuses[indices] = ~(is_new[transfers.src[indices]] | is_new[transfers.dst[indices]])
        return statuses, candidate_pairs

    def hide_shared_rows(self, nodes: Nodes) -> Graph:
        """Return the trusted snapshot in which `nodes` have only the rows that could be imputed."""
        groups = [self.graph.gather_transfers(nodes, direction, ()) for direction in DIRECTIONS]
        rows = np.concatenate([group.transfers.row for group in groups])
        return self.graph.with_overlay(Overlay(rows[self.statuses[rows] != RowStatus.UNMATCHED]))

    def _hash_trusted_pairs(self, transfers: Transfers) -> Keys:
        translated = self.translate_endpoints(transfers)
        return hash_node_pairs(translated.src, translated.dst)

    def _create_statuses(self, is_closed: Mask) -> RowStatuses:
        """Return the status that each trusted row has unless it is matched."""
        statuses = np.empty(self.graph.transfer_count, np.uint8)
        has_closed_accounts = is_closed.any()

        def write_statuses(start: int, stop: int) -> None:
            rows = self.graph.read_transfers(
                np.arange(start, stop, dtype=np.uint32), ("timestamp",)
            )
            output = statuses[start:stop]
            output[:] = self.overlap.trusted.contains(rows)
            if has_closed_accounts:
                output[is_closed.take(rows.src) | is_closed.take(rows.dst)] = RowStatus.CLOSED.value

        run_in_parallel(write_statuses, len(statuses), chunk_size=1 << 17)
        return statuses


def _find_own_accounts(graph: Graph, other: Graph, other_nodes: NDArray[np.int32]) -> Mask:
    """Return whether each node is an account of `graph` but not of `other`."""
    is_other_account = np.append(other.account_rows >= 0, False)
    return np.asarray((graph.account_rows >= 0) & ~is_other_account[other_nodes])
