"""A node's inputs: its features, its partners' mean features, and its transfer statistics."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, UInt32Array, UInt64Array
from fedspectra.kernels import simd
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.kernels.gather import gather_records
from fedspectra.kernels.memory import PREFETCH_BURST, prefetch_burst
from fedspectra.learning.inputs.approximations import encode_count, encode_packed_count, pack_count
from fedspectra.learning.inputs.features import (
    FeatureEncoder,
    broadcast,
    compute_sketch,
    encode_accounts,
    load,
    prefetch_features,
)
from fedspectra.learning.inputs.label_evidence import OWN_SET, SET_COUNT, LabelSets, get_bit_index
from fedspectra.learning.inputs.sampling import TransferSample, merge_partners, slice_sample
from fedspectra.learning.inputs.selection import FANOUT
from fedspectra.learning.inputs.transfer_statistics import (
    DEGREE_COLUMN,
    NODE_STATISTIC_COUNT,
    PARTNER_COLUMN,
    get_segment_column,
    summarize_nodes,
)
from fedspectra.learning.states import compute_scale, quantize_values
from fedspectra.protocol.feature_layout import MAX_SKETCH_SIZE

CONTEXT_SIZE = 2
LINK_STATISTIC_COUNT = 3
BLOCK_SIZE = 128
"""Nodes whose inputs and edges fit the L2 cache."""
PARTNER_WORD_COUNT = 11
# A partner record has the int8 sketch, its float32 scale, and two degrees from `pack_count`.
_SCALE, _OUT_DEGREE, _IN_DEGREE = 8, 9, 10
# The first degree's spare byte has the class. The second's has these fields.
_BIT_INDEX_MASK, _IS_LABELLED_SHIFT, _IS_ACCOUNT_SHIFT = 31, 5, 6


class NodeTables(NamedTuple):
    """What the kernels read about any node of one graph version."""

    encoder: FeatureEncoder
    account_rows: NDArray[np.int32]
    node_keys: UInt64Array
    labels: NDArray[np.int16]
    degrees: tuple[UInt32Array, UInt32Array]
    degree_factor: float
    degree_offset: float
    """Under a simulated fault, the expected degree is `degree * degree_factor + degree_offset`."""
    amount_level: float
    """Amounts are relative to the bank's median; this input makes absolute thresholds learnable."""
    partner_records: UInt32Array
    """The result of `describe_partners` for all nodes, or no rows."""


@compile_inline_kernel
def _estimate_degree(tables: NodeTables, node: np.uint32, direction: int) -> np.int64:
    degree = tables.degrees[direction][node] * tables.degree_factor + tables.degree_offset
    return np.int64(degree + 0.5)


@compile_kernel
def _find_account_rows(tables: NodeTables, nodes: UInt32Array) -> NDArray[np.int32]:
    """Return the account rows of a few `nodes`, and start loading their other values."""
    rows = np.empty(len(nodes), np.int32)
    for index, node in enumerate(nodes):
        rows[index] = tables.account_rows[node]
    for start in range(0, len(nodes), PREFETCH_BURST):
        prefetch_burst(tables.degrees[0], nodes, start)
        prefetch_burst(tables.degrees[1], nodes, start)
        prefetch_burst(tables.node_keys, nodes, start)
        prefetch_burst(tables.labels, rows, start)
    prefetch_features(tables.encoder, rows)
    return rows


@compile_kernel
def describe_partners(tables: NodeTables, nodes: UInt32Array, records: UInt32Array) -> None:
    """Write a record of what each of `nodes` contributes to the inputs of its partners."""
    values, codes = records.view(np.float32), records.view(np.int8)
    for start in range(0, len(nodes), PREFETCH_BURST):
        rows = _find_account_rows(tables, nodes[start : start + PREFETCH_BURST])
        for index, row in enumerate(rows, start):
            sketch = compute_sketch(tables.encoder, row)
            values[index, _SCALE] = scale = compute_scale(simd.absolute(sketch))
            simd.store(codes, (index, 0), quantize_values(sketch, scale))
            node, label = nodes[index], tables.labels[row] if row >= 0 else -1
            flags = (label >= 0) << _IS_LABELLED_SHIFT | (row >= 0) << _IS_ACCOUNT_SHIFT
            flags |= get_bit_index(tables.node_keys[node])
            records[index, _OUT_DEGREE] = pack_count(_estimate_degree(tables, node, 0)) | max(
                label, 0
            )
            records[index, _IN_DEGREE] = pack_count(_estimate_degree(tables, node, 1)) | flags


@compile_kernel
def _summarize_partners(
    offsets: NDArray[np.int64],
    records: UInt32Array,
    sketch_size: int,
    inputs: Float32Array,
    label_sets: LabelSets,
) -> None:
    """Write the inputs that depend on `records`, which has a partner per edge."""
    values, codes = records.view(np.float32), records.view(np.int8)
    first_sketch = inputs.shape[1] - NODE_STATISTIC_COUNT - CONTEXT_SIZE - 2 * sketch_size
    for segment in range(len(offsets) - 1):
        start, stop = offsets[segment], offsets[segment + 1]
        if start == stop:
            continue
        node, direction = np.uint64(segment >> 1), np.uint32(segment & 1)
        sketch = broadcast(0.0)
        account_count = np.int64(0)
        out_degree_sum = in_degree_sum = max_degree = np.float32(0)
        for edge in range(np.uint64(start), np.uint64(stop)):
            sketch = simd.multiply_add(load(codes, (edge, 0)), values[edge, _SCALE], sketch)
            out_word, in_word = (
                np.int64(records[edge, _OUT_DEGREE]),
                np.int64(records[edge, _IN_DEGREE]),
            )
            out_degree, in_degree = encode_packed_count(out_word), encode_packed_count(in_word)
            account_count += in_word >> _IS_ACCOUNT_SHIFT & 1
            out_degree_sum, in_degree_sum = out_degree_sum + out_degree, in_degree_sum + in_degree
            max_degree = simd.maximum(max_degree, out_degree if direction else in_degree)
            bit = (in_word >> _IS_LABELLED_SHIFT & 1) << (in_word & _BIT_INDEX_MASK)
            label_sets[node, np.uint64((out_word & 0xFF) * SET_COUNT + direction)] |= bit
        sketch = sketch * (1 / simd.maximum(account_count, 1))
        simd.store(inputs, (node, first_sketch + direction * sketch_size), sketch, sketch_size)
        column, per_edge = get_segment_column(inputs, segment) + PARTNER_COLUMN, 1 / (stop - start)
        inputs[node, column] = (stop - start - account_count) * per_edge
        inputs[node, column + 1] = out_degree_sum * per_edge - 1
        inputs[node, column + 2] = in_degree_sum * per_edge - 1
        inputs[node, column + 3] = max_degree - 1


@compile_kernel
def write_link_inputs(tables: NodeTables, nodes: UInt32Array, inputs: Float32Array) -> None:
    """Write the sketch of each of `nodes`, its two degrees and whether it is external."""
    size = inputs.shape[1] - LINK_STATISTIC_COUNT
    for start in range(0, len(nodes), PREFETCH_BURST):
        rows = _find_account_rows(tables, nodes[start : start + PREFETCH_BURST])
        for index, row in enumerate(rows, start):
            simd.store(inputs, (index, 0), compute_sketch(tables.encoder, row), size)
            for direction, degrees in enumerate(tables.degrees):
                inputs[index, size + direction] = (
                    np.log(np.float32(1 + degrees[nodes[index]])) / 2 - 1
                )
            inputs[index, size + 2] = row < 0


@compile_kernel
def write_node_inputs(
    start: int,
    stop: int,
    tables: NodeTables,
    nodes: UInt32Array,
    sample: TransferSample,
    inputs: Float32Array,
    label_sets: LabelSets,
) -> None:
    """Write the rows `start:stop` of `inputs` and `label_sets`. `sample` was drawn for `nodes`."""
    for first in range(start, stop, BLOCK_SIZE):
        last = min(first + BLOCK_SIZE, stop)
        block = slice_sample(sample, first, last)
        _write_block(tables, nodes[first:last], block, inputs[first:last], label_sets[first:last])


@compile_kernel
def _write_block(
    tables: NodeTables,
    nodes: UInt32Array,
    sample: TransferSample,
    inputs: Float32Array,
    label_sets: LabelSets,
) -> None:
    inputs.fill(0)
    label_sets.fill(0)
    rows = _find_account_rows(tables, nodes)
    encode_accounts(tables.encoder, rows, inputs)
    edges = merge_partners(sample)
    summarize_nodes(sample, edges, inputs)
    if len(tables.partner_records):
        records = gather_records(tables.partner_records, edges.partners)
    else:
        records = np.empty((len(edges.partners), PARTNER_WORD_COUNT), np.uint32)
        describe_partners(tables, edges.partners, records)
    sketch_size = min(len(tables.encoder.columns), MAX_SKETCH_SIZE)
    _summarize_partners(edges.offsets, records, sketch_size, inputs, label_sets)
    context_column = inputs.shape[1] - NODE_STATISTIC_COUNT - CONTEXT_SIZE
    for index, row in enumerate(rows):
        inputs[index, context_column] = row < 0
        inputs[index, context_column + 1] = tables.amount_level
        for direction in range(2):
            column = get_segment_column(inputs, direction) + DEGREE_COLUMN
            inputs[index, column] = encode_count(_estimate_degree(tables, nodes[index], direction))
            count = sample.offsets[index + 1, direction] - sample.offsets[index, direction]
            if max(count, tables.degrees[direction][nodes[index]]) < FANOUT:
                inputs[index, column] = encode_count(count)  # Exact under a simulated fault too.
        if row >= 0 and tables.labels[row] >= 0:
            label_sets[index, tables.labels[row] * SET_COUNT + OWN_SET] = 1
