"""What lasts from slot to slot in a single pair: a disagreement, or one side's silence."""

import numpy as np

from fedspectra.arrays import BoolArray, Float32Array, Int64Array
from fedspectra.detection.reconciliation.comparison import Pairs
from fedspectra.detection.reconciliation.state import PairState, view_by_bank
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.protocol.totals import CREDIT, DEBIT

TREND_DECAY = 0.9
DISSENT_TREND = 3.0
MAX_TREND_DEVIATION = 6.0
MAX_SILENT_ROWS = 4.0
"""The most that one slot adds to a silence, because the rows of a file are not independent."""


def update_pair_trends(
    state: PairState, pairs: Pairs, weights: Float32Array, is_new: BoolArray, is_complete: BoolArray
) -> None:
    """Add those of one slot's `pairs` that have become complete at both banks.

    `weights` is `Comparison.weights`. The slot `is_new` for a bank that has just completed it.
    """
    outputs = state.pair_trends, state.silent_rows
    _update_pairs(*pairs, state.pair_sums, weights, is_new, is_complete, *outputs)


def find_dissenters(state: PairState) -> Int64Array:
    """Return each bank's counterparty with the strongest lasting disagreement, or -1.

    Either side of one pair can be the faulty one, so that pair is no evidence.
    """
    debits, credits = view_by_bank(np.square(state.pair_trends))
    trends = debits + credits
    return np.where(trends.max(axis=1) > DISSENT_TREND**2, trends.argmax(axis=1), -1)


@compile_kernel
def _update_pairs(
    differences: Float32Array,
    sizes: Float32Array,
    dispersions: Float32Array,
    pair_sums: Float32Array,
    weights: Float32Array,
    is_new: BoolArray,
    is_complete: BoolArray,
    trends: Float32Array,
    silent_rows: Float32Array,
) -> None:
    """Update `trends` and `silent_rows`, which `PairState` describes like `pair_sums`."""
    count = len(sizes)
    # By [bank, direction]: its rows in this slot, and in the baseline.
    volumes, normal_volumes = np.zeros((count, 2)), np.ones((count, 2))
    for payer in range(count):
        for payee in range(count):
            size, half = sizes[payer, payee], differences[payer, payee] / 2
            if is_complete[payer] and is_complete[payee]:
                volumes[payer, DEBIT] += size + half
                volumes[payee, CREDIT] += size - half
                normal_volumes[payer, DEBIT] += pair_sums[DEBIT, payer, payee]
                normal_volumes[payee, CREDIT] += pair_sums[CREDIT, payer, payee]
    shares = volumes / normal_volumes
    for payer in range(count):
        for payee in range(count):
            size = sizes[payer, payee]
            is_due = (is_new[payer] | is_new[payee]) & is_complete[payer] & is_complete[payee]
            if size == 0 or not is_due:
                continue
            error = np.sqrt(dispersions[payer, payee] * size + 0.5)
            for direction in range(2):
                bank, other = (payer, payee) if direction == DEBIT else (payee, payer)
                difference = differences[payer, payee] * (1 - 2 * direction)
                weight, cell = weights[other, 1 - direction], (direction, payer, payee)
                deviation = min(max(difference / error, -MAX_TREND_DEVIATION), MAX_TREND_DEVIATION)
                trends[cell] *= TREND_DECAY
                trends[cell] += weight * deviation * (1 - TREND_DECAY**2) ** 0.5
                if size + difference / 2 > 1e-3 * size:
                    silent_rows[cell] = 0
                else:
                    expected = shares[bank, direction] * pair_sums[cell]
                    silent_rows[cell] += min(2 * size, expected, MAX_SILENT_ROWS)
