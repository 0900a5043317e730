"""What lasts from slot to slot in a single pair: a disagreement, or one side's silence."""

import numpy as np

from fedspectra.arrays import BoolArray, Float32Array, Int64Array
from fedspectra.detection.reconciliation.pairs import SIGNS, Pairs, sum_counterparties
from fedspectra.detection.reconciliation.state import PairState, view_by_bank
from fedspectra.protocol.totals import CREDIT, DEBIT

TREND_DECAY = 0.9
DISSENT_TREND = 3.0
MAX_TREND_DEVIATION = 6.0
LONG_SILENCE_ROWS = 15.0
MAX_SILENT_ROWS = 4.0
"""The most that one slot adds to a silence, because the rows of a file are not independent."""


def update_pair_trends(
    state: PairState, pairs: Pairs, weights: Float32Array, is_new: BoolArray, is_complete: BoolArray
) -> None:
    """Add those of one slot's `pairs` that have become complete at both banks.

    `weights` is `Comparison.weights`. The slot `is_new` for a bank that has just completed it.
    """
    differences, sizes, dispersions = pairs
    is_due = np.outer(is_complete, is_complete) & np.logical_or.outer(is_new, is_new) & (sizes > 0)
    due, complete = is_due.astype(np.float32), np.ones_like(weights) * is_complete[:, None]
    deviations = differences / np.sqrt(dispersions * sizes + 0.5)
    steps = deviations.clip(-MAX_TREND_DEVIATION, MAX_TREND_DEVIATION) * due
    state.pair_trends *= 1 - (1 - TREND_DECAY) * due
    for direction in (DEBIT, CREDIT):
        axis, sign, normal = 1 - direction, SIGNS[direction], state.pair_sums[direction]
        gains = sign * (1 - TREND_DECAY**2) ** 0.5 * weights[:, axis]
        state.pair_trends[direction] += steps * np.expand_dims(gains, direction)

        own = sizes + sign / 2 * differences
        activities = sum_counterparties(own, complete) / (sum_counterparties(normal, complete) + 1)
        expected = normal * np.expand_dims(activities[:, direction], axis)
        state.silent_rows[direction] += (
            np.minimum(expected, 2 * sizes).clip(0, MAX_SILENT_ROWS) * due
        )
        has_rows = is_due & (own > 1e-3 * sizes)
        # Small pairs would take hours to show that a lost partition is back.
        has_resumed = has_rows & (state.silent_rows[direction] > LONG_SILENCE_ROWS)
        state.silent_rows[direction] *= ~(has_rows | has_resumed.any(axis=axis, keepdims=True))


def find_dissenters(state: PairState) -> Int64Array:
    """Return each bank's counterparty with the strongest lasting disagreement, or -1.

    Either side of one pair can be the faulty one, so that pair is no evidence.
    """
    debits, credits = view_by_bank(np.square(state.pair_trends))
    trends = debits + credits
    return np.where(trends.max(axis=1) > DISSENT_TREND**2, trends.argmax(axis=1), -1)
