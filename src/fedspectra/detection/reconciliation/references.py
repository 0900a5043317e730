"""Stores a round's slots, and decides which of them other banks can be compared with."""

from collections.abc import Sequence

import numpy as np

from fedspectra.arrays import BoolArray, Float32Array, Int64Array
from fedspectra.detection.reconciliation import slots
from fedspectra.detection.reconciliation.clocks import find_clock_offset
from fedspectra.detection.reconciliation.reports import Counts, Report, select_channel
from fedspectra.detection.reconciliation.slots import Rows
from fedspectra.detection.reconciliation.state import LEAD_SLOTS, SLOT_RING_LENGTH, PairState

SPIKE_FACTOR = 1.6
SIGNIFICANT_DEVIATION = 2.5
MAX_COMMON_EXCESS = 0.15
DISPERSION_DECAY = 0.97
MAX_LEARNING_BURST_SHARE = 0.15
TREND_DECAY = 0.85


def store_slots(state: PairState, reports: Sequence[Report]) -> tuple[Int64Array, Int64Array]:
    """Align the clocks and store the new slots of `reports`. Return their banks and slots."""
    ring, by_bank = state.slots, {report.bank: report.slots for report in reports if report.slots}
    if ends := [each.periods[-1] + 1 - state.clock_offsets[bank] for bank, each in by_bank.items()]:
        ring.move_to(int(np.quantile(ends, 0.5, method="higher")) + LEAD_SLOTS)
    was_reported = ring.is_reported.copy()
    for bank, counts in by_bank.items():
        _store_new_slots(state, bank, counts)
    for bank, counts in by_bank.items():
        if abs(state.current_slot - state.reported_slots[bank] - state.fitted_lags[bank]) <= 1:
            continue
        offset = find_clock_offset(state, bank, counts.periods, select_channel(state, bank, counts))
        if offset is None:
            continue
        state.fitted_lags[bank] = state.current_slot - (counts.periods[-1] + 1 - offset)
        if offset != state.clock_offsets[bank]:
            state.clock_offsets[bank] = offset
            ring.clear_bank(bank)
            was_reported[:, bank] = False
            _store_new_slots(state, bank, counts)
            state.scored_slots[bank] = state.reported_slots[bank]
            # A baseline from a clock that never fitted is wrong.
            if state.is_learning[bank] and slots.compute_dispersions(state)[bank].min() >= 1:
                state.clear_baseline(bank)
    indices, banks = np.nonzero(ring.is_reported & ~was_reported)
    return banks, ring.periods[indices]


def classify_rows(state: PairState, rows: Rows) -> None:
    """Record which of the newly stored `rows` have an excess or a deficit, and learn from the rest.

    A batch posting at one bank looks like a deficit at all others, so excesses are found first.
    """
    index = rows.indices, slice(None), rows.banks
    state.volumes[index] = rows.volumes
    usual = slots.compute_usual_volumes(state, rows.banks)
    state.has_excess[index] = rows.volumes > SPIKE_FACTOR * usual + 3 * np.sqrt(usual + 1)
    for _ in range(2):
        references = slots.select_references(state, rows, state.has_excess)
        effects, variances = slots.estimate_rows(state, references)
        limits = SIGNIFICANT_DEVIATION * np.sqrt(variances) + slots.PAIR_ERROR
        state.slot_effects[index] = effects
        is_found = effects > limits + _compute_common_excess(state)[rows.indices]
        is_found &= ~state.has_excess[index]
        state.has_excess[index] |= is_found
        if is_found.mean() < 0.005:
            break
    state.has_deficit[index] = effects < -limits
    _learn_dispersions(state, references, np.abs(effects) <= limits)


def update_trends(state: PairState, rows: Rows) -> None:
    """Add the scored `rows`, oldest first within a bank, to `state.pair_trends`."""
    rows = rows.exclude_pairs((state.has_excess | state.is_flagged)[rows.indices, ::-1])
    variances = slots.compute_dispersions(state)[rows.banks, :, None] * rows.sizes
    deviations = rows.differences.sum(axis=1) / np.sqrt(variances.sum(axis=1) + 1)
    increments = deviations.clip(-6, 6) * (1 - TREND_DECAY**2) ** 0.5
    for bank, increment in zip(rows.banks, increments, strict=True):
        state.pair_trends[bank] = TREND_DECAY * state.pair_trends[bank] + increment


def _compute_common_excess(state: PairState) -> Float32Array:
    """Return by [slot, direction] the excess that a drop at several banks gives all the others.

    If that counted as an excess, only the faulty banks would remain as references.
    """
    is_reported = state.slots.is_reported
    ordered = np.sort(np.where(is_reported[:, None], state.slot_effects, np.inf), axis=2)
    medians = ordered[np.arange(SLOT_RING_LENGTH), :, (is_reported.sum(axis=1) - 1) // 2]
    return np.asarray((2 * medians).clip(0, MAX_COMMON_EXCESS), np.float32)


def _store_new_slots(state: PairState, bank: int, counts: Counts) -> None:
    periods = counts.periods - state.clock_offsets[bank]
    is_new = ~state.slots.is_reported[periods % SLOT_RING_LENGTH, bank]
    state.slots.store_counts(bank, periods[is_new], select_channel(state, bank, counts)[is_new])
    state.reported_slots[bank] = periods[-1] + 1


def _learn_dispersions(state: PairState, rows: Rows, is_healthy: BoolArray) -> None:
    """Add each `is_healthy` [row, direction] of an unflagged bank to its dispersion."""
    weights = slots.weigh_pairs(rows.sizes)
    dispersions = slots.compute_pair_dispersions(state, rows.banks)
    variances = dispersions + slots.compute_pair_errors(state, rows.banks) ** 2 * rows.sizes
    clipped = np.minimum(np.square(rows.differences), 12 * variances * rows.sizes + 4)
    squares = np.vecdot(weights, clipped * dispersions / variances)
    sizes = np.vecdot(weights, rows.sizes)
    is_calm = slots.compute_burst_shares(state, rows).max(axis=1) < MAX_LEARNING_BURST_SHARE
    is_learned = is_healthy & (sizes > 0) & (is_calm & ~state.is_flagged[rows.banks])[:, None]
    decays = np.where(is_learned, DISPERSION_DECAY, 1)
    np.multiply.at(state.dispersion_sums, rows.banks, decays[:, :, None])
    sums = np.stack([squares, sizes], axis=-1) * is_learned[:, :, None]
    np.add.at(state.dispersion_sums, rows.banks, sums)
