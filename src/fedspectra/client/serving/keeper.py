"""Keeps every node's message of a large graph, so that a request encodes only its own accounts.

Otherwise a payment encodes about 60 partners, with 17,000 random memory accesses.
"""

import time
from dataclasses import replace

import numpy as np

from fedspectra.arrays import UInt32Array
from fedspectra.client.scoring.scorer import AccountScorer
from fedspectra.client.serving.state import ServingState
from fedspectra.graph.differences import (
    find_changed_account_nodes,
    find_changed_nodes,
    has_same_node_indices,
)
from fedspectra.graph.index.node_set import list_distinct_nodes
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import get_thread_count, limit_threads
from fedspectra.learning.messages import MessageTable
from fedspectra.learning.payments import PaymentPredictor

_MIN_NODE_COUNT = 1 << 19
_BYTES_PER_NODE = 3 * 176
"""Two tables of messages and one of partner records, here and in the client, which also takes half
of the memory beyond its own."""
_STEP_NODE_COUNT, _STEP_SECONDS = 1 << 16, 0.1
_CORE_SHARE = 1 / 4
_MAX_TABLE_AGE = 600.0
"""Seconds after which the table of an unchanged epoch is replaced, if the graph has changed."""
_MAX_DEGREE_FACTOR = 2
"""A larger change of a node's degree outdates its partners' messages. journal/kept-messages.md"""


class _EpochMessages:
    """The messages of the epoch of `state`, which follow the graph. Some may still be pending."""

    def __init__(self, state: ServingState) -> None:
        self.table = MessageTable(state.scorer.predictor, is_deferred=True)
        self.created_at = time.monotonic()
        self.pending_nodes = np.arange(state.graph.node_count, dtype=np.uint32)
        self._set_state(state, state.scorer)

    def advance_graph(
        self, latest: ServingState, changed_nodes: UInt32Array, partners: UInt32Array
    ) -> bool:
        """Continue with the graph of `latest`, or return False if that needs a new table.

        The messages of `changed_nodes` and `partners` are outdated, and the first are more urgent.
        """
        earlier, examples = self.state.scorer, latest.scorer.examples
        scorer = latest.scorer
        if scorer.epoch is not earlier.epoch:
            scorer = AccountScorer(
                latest.graph, earlier.model_version, examples, None, earlier.epoch, earlier
            )
        if not self.table.advance_graph(scorer.predictor, changed_nodes):
            return False
        # A partner without a message is pending already, which bounds `pending_nodes`.
        partners = self.table.discard_messages(partners)
        self.pending_nodes = np.concatenate((changed_nodes, partners, self.pending_nodes))
        self._set_state(latest, scorer)
        return True

    def may_replace(self, latest: ServingState) -> bool:
        """Return whether this epoch may score the graph of `latest` in place of that one's."""
        own, other = self.state.scorer.epoch, latest.scorer.epoch
        return own is other or (
            self.state.erasure_token == latest.erasure_token
            and latest.scorer.model_version.rollback_version <= own.version <= other.version
            and own.model == other.model
            and own.is_valid_for(latest.graph)
        )

    def encode_pending_nodes(self) -> None:
        """Take one step of about `_STEP_SECONDS`."""
        if not self.table.has_partner_records:
            deadline = time.monotonic() + _STEP_SECONDS
            self.table.fill_partner_records(lambda: time.monotonic() > deadline)
            return
        nodes, self.pending_nodes = np.split(self.pending_nodes, [_STEP_NODE_COUNT])
        self.table.encode_messages(nodes)
        if len(self.pending_nodes) == 0:
            self.pending_nodes = self.pending_nodes.copy()  # A view would keep all of them.

    def _set_state(self, latest: ServingState, scorer: AccountScorer) -> None:
        predictor = PaymentPredictor(scorer.predictor, self.table.get_kept_messages())
        self.state = replace(latest, scorer=scorer, predictor=predictor)


class MessageKeeper:
    """Adds messages to the states of a `StateFollower`. Only one thread at a time may use it.

    As with live scores, a new epoch applies only once its messages are complete, unless it revokes
    the present one.
    """

    def __init__(self) -> None:
        self._latest: ServingState | None = None
        self._active: _EpochMessages | None = None
        self._next: _EpochMessages | None = None

    @property
    def has_pending_nodes(self) -> bool:
        """Whether `add_messages` has more steps to take."""
        return bool(self._next or (self._active and len(self._active.pending_nodes)))

    def add_messages(self, latest: ServingState) -> ServingState:
        """Take one step toward the messages of `latest`, and return the state to answer from."""
        try:
            with limit_threads(max(round(_CORE_SHARE * get_thread_count()), 1)):
                if not (self._latest and self._latest.scorer is latest.scorer):
                    self._follow_state(latest)
                self._take_step(latest)
        except BaseException:
            self._latest = self._active = self._next = None
            raise
        if self._active is None:
            return latest
        return replace(self._active.state, delivered_at=latest.delivered_at)

    def _follow_state(self, latest: ServingState) -> None:
        """Advance the tables to the graph of `latest`, and drop those that cannot follow it."""
        earlier, self._latest, graph = self._latest, latest, latest.graph
        tables = [each and each.may_replace(latest) and each for each in (self._active, self._next)]
        self._active = self._next = None
        if earlier and any(tables) and has_same_node_indices(graph, earlier.graph):
            nodes, partners = _find_outdated_nodes(graph, earlier.graph)
            self._active, self._next = (
                each if each and each.advance_graph(latest, nodes, partners) else None
                for each in tables
            )

    def _take_step(self, latest: ServingState) -> None:
        if self._active and len(self._active.pending_nodes):
            self._active.encode_pending_nodes()
        elif self._next:
            self._next.encode_pending_nodes()
            if len(self._next.pending_nodes) == 0:
                self._next.table.free_partner_records()
                self._active, self._next = self._next, None
        elif self._is_table_due(latest):
            self._next = _EpochMessages(latest)

    def _is_table_due(self, latest: ServingState) -> bool:
        if active := self._active:
            is_old = time.monotonic() - active.created_at > _MAX_TABLE_AGE
            is_outdated = is_old and active.table.revision > 1
            if active.state.scorer.epoch is latest.scorer.epoch and not is_outdated:
                return False
        graph = latest.graph
        return (
            graph.node_count >= _MIN_NODE_COUNT
            and latest.predictor.weights is not None
            and graph.has_spare_memory(_BYTES_PER_NODE * graph.node_count)
        )


def _find_outdated_nodes(graph: Graph, earlier: Graph) -> tuple[UInt32Array, UInt32Array]:
    """Return the nodes that differ from `earlier`, and the partners whose messages show that.

    A message reads the label, the features and the degrees of each partner of its node.
    """
    nodes = find_changed_nodes(graph, earlier)
    known = nodes[nodes < earlier.node_count]  # Every partner of a new node is among `nodes`.
    sources = [find_changed_account_nodes(graph, earlier)]
    for degrees in ((graph.out_degree, earlier.out_degree), (graph.in_degree, earlier.in_degree)):
        new, old = (each[known] + 1.0 for each in degrees)
        sources.append(known[np.maximum(new / old, old / new) > _MAX_DEGREE_FACTOR])
    changed = list_distinct_nodes(sources, graph.node_count)
    if graph.out_degree[changed].sum() + graph.in_degree[changed].sum() > 2 * graph.node_count:
        return nodes, np.arange(graph.node_count, dtype=np.uint32)  # Most nodes are partners.
    partners = (
        graph.gather_transfers(changed, "outgoing", ()).transfers.dst,
        graph.gather_transfers(changed, "incoming", ()).transfers.src,
    )
    return nodes, list_distinct_nodes(partners, graph.node_count)
