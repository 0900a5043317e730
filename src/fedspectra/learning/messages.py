"""Inference that keeps each node's first-hop message between calls, and between snapshots."""

import sys
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, UInt32Array
from fedspectra.graph.index.node_set import list_distinct_nodes
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.gather import allocate_records
from fedspectra.kernels.memory import PREFETCH_DISTANCE, prefetch
from fedspectra.kernels.threads import is_parallel, run_in_parallel
from fedspectra.learning.fused import STATE_WORD_COUNT, create_weights, encode_nodes, score_nodes
from fedspectra.learning.inference import Predictor
from fedspectra.learning.inputs.label_evidence import get_evidence_size
from fedspectra.learning.inputs.node_inputs import PARTNER_WORD_COUNT, describe_partners
from fedspectra.learning.inputs.sampling import TransferSample, merge_partners, sort_distinct
from fedspectra.learning.labels import AccountRows
from fedspectra.learning.layerwise import get_chunk_size
from fedspectra.learning.states import allocate_state_records, compress_states, read_states

BATCH_SIZE = 4096
"""The accounts that one thread scores in about 20 ms, if their partners have messages."""
_STEP_CHUNK_COUNT = 256
_SPARE_NODE_SHARE = 1 / 8
"""Room for new nodes. It takes no memory until they arrive."""
_MAX_REFRESHED_NODE_COUNT = 1 << 15
"""Encoding this many nodes takes about 0.1 CPU-seconds."""
_WORD_SIZE, _REVISION_SIZE = 4, 2
_PARTNER_BYTES = _WORD_SIZE * PARTNER_WORD_COUNT
_MAX_REVISION = 0xFFFF
_OPTIONAL_MEMORY_FACTOR = 2
"""What only saves time takes at most half of the spare memory. Other commands need the rest."""

Revisions = NDArray[np.uint16]


class Targets(NamedTuple):
    """Encoded nodes that await their partners' messages."""

    nodes: UInt32Array
    sample: TransferSample
    state_records: UInt32Array


class MessageTable:
    """Scores accounts as `predictor` does, but encodes a node once for all accounts that read it.

    A message is what an account reads of a partner: its label sets and the leading columns of its
    state, 64 bytes under the default model. It is stamped with the `revision` of the graph that it
    was computed from. Without the memory for them, or with a network of several hops, no message
    is kept. Threads may call `predict_probabilities` at once with the same `min_revision`.

    With `is_deferred`, the constructor leaves its pass over the nodes to `fill_partner_records`.
    """

    def __init__(self, predictor: Predictor, *, is_deferred: bool = False) -> None:
        self.predictor, self.revision = predictor, 1
        self._builder = builder = predictor.builder
        graph, network = builder.graph, predictor.network
        self._weights = create_weights(network)
        self._state_size = network.encode(torch.zeros(1, builder.shape.node_input_size)).shape[1]
        self._source_size = min(network.source_size or self._state_size, self._state_size)
        self._tag_count = get_evidence_size(builder.shape.class_count)
        word_count = allocate_state_records(0, self._source_size, self._tag_count).shape[1]

        def get_capacity(bytes_per_node: int) -> int:
            is_kept = network.hop_count == 1 and graph.has_spare_memory(
                bytes_per_node * graph.node_count
            )
            return int((1 + _SPARE_NODE_SHARE) * graph.node_count) + 1 if is_kept else 0

        self._message_bytes = _WORD_SIZE * word_count + _REVISION_SIZE
        self._messages = allocate_records(get_capacity(self._message_bytes), word_count)
        self._revisions = np.zeros(len(self._messages), np.uint16)
        """Of each node's message, or 0 if it has none. The last row receives unused messages."""
        capacity = get_capacity(self._message_bytes + _PARTNER_BYTES)
        self._partner_records = np.zeros((capacity, PARTNER_WORD_COUNT), np.uint32)
        self._described_count = 0
        if not is_deferred:
            self.complete_partner_records()

    @property
    def has_partner_records(self) -> bool:
        """Whether `fill_partner_records` has ended, or has no memory."""
        return self._described_count >= len(self._partner_records)

    @property
    def keeps_messages(self) -> bool:
        return len(self._messages) > 0

    def has_room_for_successor(self) -> bool:
        """Return whether two tables fit, if only one of them has partner records."""
        return self._has_room(optional_bytes=0)

    def has_room_for_cache(self, byte_count: int) -> bool:
        """Return whether `byte_count` bytes may be used beside two tables with partner records."""
        return self._has_room(_PARTNER_BYTES * self._builder.graph.node_count + byte_count)

    def make_room_for_successor(self) -> None:
        """Free the partner records if another table needs their memory. That slows encoding."""
        if not self.has_room_for_cache(0):
            self._partner_records = self._partner_records[:0].copy()
            self._builder = self.predictor.builder

    def _has_room(self, optional_bytes: int) -> bool:
        graph = self._builder.graph
        required_bytes = (2 * self._message_bytes + _PARTNER_BYTES) * graph.node_count
        return self.keeps_messages and graph.has_spare_memory(
            required_bytes + _OPTIONAL_MEMORY_FACTOR * optional_bytes
        )

    def get_revisions(self) -> Revisions:
        """Return a view of each node's revision, which later calls update."""
        return self._revisions

    def encode_messages(self, nodes: UInt32Array, min_revision: int = 1) -> None:
        """Store the messages of those `nodes` that have none of `min_revision` or later."""

        def encode_chunk(start: int, stop: int) -> None:
            self.encode_nodes(nodes[start:stop], min_revision, are_targets=False)

        run_in_parallel(encode_chunk, len(nodes), chunk_size=self._get_chunk_size(len(nodes)))

    def advance_graph(self, predictor: Predictor, changed_nodes: UInt32Array) -> bool:
        """Continue with `predictor`, or return False if its graph needs a new table.

        It must have the same epoch, and a graph that keeps the node indices of the present one.
        `changed_nodes` are the new nodes, and those with other transfers, features or labels.
        """
        is_full = predictor.builder.graph.node_count >= len(self._messages)
        if self.keeps_messages and (is_full or self.revision == _MAX_REVISION):
            return False
        self.predictor, self._builder = predictor, predictor.builder
        self.revision += 1
        if self.keeps_messages:
            self._revisions[changed_nodes] = 0
            self._describe_nodes(changed_nodes)
        return True

    def fill_partner_records(self, is_interrupted: Callable[[], bool]) -> None:
        """Describe the next nodes as partners. After the last step, encoding is faster."""
        tables, records = self._builder.tables, self._partner_records

        def describe_chunk(start: int, stop: int) -> None:
            describe_partners(tables, np.arange(start, stop, dtype=np.uint32), records[start:stop])

        node_count = self._builder.graph.node_count
        self._described_count = visit_nodes(
            describe_chunk, self._described_count, node_count, is_interrupted, 8 * BATCH_SIZE
        )
        if self._described_count == node_count:
            self._described_count = len(records)  # `advance_graph` describes later nodes.
            self._builder = self._builder.with_partner_table(records)

    def complete_partner_records(self) -> None:
        """Take all remaining steps of `fill_partner_records`."""
        while not self.has_partner_records:
            self.fill_partner_records(lambda: False)

    def limit_chunk_size(self, size: int) -> int:
        """Return how many of `size` nodes `encode_nodes` and `compute_logits` may take at once.

        Without fused kernels, their temporary arrays have a state for each edge of all nodes.
        """
        if self._weights:
            return size
        return min(size, BATCH_SIZE, get_chunk_size(self._builder, sys.maxsize))

    def list_outdated_nodes(self, start: int, stop: int, min_revision: int) -> UInt32Array:
        """Return the nodes of `start:stop` that have no message of `min_revision` or later."""
        is_outdated = self._revisions[start:stop] < min_revision
        return (start + np.flatnonzero(is_outdated)).astype(np.uint32)

    def predict_probabilities(self, rows: AccountRows, min_revision: int = 0) -> Float32Array:
        """Return the [row, class] probabilities of the distinct account `rows`.

        The accounts themselves are always encoded from the present graph, and so is a partner whose
        message is from before `min_revision`. With `revision`, the result is that of `predictor`.
        By default it is too if that takes little work. Otherwise a partner's message may lack the
        changes of that partner's own partners.
        """
        if not self.keeps_messages or len(rows) == 0:
            return self.predictor.predict_probabilities(rows)
        nodes, required = self._builder.graph.account_nodes[rows], min_revision or self.revision
        chunks = run_in_parallel(
            lambda start, stop: self.encode_nodes(nodes[start:stop], required, are_targets=True),
            len(nodes),
            chunk_size=self._get_chunk_size(len(nodes)),
        )
        outdated = self._find_outdated_partners(chunks, required)
        if min_revision == 0 and len(outdated) > _MAX_REFRESHED_NODE_COUNT:
            outdated = outdated[self._revisions[outdated] == 0]
        self.encode_messages(outdated, required)
        logits = run_in_parallel(
            lambda index, _: self.compute_logits(chunks[index]), len(chunks), chunk_size=1
        )
        return self.predictor.convert_logits(np.concatenate(logits), rows)

    def _get_chunk_size(self, node_count: int) -> int:
        # Nested calls run on one thread, where small chunks would only hand over the GIL.
        return get_chunk_size(self._builder, sys.maxsize if is_parallel() else node_count)

    def _describe_nodes(self, nodes: UInt32Array) -> None:
        """Update the partner records of `nodes`, and let the builder read a complete table."""
        if len(self._partner_records) == 0:
            return

        def write_records(start: int, stop: int) -> None:
            records = np.empty((stop - start, PARTNER_WORD_COUNT), np.uint32)
            describe_partners(self._builder.tables, nodes[start:stop], records)
            self._partner_records[nodes[start:stop]] = records

        run_in_parallel(write_records, len(nodes), chunk_size=1 << 14)
        if self.has_partner_records:
            self._builder = self._builder.with_partner_table(self._partner_records)

    def _find_outdated_partners(self, chunks: list[Targets], min_revision: int) -> UInt32Array:
        def filter_partners(index: int, _: int) -> UInt32Array:
            return _select_outdated(chunks[index].sample.partners, self._revisions, min_revision)

        outdated = run_in_parallel(filter_partners, len(chunks), chunk_size=1)
        if len(chunks) == 1:
            return sort_distinct(*outdated)
        return list_distinct_nodes(outdated, len(self._revisions))

    @torch.inference_mode()
    def encode_nodes(self, nodes: UInt32Array, min_revision: int, *, are_targets: bool) -> Targets:
        """Store the messages of those `nodes` that have none of `min_revision` or later.

        Another thread may be reading the others. The result has state records if `are_targets`.
        """
        builder, count = self._builder, len(nodes) * are_targets
        sample, spare_index = builder.sample_stored_transfers(nodes), len(self._revisions) - 1
        indices = np.where(self._revisions.take(nodes) < min_revision, nodes, spare_index)
        if self._weights:
            records = np.empty((count, STATE_WORD_COUNT), np.uint32)
            encode_nodes(
                builder.tables, self._weights, nodes, sample, self._messages, indices, records
            )
        else:
            inputs, label_sets = builder.build_sampled_inputs(nodes, sample)
            states = self.predictor.network.encode(torch.from_numpy(inputs)).contiguous().numpy()
            self._messages[indices] = compress_states(states, self._source_size, label_sets)
            records = compress_states(states[:count], self._state_size)
        self._revisions[indices] = self.revision
        return Targets(nodes, sample, records)

    @torch.inference_mode()
    def compute_logits(self, targets: Targets) -> Float32Array:
        """Return the network's logits of `targets`, all of whose partners have messages."""
        (nodes, sample, records), network = targets, self.predictor.network
        if self._weights:
            tables, shape = self._builder.tables, (len(nodes), self._builder.shape.class_count)
            logits = np.empty(shape, np.float32)
            score_nodes(tables, self._weights, nodes, sample, self._messages, records, logits)
            return logits
        edges = merge_partners(sample)
        sources = read_states(self._messages, edges.partners, self._source_size, self._tag_count)
        labels = self._messages, edges.partners
        block = self._builder.build_block(nodes, sample, edges, np.arange(len(sources)), labels)
        states = read_states(records, np.arange(len(nodes), dtype=np.uint32), self._state_size, 0)
        return network.classify(network.propagate(0, sources, states, block)).numpy()


def visit_nodes(
    visit: Callable[[int, int], None],
    first: int,
    node_count: int,
    is_interrupted: Callable[[], bool],
    chunk_size: int,
) -> int:
    """Call `visit(start, stop)` for the next chunks of nodes, and return where to continue.

    It visits at least one chunk, and no further one once `is_interrupted`.
    """

    def visit_chunk(start: int, stop: int) -> int | None:
        if start and is_interrupted():
            return start
        visit(first + start, first + stop)
        return None

    count = min(node_count - first, _STEP_CHUNK_COUNT * chunk_size)
    skipped = run_in_parallel(visit_chunk, count, chunk_size=chunk_size)
    return first + min(filter(None, skipped), default=count)


@compile_kernel
def _select_outdated(nodes: UInt32Array, revisions: Revisions, min_revision: int) -> UInt32Array:
    """Return those of `nodes` whose revision is below `min_revision`."""
    outdated, count = np.empty(len(nodes), np.uint32), 0
    for index, node in enumerate(nodes):
        prefetch(revisions, nodes[min(index + PREFETCH_DISTANCE, len(nodes) - 1)])
        outdated[count] = node
        count += revisions[node] < min_revision
    return outdated[:count]
