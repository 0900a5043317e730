"""Each bank's latest slots, without those that a batch posting or a booking outage explains."""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import BoolArray, Float32Array
from fedspectra.detection.reconciliation.pairs import MIN_DISPERSION
from fedspectra.detection.reconciliation.state import (
    COUNT,
    LEAD_SLOTS,
    NEVER,
    SCATTER,
    WINDOW_RING_LENGTH,
    PairState,
)
from fedspectra.protocol.totals import CREDIT, DEBIT

MIN_SLOT_COUNT = 10
"""Fewer slots cannot show that a batch posting has begun."""
BURST_EFFECT = 0.55
"""A larger excess is a batch posting, or a fault that the bank's own table shows."""
SETTLING_SLOT_COUNT = 4
"""After a batch of debits, its credits may arrive for this long."""
PAUSE_BALANCE = 0.5
"""A bank has paused if its debits have less than this part of their usual share of its rows."""
MAX_PROMPT_MISMATCH = 0.05
"""Above this, counterparties book earlier transfers while a bank sends none."""
SCATTER_PER_CHANGED_ROW = 0.03
"""A change in the mix of rails moves large pairs by unequal amounts."""
MAX_DISPERSION = 1.2
"""Above this, a bank's booking times are unrelated to its counterparties'."""


class RecentSlots(NamedTuple):
    """The arrays of `PairState` that scores depend on. Age 0 is each bank's latest slot."""

    # By [age, bank, direction].
    effects: Float32Array
    variances: Float32Array
    scatters: Float32Array
    scatter_variances: Float32Array
    volumes: Float32Array
    activities: Float32Array
    common_effects: Float32Array
    posting_shares: Float32Array
    # By [bank, direction], or [bank, 1].
    mismatches: Float32Array
    dispersions: Float32Array
    """Of the bank's average pair."""
    dispersion_variances: Float32Array
    daily_dispersions: Float32Array
    learned_sizes: Float32Array
    routine_deficits: Float32Array
    inherited_effects: Float32Array
    is_flagged: BoolArray


def collect_slots(state: PairState) -> RecentSlots:
    """Return the slots before `state.comparable_slots`. An unknown one has an infinite variance."""
    slots = state.comparable_slots - 1 - np.arange(WINDOW_RING_LENGTH - LEAD_SLOTS)[:, None]
    index = slots % WINDOW_RING_LENGTH, np.arange(slots.shape[1])
    is_stored = slots >= state.current_slot + LEAD_SLOTS - WINDOW_RING_LENGTH
    is_stored &= state.has_baseline & (state.fitted_lags != NEVER) & (state.jump_slots == 0)
    is_stored &= (state.volumes[..., DEBIT] >= 0).sum(axis=0) >= MIN_SLOT_COUNT
    is_known = is_stored[..., None] & (state.dispersions < MAX_DISPERSION)
    is_known &= state.mismatches < MAX_DISPERSION
    timing = state.dispersions + np.median(state.dispersions)
    collected = RecentSlots(
        effects=state.effects[COUNT][index],
        variances=np.where(is_known, state.variances[COUNT][index], np.inf),
        scatters=state.effects[SCATTER][index] - state.dispersions,
        scatter_variances=state.variances[SCATTER][index],
        volumes=state.volumes[index],
        activities=state.activities[index],
        common_effects=state.common_effects[index[0]],
        posting_shares=state.posting_shares[index[0]],
        mismatches=state.mismatches,
        dispersions=state.mismatches + timing.clip(MIN_DISPERSION),
        dispersion_variances=np.reciprocal(state.dispersion_precisions + 1),
        daily_dispersions=np.full_like(timing, state.daily_dispersion.clip(max=0.7)),
        learned_sizes=state.learned_sizes,
        routine_deficits=state.routine_deficits,
        inherited_effects=state.inherited_effects[:, None],
        is_flagged=state.is_flagged[:, None],
    )
    # NumPy is several times slower if the two directions are adjacent in memory.
    return RecentSlots._make(
        np.moveaxis(np.moveaxis(each, -1, 0).copy(), 0, -1) for each in collected
    )


def remove_irregular_slots(slots: RecentSlots) -> RecentSlots:
    """Return `slots` with infinite variances and NaN volumes where they are no evidence."""
    is_ignored, errors = slots.variances > 100, np.sqrt(slots.variances)
    effects, volumes = np.where(is_ignored, 0, slots.effects), slots.volumes

    is_irregular = effects > np.maximum(BURST_EFFECT + errors, 2.5 * errors)
    earlier = (volumes[1:-1] + volumes[2:]) / 2
    is_spike = volumes[:-2] > 2 * earlier + 2 * np.sqrt(earlier + 1)
    is_irregular[:-2] |= is_spike & (effects[:-2] > BURST_EFFECT)
    is_settling = is_irregular[..., DEBIT] & ~is_irregular[..., CREDIT]
    for age in range(1, SETTLING_SLOT_COUNT):
        is_ignored[:-age, :, DEBIT] |= is_settling[age:]
    # A bank that has stopped booking sends nothing either, and books its credits afterwards.
    balances = slots.activities[..., DEBIT] / (slots.activities.sum(axis=2) + 1e-9)
    is_paused = balances < PAUSE_BALANCE * np.quantile(balances, 0.75, axis=0).clip(0.1, 0.5)
    is_irregular[..., CREDIT] |= is_paused & (effects[..., CREDIT] < -2 * BURST_EFFECT)
    is_irregular[..., DEBIT] |= is_irregular[..., CREDIT]  # Direct debits are posted with credits.
    is_ignored |= is_irregular
    is_ignored[1:] |= is_irregular[:-1]
    is_ignored[:-1] |= is_irregular[1:]
    is_empty = ~volumes.any(axis=2)
    is_ignored[..., CREDIT] |= is_empty
    is_ignored[..., DEBIT] |= is_empty & (slots.mismatches.max(axis=1) > MAX_PROMPT_MISMATCH)

    # Rows that a fault or a posting drops or adds scatter too.
    changes = (np.abs(effects) - 1.5 * errors).clip(0)
    scatters = slots.scatters - changes * (
        2 + SCATTER_PER_CHANGED_ROW * np.fmax(changes * volumes, 0)
    )
    is_ignored |= (scatters > MAX_DISPERSION).all(axis=-1, keepdims=True)  # The clock has jumped.
    return slots._replace(
        effects=np.where(is_ignored, 0, effects),
        variances=np.where(is_ignored, np.inf, slots.variances),
        scatters=np.where(is_ignored, 0, scatters),
        scatter_variances=np.where(is_ignored, np.inf, slots.scatter_variances),
        volumes=np.where(is_ignored, np.nan, volumes),
    )
