"""Finds a bank's time zone from the fluctuations that it shares with its counterparties."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, Int64Array
from fedspectra.detection.reconciliation.state import PairState
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.protocol.totals import HALF_HOUR_SECONDS, decode_counts

OFFSET_STEP = HALF_HOUR_SECONDS // SLOT_SECONDS
COUNTERPARTY_COUNT = 48
"""Only the largest counterparties are compared."""
RETAINING_DEVIATION = 2.5
CHANGING_DEVIATION = 5.0
MIN_SHARED_SLOTS = 4


def find_clock_offset(
    state: PairState, bank: int, periods: Int64Array, encoded: NDArray[np.float16]
) -> int | None:
    """Return the slots by which the clock of `bank` is ahead of the consortium's.

    `encoded` is [slot, direction, counterparty] of its own `periods`. The offset changes only if
    the present one does not fit and another clearly does, so a bank that merely lags keeps it.
    Return None if no offset fits.
    """
    ring, current = state.slots, int(state.clock_offsets[bank])
    counts = decode_counts(encoded)
    columns = np.argsort(-np.nan_to_num(counts.sum(axis=(0, 1))), kind="stable")[
        :COUNTERPARTY_COUNT
    ]
    own = counts[:, :, columns]

    def measure_fit(offset: int) -> float:
        is_shared = ring.has_periods(periods - offset)
        if is_shared.sum() < MIN_SHARED_SLOTS:
            return 0.0
        mirror = ring.get_mirror(periods[is_shared] - offset, bank, columns)
        return _correlate_signs(own[is_shared], mirror)

    if measure_fit(current) >= RETAINING_DEVIATION:
        return current
    nearest = int(periods[-1] - ring.periods.max()) // OFFSET_STEP
    fit, offset = max(
        (measure_fit(step * OFFSET_STEP), step * OFFSET_STEP)
        for step in range(nearest, nearest + 4)
    )
    return offset if fit >= CHANGING_DEVIATION else None


def _correlate_signs(own: Float32Array, mirror: Float32Array) -> float:
    """Return a z-score of the agreement on which counts are above their trend."""
    is_known = np.isfinite(own + mirror)
    signs = np.sqrt(np.where(is_known, [own, mirror], 0))
    for axis in (1, 3):
        means = signs.sum(axis, keepdims=True) / is_known[None].sum(axis, keepdims=True).clip(1)
        signs = (signs - means) * is_known
        signs = np.sign(signs.round(3)) if axis == 1 else signs
    products = signs[0] * signs[1]
    return float(products.sum() / np.sqrt(np.square(products).sum() + 1))
