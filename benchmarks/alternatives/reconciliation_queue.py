"""Debits minus credits as a queue per pair; journal/reconciliation.md has the comparison.

It takes the clocks and the normal ratios from the product's pair state.
"""

from collections import deque

import numpy as np

from fedspectra.detection.reconciliation.pairs import scale_pairs
from fedspectra.detection.reconciliation.state import SLOT_RING_LENGTH, PairState
from fedspectra.protocol.totals import decode_counts

MAX_PAIR_DEVIATION = 3.0
MAX_DEVIATION = 6.0
DRIFT = 1.0


class QueueDetector:
    """Accumulates the changes of each queue's minimum over `slot_count` slots."""

    def __init__(self, slot_count: int) -> None:
        self.queues, self.totals = deque([0.0], slot_count), 0.0

    def add_slot(self, state: PairState, slot: int) -> np.ndarray:
        """Return each bank's larger total, of missing or of extra rows, after `slot`."""
        index = slot % SLOT_RING_LENGTH
        counts = decode_counts(state.slots.counts[index])
        differences, sizes, dispersions = scale_pairs(state, counts, state.elapsed_shares[index])
        previous = np.min(np.broadcast_arrays(*self.queues), axis=0)
        self.queues.append(self.queues[-1] + differences)
        changes = np.min(np.broadcast_arrays(*self.queues), axis=0) - previous
        deviations = []
        for axis, sign in ((0, 1), (1, -1)):
            # The counterparty's present excess with all other banks is normal too.
            other_sizes = sizes.sum(axis, keepdims=True) - sizes + 1
            excess = (changes.sum(axis, keepdims=True) - changes) / other_sizes
            errors = np.sqrt((dispersions + np.abs(excess)) * sizes + (excess * sizes) ** 2 + 0.5)
            terms = ((changes - excess * sizes) / errors).clip(
                -MAX_PAIR_DEVIATION, MAX_PAIR_DEVIATION
            )
            weights = sizes / errors
            norms = np.linalg.norm(weights, axis=1 - axis) + 1e-9
            deviations.append(sign * (weights * terms).sum(1 - axis) / norms)
        signed = np.array([deviations, np.negative(deviations)])
        both = np.minimum(signed.sum(axis=1) / 2**0.5, signed.min(axis=1) + 2)
        self.totals = np.maximum(
            0.95 * self.totals + both.clip(-MAX_DEVIATION, MAX_DEVIATION) - DRIFT, 0
        )
        return self.totals.max(axis=0)
