"""Scores a few accounts, each as if one more transfer were appended to the graph.

Payments in one batch must not see each other. So each gets its own copy of the nodes that it reads.
A copy is named by an int64, with the payment's index in the high word and the node in the low one.
"""

from functools import cached_property
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, Float64Array, Int64Array, UInt32Array, UInt64Array
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.gather import gather_records
from fedspectra.learning.fused import (
    MESSAGE_SIZE,
    STATE_WORD_COUNT,
    Weights,
    create_weights,
    encode_nodes,
    score_nodes,
)
from fedspectra.learning.inference import Predictor
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.label_evidence import SET_COUNT
from fedspectra.learning.inputs.node_inputs import PARTNER_WORD_COUNT, NodeTables, describe_partners
from fedspectra.learning.inputs.sampling import (
    NO_NODE,
    Additions,
    TransferSample,
    TransferTables,
    merge_partners,
    sample_nodes,
)
from fedspectra.learning.states import compress_states, read_states

_TABLE_BYTES_PER_NODE = 176 + 2 * 4 * PARTNER_WORD_COUNT
"""The client's live scores, and the partner tables of a served state and its successor."""


class Payments(NamedTuple):
    """Transfers that are not stored. `nodes` and `keys` are [payment, (src, dst)]."""

    nodes: UInt32Array
    """A node that the graph lacks has an index from its `node_count` up. `NO_NODE` adds none."""
    keys: UInt64Array
    amounts: Float32Array
    """NaN if it is unknown or the graph has no such column, like `timestamps`."""
    timestamps: Float64Array


class PaymentPredictor:
    """Applies `predictor` to its graph with one more transfer. Threads may share it."""

    def __init__(self, predictor: Predictor) -> None:
        self.predictor = predictor
        self.weights = create_weights(predictor.network)
        """None selects PyTorch, which a custom network needs."""

    @cached_property
    def tables(self) -> NodeTables:
        """The argument of `compute_payment_logits`. Partner records save a third of its time."""
        builder = self.predictor.builder
        if builder.graph.has_spare_memory(_TABLE_BYTES_PER_NODE * builder.graph.node_count):
            builder = builder.with_partner_table(builder.create_partner_table())
        return builder.tables

    def predict_probabilities(
        self, payments: Payments, payment_indices: Int64Array, rows: Int64Array
    ) -> Float32Array:
        """Return the [row, class] probabilities of one or more account `rows`.

        Those of `rows[i]` are what `predictor` would give if the payment `payment_indices[i]`, and
        no other, were in its graph.
        """
        builder = self.predictor.builder
        if self.weights is None:
            logits = _apply_network(self.predictor, payments, payment_indices, rows)
        else:
            tables = self.tables, builder.sampler.tables, self.weights
            nodes = builder.graph.account_nodes[rows]
            logits = compute_payment_logits(*tables, payments, payment_indices, nodes)
        return self.predictor.convert_logits(logits, rows)


@compile_kernel
def compute_payment_logits(
    tables: NodeTables,
    transfers: TransferTables,
    weights: Weights,
    payments: Payments,
    payment_indices: Int64Array,
    nodes: UInt32Array,
) -> Float32Array:
    """Return the logits of `nodes`. Each is node 0 of a small graph of its own two hops."""
    logits = np.empty((len(nodes), len(weights.classifier)), np.float32)
    word_count = SET_COUNT * logits.shape[1] + 1 + MESSAGE_SIZE // 4
    for row, index in enumerate(payment_indices):
        sample, sources = _sample_hop(transfers, payments, index, nodes[row : row + 1])
        messages = np.empty((len(sources), word_count + -word_count % 16), np.uint32)
        outer, members = _sample_hop(transfers, payments, index, sources)
        local = _create_local_tables(tables, payments, index, members, len(sources))
        indices = np.arange(len(sources)).astype(np.uint32)
        states = np.empty((len(sources), STATE_WORD_COUNT), np.uint32)
        encode_nodes(local, weights, indices, outer, messages, indices, states)
        score_nodes(local, weights, indices[:1], sample, messages, states, logits[row : row + 1])
    return logits


@compile_kernel
def _create_local_tables(
    tables: NodeTables, payments: Payments, index: int, members: UInt32Array, source_count: int
) -> NodeTables:
    """Return the tables whose node `i` is `members[i]`, with the payment `index`.

    If `tables` has partner records, they are all that is read of a node from `source_count` up.
    """
    nodes, records = members, tables.partner_records
    endpoints, positions = payments.nodes[index], np.empty(0, np.int64)
    if len(records):
        positions = np.flatnonzero((members == endpoints[0]) | (members == endpoints[1]))
        nodes = np.concatenate((members[:source_count], members[positions]))
        records = gather_records(records, np.minimum(members, np.uint32(len(records) - 1)))
    rows, keys, degrees = _describe_nodes(tables, payments, np.full(len(nodes), index), nodes)
    local = NodeTables(
        tables.encoder,
        rows,
        keys,
        tables.labels,
        degrees,
        tables.degree_factor,
        tables.degree_offset,
        tables.amount_level,
        records,
    )
    for rank, position in enumerate(positions):  # The payment changes only these records.
        describe_partners(local, np.full(1, source_count + rank, np.uint32), records[position:])
    return local


@compile_kernel
def _sample_hop(
    transfers: TransferTables, payments: Payments, index: int, nodes: UInt32Array
) -> tuple[TransferSample, UInt32Array]:
    """Return the sample of the distinct `nodes`, and the nodes that its partners index.

    Those begin with `nodes`. The sample includes the payment `index`.
    """
    additions = _list_additions(payments, np.full(len(nodes), index), nodes)
    sample = sample_nodes(transfers, nodes, additions)
    values, bit_count = np.concatenate((nodes, sample.partners)), 4
    while 1 << bit_count < 4 * len(values):
        bit_count += 1
    slots, members, count = np.zeros(1 << bit_count, np.uint16), np.empty_like(values), 0
    for position, node in enumerate(values):  # A slot holds a member's index + 1, or 0.
        slot = (np.int64(node) * 0x61C88647 & 0xFFFFFFFF) >> 32 - bit_count
        while slots[slot] and members[slots[slot] - 1] != node:
            slot = slot + 1 & len(slots) - 1
        if slots[slot] == 0:
            members[count], slots[slot] = node, count + 1
            count += 1
        values[position] = slots[slot] - 1
    return TransferSample(sample.offsets, sample.codes, values[len(nodes) :]), members[:count]


@compile_kernel
def _list_additions(payments: Payments, indices: Int64Array, nodes: UInt32Array) -> Additions:
    """Return what the payment `indices[i]` adds to `nodes[i]`."""
    partners = np.full((len(nodes), 2), NO_NODE, np.uint32)
    keys = np.zeros((len(nodes), 2), np.uint64)
    for position, index in enumerate(indices):
        for side in range(2):
            if payments.nodes[index, side] == nodes[position]:
                partners[position, side] = payments.nodes[index, 1 - side]
                keys[position, side] = payments.keys[index, 1 - side]
    return Additions(partners, keys, payments.amounts[indices], payments.timestamps[indices])


@compile_kernel
def _describe_nodes(
    tables: NodeTables, payments: Payments, indices: Int64Array, nodes: UInt32Array
) -> tuple[NDArray[np.int32], UInt64Array, tuple[UInt32Array, UInt32Array]]:
    """Return the account row, key and degrees of each `nodes[i]`, with the payment `indices[i]`."""
    rows, keys = np.full(len(nodes), -1, np.int32), np.empty(len(nodes), np.uint64)
    degrees, (out_degree, in_degree) = np.zeros((2, len(nodes)), np.uint32), tables.degrees
    account_rows, node_keys, endpoints = tables.account_rows, tables.node_keys, payments.nodes
    for position, node in enumerate(nodes):
        if node < len(node_keys):
            rows[position], keys[position] = account_rows[node], node_keys[node]
            degrees[0, position], degrees[1, position] = out_degree[node], in_degree[node]
    for position, index in enumerate(indices):
        for side in range(2):
            if endpoints[index, side] == nodes[position]:
                keys[position] = payments.keys[index, side]
                degrees[side, position] += 1
    return rows, keys, (degrees[0], degrees[1])


@torch.inference_mode()
def _apply_network(
    predictor: Predictor, payments: Payments, payment_indices: Int64Array, rows: Int64Array
) -> Float32Array:
    """Return the logits of the account `rows` under any network."""
    builder, network = predictor.builder, predictor.network
    copies = [payment_indices << 32 | builder.graph.account_nodes[rows]]
    levels = []
    for _ in range(network.hop_count + 1):
        sample, partners = _sample_copies(builder, payments, copies[-1])
        sources, indices = np.unique(np.append(copies[-1], partners), return_inverse=True)
        targets, partner_indices = np.split(indices.astype(np.uint32), [len(copies[-1])])
        # The kernels read this level's sources as the nodes of a small graph.
        local = builder.with_tables(_create_tables(builder.tables, payments, sources))
        levels.append((local, targets, sample._replace(partners=partner_indices)))
        copies.append(sources)
    local, targets, sample = levels.pop()
    inputs, label_sets = local.build_sampled_inputs(targets, sample)
    states = network.encode(torch.from_numpy(inputs))
    for hop, (local, targets, sample) in enumerate(reversed(levels)):
        edges, values, width = merge_partners(sample), states.contiguous().numpy(), states.shape[1]
        labels = (label_sets, edges.partners) if hop == network.hop_count - 1 else None
        block = local.build_block(targets, sample, edges, np.arange(len(edges.partners)), labels)
        # States are rounded as in every other kind of inference, so that the scores are equal.
        source_size = min(network.source_size or width, width)
        messages = read_states(compress_states(values, source_size), edges.partners, source_size, 0)
        own_states = read_states(compress_states(values, width), targets, width, 0)
        states, label_sets = (
            network.propagate(hop, messages, own_states, block),
            label_sets[targets],
        )
    return network.classify(states).numpy()


def _create_tables(tables: NodeTables, payments: Payments, copies: Int64Array) -> NodeTables:
    """Return the tables whose node `i` is `copies[i]`, with its payment counted in its degrees."""
    rows, keys, degrees = _describe_nodes(tables, payments, copies >> 32, copies.astype(np.uint32))
    # With other flags, the kernels would be compiled again.
    rows.flags.writeable, keys.flags.writeable = tables.account_rows.flags.writeable, False
    return tables._replace(account_rows=rows, node_keys=keys, degrees=degrees)


def _sample_copies(
    builder: InputBuilder, payments: Payments, copies: Int64Array
) -> tuple[TransferSample, Int64Array]:
    """Return the sample of `copies`, and the copy of the partner of each of its transfers."""
    indices, nodes = copies >> 32, copies.astype(np.uint32)
    additions = _list_additions(payments, indices, nodes)
    sample = sample_nodes(builder.sampler.tables, nodes, additions)
    owners = np.repeat(np.tile(indices, 2), np.diff(sample.offsets, axis=0).T.ravel())
    return sample, owners << 32 | sample.partners
