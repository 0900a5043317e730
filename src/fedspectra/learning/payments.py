"""Scores a few accounts, each as if one more transfer were appended to the graph.

Payments in one batch must not see each other. So each gets its own copy of the nodes that it reads.
A copy is named by an int64, with the payment's index in the high word and the node in the low one.
"""

from typing import NamedTuple

import numpy as np
import torch

from fedspectra.arrays import Float32Array, Float64Array, Int64Array, UInt32Array, UInt64Array
from fedspectra.graph.transfers import Transfers
from fedspectra.learning.inference import Predictor
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.node_inputs import NodeTables
from fedspectra.learning.inputs.sampling import (
    DIRECTIONS,
    TransferSample,
    merge_partners,
    sort_by_time,
)
from fedspectra.learning.inputs.selection import include_newest, select_positions
from fedspectra.learning.inputs.transfer_codes import COLUMNS, encode_transfers
from fedspectra.learning.states import compress_states, read_states

NO_NODE = 0xFFFFFFFF
"""Both nodes of a payment that adds no transfer."""


class Payments(NamedTuple):
    """Transfers that are not stored. `nodes` and `keys` are [payment, (src, dst)]."""

    nodes: UInt32Array
    """A node that the graph lacks has an index from its `node_count` up."""
    keys: UInt64Array
    amounts: Float32Array
    timestamps: Float64Array


@torch.inference_mode()
def predict_with_payments(
    predictor: Predictor, payments: Payments, payment_indices: Int64Array, rows: Int64Array
) -> Float32Array:
    """Return the [row, class] probabilities of one or more account `rows`.

    Those of `rows[i]` are what `predictor` would give if the payment `payment_indices[i]`, and no
    other, were the last row of its graph.
    """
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
    return predictor.convert_logits(network.classify(states).numpy(), rows)


def _create_tables(tables: NodeTables, payments: Payments, copies: Int64Array) -> NodeTables:
    """Return the tables whose node `i` is `copies[i]`, with its payment counted in its degrees."""
    indices, nodes = copies >> 32, copies & NO_NODE
    is_stored, is_endpoint = nodes < len(tables.node_keys), nodes == payments.nodes[indices].T
    keys, new = tables.node_keys.take(nodes, mode="clip"), np.flatnonzero(~is_stored)
    keys[new] = payments.keys[indices[new], is_endpoint[1, new].astype(np.int64)]
    out_degree, in_degree = (
        degrees.take(nodes, mode="clip") * is_stored + is_own
        for degrees, is_own in zip(tables.degrees, is_endpoint, strict=True)
    )
    rows = np.where(is_stored, tables.account_rows.take(nodes, mode="clip"), -1)
    # With other flags, the kernels would be compiled again.
    rows.flags.writeable, keys.flags.writeable = tables.account_rows.flags.writeable, False
    return tables._replace(account_rows=rows, node_keys=keys, degrees=(out_degree, in_degree))


def _sample_copies(
    builder: InputBuilder, payments: Payments, copies: Int64Array
) -> tuple[TransferSample, Int64Array]:
    """Return the sample of `copies`, and the copy of the partner of each of its transfers."""
    graph, scale, indices = builder.graph, builder.sampler.scale, copies >> 32
    nodes, tables = copies.astype(np.uint32), _create_tables(builder.tables, payments, copies)
    added = Transfers(
        np.arange(len(payments.nodes), dtype=np.uint32),
        payments.nodes[:, 0],
        payments.nodes[:, 1],
        payments.amounts if graph.has_column("amount") else None,
        payments.timestamps if graph.has_column("timestamp") else None,
    )
    added_codes, stored_nodes = encode_transfers([added], scale), nodes * (nodes < graph.node_count)
    columns = []
    for side, direction in enumerate(DIRECTIONS):
        offsets, positions = select_positions(tables.degrees[side], tables.node_keys.copy(), 0)
        has_payment = payments.nodes[indices, side] == nodes
        added_times = np.where(has_payment, payments.timestamps[indices], np.nan)
        include_newest(graph, stored_nodes, direction, offsets, positions, added_times)
        is_stored, last = np.ones(len(positions), np.bool_), offsets[1:][has_payment] - 1
        is_stored[last] = False
        stored_offsets = offsets - np.append(0, has_payment.cumsum())
        stored = graph.read_positions(
            stored_nodes, direction, stored_offsets, positions[is_stored], COLUMNS
        ).transfers
        codes, partners = np.empty((2, len(positions)), np.uint32)
        codes[is_stored] = encode_transfers([stored], scale)
        partners[is_stored] = stored.src if side else stored.dst
        codes[last] = added_codes[indices[has_payment]]
        partners[last] = payments.nodes[indices[has_payment], 1 - side]
        columns.append((offsets, codes, partners, np.repeat(indices, np.diff(offsets))))
    (out_offsets, in_offsets), *others = zip(*columns, strict=True)
    codes, partners, owners = (np.concatenate(each) for each in others)
    offsets = np.column_stack([out_offsets, in_offsets + out_offsets[-1]])
    sort_by_time(sample := TransferSample(offsets, codes, partners))
    return sample, owners << 32 | sample.partners
