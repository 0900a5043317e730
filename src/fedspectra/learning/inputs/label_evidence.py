"""Labels one and two hops away, as edge features that are independent of the target's own label.

A partner's labelled partners include the target itself. So each node keeps them as a 32-bit set
per direction and class, in which an account sets the bit of its hash. A target clears its own bit
in every class before it counts the rest.
"""

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import UInt32Array, UInt64Array
from fedspectra.kernels import simd
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.learning.inputs.approximations import encode_count
from fedspectra.learning.inputs.sampling import Edges, TransferSample
from fedspectra.learning.inputs.selection import FANOUT
from fedspectra.learning.inputs.transfer_statistics import EDGE_STATISTIC_COUNT, summarize_edges

LabelSets = NDArray[np.uint32]
"""[node, 3 * class]. Per class: the labelled payees, the labelled payers, and the node itself."""

SET_COUNT, OWN_SET = 3, 2
PADDING_SIZE = max(FANOUT, simd.LANE_COUNT)


def get_evidence_size(class_count: int) -> int:
    """Return the column count of `LabelSets`, which is also the number of label inputs per edge."""
    return SET_COUNT * class_count


@compile_inline_kernel
def get_bit_index(key: np.uint64) -> np.int64:
    """Return which bit of a label set the account with the node `key` sets."""
    return np.int64(key >> np.uint64(16)) & 31


@compile_kernel
def write_edge_inputs(
    targets: UInt32Array,
    node_keys: UInt64Array,
    sample: TransferSample,
    edges: Edges,
    label_sets: LabelSets,
    indices: NDArray[np.uint32],
    edge_inputs: NDArray[np.float32],
) -> None:
    """Write each edge's statistics, then the evidence of `label_sets[indices[edge]]`.

    `edge_inputs` has a column per edge, and `PADDING_SIZE` more that are overwritten.
    """
    summarize_edges(sample, edges, edge_inputs)
    output = edge_inputs[EDGE_STATISTIC_COUNT:]
    bits = output.view(np.uint32)
    for index, target in enumerate(targets):
        other_bits = ~np.uint32(1 << get_bit_index(node_keys[target]))
        for edge in range(
            np.uint64(edges.offsets[2 * index]), np.uint64(edges.offsets[2 * index + 2])
        ):
            source = indices[edge]
            for row in range(np.uint64(0), np.uint64(len(output)), np.uint64(SET_COUNT)):
                bits[row, edge] = label_sets[source, row] & other_bits
                bits[row + np.uint64(1), edge] = label_sets[source, row + np.uint64(1)] & other_bits
                own_set = label_sets[source, row + np.uint64(OWN_SET)]
                bits[row + np.uint64(OWN_SET), edge] = own_set * (edges.partners[edge] != target)
    for row in range(len(output)):
        for edge in range(0, len(indices), simd.LANE_COUNT):
            counts = simd.count_bits(simd.load(bits, (row, edge)))
            evidence = simd.to_float(counts) if row % SET_COUNT == OWN_SET else encode_count(counts)
            simd.store(output, (row, edge), evidence)
