"""Labels one and two hops away, as edge features that are independent of the target's own label.

A partner's labelled partners include the target itself. So each node keeps them as a 32-bit set
per direction and class, in which an account sets the bit of its hash. A target clears its own bit
in every class before it counts the rest.
"""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel
from fedspectra.learning.inputs.sampling import ACCOUNT_ROW, LABEL, NodeAttributes, TransferSample
from fedspectra.learning.inputs.transfer_statistics import encode_count

LabelSets = NDArray[np.uint32]
"""Shape [node, 3, class]: the labelled payees, the labelled payers, and the node itself."""

_OWN_LABEL = 2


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
    nodes: NodeAttributes,
    partners: NodeAttributes,
    label_sets: LabelSets,
) -> None:
    """Write the sets of each node of a transfer sample to zeroed `label_sets`."""
    for index in range(len(nodes)):
        label = np.int32(nodes[index, LABEL])
        if label >= 0:
            label_sets[index, _OWN_LABEL, label] = 1
    for segment in range(len(edge_offsets) - 1):
        for edge in range(edge_offsets[segment], edge_offsets[segment + 1]):
            # No branch, because labels are unpredictable.
            label = np.int32(partners[edge, LABEL])
            bit = _get_bit(np.int32(partners[edge, ACCOUNT_ROW])) * np.uint32(label >= 0)
            label_sets[segment // 2, segment % 2, max(int(label), 0)] |= bit


@compile_kernel
def write_label_evidence(
    targets: NDArray[np.uint32],
    account_rows: NDArray[np.int32],
    sample: TransferSample,
    partner_label_sets: LabelSets,
    output: NDArray[np.float32],
) -> None:
    """Write each edge's evidence to the last `get_evidence_size` columns of `output`."""
    class_count = partner_label_sets.shape[2]
    first_column = output.shape[1] - 3 * class_count
    edge_offsets, partners = sample.edge_offsets, sample.partners
    encoded_counts = np.array([encode_count(count) for count in range(33)], np.float32)
    for index, target in enumerate(targets):
        other_bits = np.int64(_get_bit(account_rows[target])) ^ 0xFFFFFFFF
        for edge in range(edge_offsets[2 * index], edge_offsets[2 * index + 2]):
            for label in range(class_count):
                column = first_column + 3 * label
                for direction in range(2):
                    count = _count_bits(partner_label_sets[edge, direction, label] & other_bits)
                    output[edge, column + direction] = encoded_counts[count]
                is_partner = partners[edge] != target
                output[edge, column + 2] = partner_label_sets[edge, _OWN_LABEL, label] * is_partner
