"""Labels one and two hops away, as edge features that are independent of the target's own label.

A partner's labelled partners include the target itself. So each node keeps them as a 32-bit set
per direction and class, in which an account sets the bit of its hash. A target clears its own bit
in every class before it counts the rest.
"""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel
from fedspectra.learning.transfer_statistics import encode_count

LabelSets = NDArray[np.uint32]
"""Shape [node, direction, class]."""


def get_evidence_size(class_count: int) -> int:
    """Return the column count of `write_label_evidence`."""
    return 3 * class_count


@compile_kernel
def _get_bit(row: np.int32) -> np.uint32:
    return np.uint32(1 << ((np.int64(row) * 0x61C88647 >> 26) & 31))


@compile_kernel
def _count_bits(bits: int) -> int:
    bits -= (bits >> 1) & 0x55555555
    bits = (bits & 0x33333333) + ((bits >> 2) & 0x33333333)
    return (((bits + (bits >> 4)) & 0x0F0F0F0F) * 0x01010101 >> 24) & 0xFF


@compile_kernel
def collect_label_sets(
    edge_offsets: NDArray[np.int64],
    partner_rows: NDArray[np.int32],
    partner_labels: NDArray[np.int16],
    class_count: int,
) -> LabelSets:
    """Return the sets of labelled partners of each node of a transfer sample."""
    label_sets = np.zeros(((len(edge_offsets) - 1) // 2, 2, class_count), np.uint32)
    for segment in range(len(edge_offsets) - 1):
        for edge in range(edge_offsets[segment], edge_offsets[segment + 1]):
            label = partner_labels[edge]
            if label >= 0:
                label_sets[segment // 2, segment % 2, label] |= _get_bit(partner_rows[edge])
    return label_sets


@compile_kernel
def write_label_evidence(
    target_rows: NDArray[np.int32],
    edge_offsets: NDArray[np.int64],
    partner_rows: NDArray[np.int32],
    partner_labels: NDArray[np.int16],
    partner_label_sets: LabelSets,
    output: NDArray[np.float32],
) -> None:
    """Write each edge's partner label, then its two-hop label counts, to zeroed `output`."""
    class_count = partner_label_sets.shape[2]
    for index, target_row in enumerate(target_rows):
        other_bits = np.int64(_get_bit(target_row)) ^ 0xFFFFFFFF
        for edge in range(edge_offsets[2 * index], edge_offsets[2 * index + 2]):
            if partner_labels[edge] >= 0 and partner_rows[edge] != target_row:
                output[edge, partner_labels[edge]] = 1
            for direction in range(2):
                for label in range(class_count):
                    count = _count_bits(partner_label_sets[edge, direction, label] & other_bits)
                    output[edge, (direction + 1) * class_count + label] = encode_count(count)
