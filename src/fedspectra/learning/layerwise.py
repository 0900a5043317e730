"""Runs a network one hop at a time, over the nodes that some accounts depend on.

Each node's state is computed once per hop and kept at one byte per value. An account's logits do
not depend on which other accounts are computed with it.
"""

from collections.abc import Callable, Sequence
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import numpy as np
import torch
from torch import Tensor

from fedspectra.arrays import Float32Array, UInt32Array
from fedspectra.graph.index.node_set import NodeSet
from fedspectra.graph.progress import ProgressLog
from fedspectra.kernels.compilation import view_read_only
from fedspectra.kernels.gather import allocate_records
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.learning import fused
from fedspectra.learning.hop_states import HopStates
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.sampling import merge_partners, slice_sample
from fedspectra.learning.inputs.selection import FANOUT
from fedspectra.learning.network import Network
from fedspectra.protocol.errors import ConfigurationError

_CHUNK_VALUE_COUNT = 12_000_000
"""Bounds the inputs of a chunk. Smaller chunks lose more to handing over the GIL."""
_MIN_CHUNK_COUNT, _MIN_CHUNK_SIZE = 16, 512
_INPUT_BLOCK_SIZE = 1024
"""Nodes whose inputs stay in the CPU cache while several networks read them."""
_MIN_WHOLE_GRAPH_SHARE = 0.2
"""This share of a graph's nodes has most of the others as partners."""


def compute_network_logits(
    networks: Sequence[Network], builder: InputBuilder, nodes: UInt32Array, directory: Path | None
) -> Float32Array:
    """Return the [network, node, class] logits of `networks`, which have one model, for `nodes`.

    Under a network without fused kernels, the states of millions of `nodes` go to an unnamed file
    in `directory`, by default the system's temporary directory.
    """
    node_sets = [NodeSet.from_arrays([nodes], builder.graph.node_count)]
    for _ in range(networks[0].hop_count):
        node_sets.insert(0, add_partners(builder, node_sets[0]))
    accounts = node_sets[-1]
    logits = np.empty((len(networks), len(accounts), builder.shape.class_count), np.float32)
    if weights := [*filter(None, map(fused.create_weights, networks))]:
        _write_fused_logits(weights, builder, node_sets[0], accounts, logits)
    else:
        for network, output in zip(networks, logits, strict=True):
            _write_unfused_logits(network, builder, node_sets, directory, output)
    return logits.take(accounts.find_indices(nodes), axis=1)


def _write_unfused_logits(
    network: Network,
    builder: InputBuilder,
    node_sets: list[NodeSet],
    directory: Path | None,
    logits: Float32Array,
) -> None:
    """Write the `logits` of the last of `node_sets`. Each set has the partners of the next."""
    with ExitStack() as files:
        create_states = partial(HopStates, network.source_size, files, directory)
        states = create_states(*node_sets[:2])
        _encode_nodes(network, builder, states)
        states.load_sources()
        for hop in range(network.hop_count - 1):
            previous, states = states, create_states(*node_sets[hop + 1 : hop + 3])
            visit = partial(_write_next_states, network, builder, hop, previous, states)
            _visit_nodes("Propagating states", visit, builder, states.sources)
            states.load_sources()
        visit = partial(_write_logits, network, builder, states, logits)
        _visit_nodes("Scoring accounts", visit, builder, node_sets[-1])


def add_partners(builder: InputBuilder, targets: NodeSet) -> NodeSet:
    """Return a superset of `targets` and their sampled partners."""
    node_count = builder.graph.node_count
    if len(targets) > _MIN_WHOLE_GRAPH_SHARE * node_count:
        return NodeSet.from_count(node_count)

    def sample_partners(start: int, stop: int) -> UInt32Array:
        nodes = targets.list_nodes(start, stop)
        return np.concatenate([nodes, builder.sample_transfers(nodes).partners])

    arrays = run_in_parallel(
        sample_partners, len(targets), chunk_size=get_chunk_size(builder, len(targets))
    )
    return NodeSet.from_arrays(arrays, node_count)


def _add_partner_table(builder: InputBuilder, sources: NodeSet) -> InputBuilder:
    """Return `builder` with a partner table, if encoding `sources` is faster with one."""
    is_whole_graph = len(sources) > _MIN_WHOLE_GRAPH_SHARE * builder.graph.node_count
    if is_whole_graph and len(builder.tables.partner_records) == 0:
        return builder.with_partner_table(builder.create_partner_table())
    return builder


def _write_fused_logits(
    weights: list[fused.Weights],
    builder: InputBuilder,
    sources: NodeSet,
    accounts: NodeSet,
    logits: Float32Array,
) -> None:
    """Write the `logits` of `accounts` under each of `weights`, which share all inputs.

    An account is encoded twice, so that no state is stored.
    """
    builder = _add_partner_table(builder, sources)
    tables, word_count = builder.tables, fused.get_message_word_count(weights[0])
    message_tables = [allocate_records(len(sources), word_count) for _ in weights]

    def write_messages(start: int, nodes: UInt32Array) -> None:
        indices = np.arange(start, start + len(nodes), dtype=np.uint32)
        sample = builder.sample_stored_transfers(nodes)
        for first in range(0, len(nodes), _INPUT_BLOCK_SIZE):
            block = slice(first, last := first + _INPUT_BLOCK_SIZE)
            inputs = builder.build_sampled_inputs(nodes[block], slice_sample(sample, first, last))
            for each, messages in zip(weights, message_tables, strict=True):
                fused.encode_inputs(each, *inputs, messages, indices[block], messages[:0])

    def write_logits(start: int, nodes: UInt32Array) -> None:
        sample, indices = builder.sample_stored_transfers(nodes), np.zeros(len(nodes), np.uint32)
        states = np.empty((len(nodes), fused.STATE_WORD_COUNT), np.uint32)
        # `score_nodes` reads the sources as the nodes of a smaller graph.
        local = (
            sources.find_indices(nodes),
            sample._replace(partners=sources.find_indices(sample.partners)),
        )
        for each, messages, output in zip(weights, message_tables, logits, strict=True):
            fused.encode_nodes(tables, each, nodes, sample, messages[:1].copy(), indices, states)
            fused.score_nodes(source_tables, each, *local, messages, states, output[start:])

    source_tables = tables
    if len(sources) < len(tables.node_keys):
        keys = tables.node_keys[sources.list_nodes(0, len(sources))]
        source_tables = tables._replace(node_keys=view_read_only(keys))
    _visit_nodes("Encoding nodes", write_messages, builder, sources)
    _visit_nodes("Scoring accounts", write_logits, builder, accounts)


def _encode_nodes(network: Network, builder: InputBuilder, states: HopStates) -> None:
    builder = _add_partner_table(builder, states.sources)

    def write_states(start: int, nodes: UInt32Array) -> None:
        inputs, label_sets = builder.build_node_inputs(nodes)
        states.write_states(start, nodes, network.encode(torch.from_numpy(inputs)), label_sets)

    _visit_nodes("Encoding nodes", write_states, builder, states.sources)


def _write_next_states(
    network: Network,
    builder: InputBuilder,
    hop: int,
    states: HopStates,
    next_states: HopStates,
    start: int,
    nodes: UInt32Array,
) -> None:
    values = _propagate_states(network, builder, hop, states, start, nodes)
    next_states.write_states(start, nodes, values, states.read_label_sets(nodes))


def _write_logits(
    network: Network,
    builder: InputBuilder,
    states: HopStates,
    logits: Float32Array,
    start: int,
    nodes: UInt32Array,
) -> None:
    hop, output = network.hop_count - 1, logits[start : start + len(nodes)]
    values = network.classify(_propagate_states(network, builder, hop, states, start, nodes))
    if values.shape != output.shape:
        raise ConfigurationError(
            f"{type(network).__name__}.classify returned shape {tuple(values.shape)}, "
            f"but must return [account, class_count], which is {output.shape}."
        )
    output[...] = values.numpy()


def _propagate_states(
    network: Network,
    builder: InputBuilder,
    hop: int,
    states: HopStates,
    start: int,
    nodes: UInt32Array,
) -> Tensor:
    """Return the states after `hop` of `nodes`, which are its targets from index `start`."""
    sample = builder.sample_transfers(nodes)
    edges = merge_partners(sample)
    indices = states.sources.find_indices(edges.partners)
    sources = states.read_source_states(indices)
    labels = (states.source_records, indices) if hop == network.hop_count - 1 else None
    block = builder.build_block(nodes, sample, edges, np.arange(len(indices)), labels)
    targets = states.read_target_states(start, start + len(nodes))
    return network.propagate(hop, sources, targets, block)


def _visit_nodes(
    step: str, visit: Callable[[int, UInt32Array], None], builder: InputBuilder, nodes: NodeSet
) -> None:
    """Call `visit(first_index, chunk)` in parallel for the ascending chunks of `nodes`."""
    progress = ProgressLog(step, len(nodes))

    @torch.inference_mode()
    def visit_chunk(start: int, stop: int) -> None:
        visit(start, nodes.list_nodes(start, stop))
        progress.add_items(stop - start)

    run_in_parallel(visit_chunk, len(nodes), chunk_size=get_chunk_size(builder, len(nodes)))


def get_chunk_size(builder: InputBuilder, node_count: int) -> int:
    """Return how many of `node_count` nodes one thread should compute at a time."""
    shape = builder.shape
    max_size = _CHUNK_VALUE_COUNT // (shape.node_input_size + 2 * FANOUT * shape.edge_input_size)
    return min(max(-(-node_count // _MIN_CHUNK_COUNT), _MIN_CHUNK_SIZE), max_size)
