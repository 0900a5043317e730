"""Finds a bank's time zone from the fluctuations that it shares with its counterparties."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, Int64Array
from fedspectra.detection.reconciliation.reports import Counts, select_channel
from fedspectra.detection.reconciliation.state import NEVER, PairState
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.protocol.totals import HALF_HOUR_SECONDS, decode_counts

OFFSET_STEP = HALF_HOUR_SECONDS // SLOT_SECONDS
COUNTERPARTY_COUNT = 48
"""Only the largest counterparties are compared."""
RETAINING_DEVIATION = 2.5
CHANGING_DEVIATION = 5.0
MIN_SHARED_SLOTS = 4
MAX_ROUTINE_LEAD = 8
"""Slots by which a bank can be ahead of banks that export every half hour."""


def record_lag(state: PairState, bank: int, own_end: int) -> None:
    """Note that the slots of `bank` end at `own_end` on its own clock, which may have jumped."""
    end, fitted_lag = own_end - state.clock_offsets[bank], state.fitted_lags[bank]
    lag_change = 0 if fitted_lag == NEVER else state.current_slot - end - fitted_lag
    if abs(lag_change) < OFFSET_STEP - 1:
        state.jump_slots[bank] = 0  # Also if the other banks have caught up with this one.
    elif end != state.reported_slots[bank]:
        state.jump_slots[bank] = min(state.jump_slots[bank] or own_end, own_end)
        if lag_change < -MAX_ROUTINE_LEAD:
            # Most clocks may have gone back. Those banks then count the latest slots twice, and
            # give the slots that this bank has already reported to a later hour.
            state.slots.clear_bank(bank)
            state.first_slots[bank] = max(state.first_slots[bank], state.current_slot)
    state.reported_slots[bank] = end


def fit_clock(state: PairState, bank: int, counts: Counts) -> bool:
    """Fit the clock of `bank` to its slot `counts` if it is in doubt. Return whether it fits."""
    is_unknown = state.fitted_lags[bank] == NEVER or state.dispersions[bank].min() > 1
    if not is_unknown and not state.jump_slots[bank]:
        return False
    is_valid = counts.periods >= state.jump_slots[bank]  # Earlier slots are empty or doubled.
    encoded = select_channel(state, bank, counts)[is_valid]
    if len(encoded) < MIN_SHARED_SLOTS:
        return False
    if (offset := _find_offset(state, bank, counts.periods[is_valid], encoded)) is None:
        return False
    if offset != state.clock_offsets[bank] and is_unknown:
        state.clear_slots(bank)
        if state.has_baseline[bank]:
            state.clear_baseline(bank)
    state.first_slots[bank] = max(state.first_slots[bank], state.jump_slots[bank] - offset)
    state.clock_offsets[bank], state.jump_slots[bank] = offset, 0
    state.reported_slots[bank] = counts.periods[-1] + 1 - offset
    state.fitted_lags[bank] = state.current_slot - state.reported_slots[bank]
    return True


def _find_offset(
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
