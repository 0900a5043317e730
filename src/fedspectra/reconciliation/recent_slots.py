"""The bank's latest slots, without those that a batch posting or a booking outage explains."""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import BoolArray, FloatArray
from fedspectra.reconciliation.baseline import Baseline
from fedspectra.reconciliation.comparison import Comparison
from fedspectra.reconciliation.pairs import Pairs
from fedspectra.reconciliation.series import CREDIT, DEBIT

WINDOW_SLOT_COUNT = 48
BURST_EFFECT = 0.55
"""A larger excess is a batch posting, or a fault that the bank's own table shows."""
DELAY_FACTOR = 1.5
"""A delay at the clearing house gives every bank an excess in one direction, and a deficit of up to
this multiple in the other."""
SETTLING_SLOT_COUNT = 4
"""After a batch of debits, its credits may arrive for this long."""
PAUSE_BALANCE = 0.5
"""A bank has paused if its debits have less than this part of their usual share of its rows."""
MAX_PROMPT_MISMATCH = 0.05
"""Above this, counterparties book earlier transfers while a bank sends none."""
SCATTER_PER_CHANGED_ROW = 0.03
"""A change in the mix of rails moves large pairs by unequal amounts."""
MAX_SURGE_WEIGHT = 2.5
"""A surge counts for at most so many usual slots while a late file of the bank or of its references
can hold any share of it. Those alone open no incident."""
MAX_DISPERSION = 1.2
"""Above this, a bank's booking times are unrelated to its counterparties'."""


class RecentSlots(NamedTuple):
    """The fields of `Comparison` and `Pairs.volumes` by [age, direction]. Age 0 is the latest."""

    effects: FloatArray
    variances: FloatArray
    scatters: FloatArray
    scatter_variances: FloatArray
    activities: FloatArray
    posting_shares: FloatArray
    volumes: FloatArray
    ignored_excesses: FloatArray
    """The positive effects of the slots that are no evidence."""
    weights: FloatArray
    """The number of usual slots for which a slot counts. It exceeds 1 only in a surge."""


def collect_slots(
    result: Comparison,
    pairs: Pairs,
    surge_factors: FloatArray,
    late_shares: FloatArray,
    baseline: Baseline,
    max_slot_count: int,
    is_final: BoolArray,
) -> RecentSlots:
    """Return the last slots of `result`, with infinite variances where they are no evidence.

    `late_shares` [slot] has the share of the bank's own rows that is still to arrive. Only the last
    `max_slot_count` slots are evidence. `surge_factors` is from `find_surges`. A surge counts for
    all its rows where `is_final` [slot].
    """
    effects = result.effects - baseline.effects[:, None]
    timings = baseline.dispersions - baseline.mismatches
    is_known = np.maximum(timings, baseline.mismatches)[:, None] < MAX_DISPERSION
    is_known = is_known & (np.arange(len(late_shares))[::-1] < max_slot_count)
    weights = np.where(is_final, surge_factors, np.minimum(surge_factors, MAX_SURGE_WEIGHT))
    is_surge = surge_factors > 1
    min_variances = is_surge * np.median(result.variances, axis=1, keepdims=True) / weights
    variances = np.maximum(result.variances, min_variances) + late_shares**2
    result = result._replace(
        effects=effects - effects.clip(-late_shares, 0),
        variances=np.where(is_known, variances, np.inf),
        scatters=result.scatters - baseline.routine_scatters[:, None],
        scatter_variances=np.where(is_surge, np.inf, result.scatter_variances),
        posting_shares=result.posting_shares[::-1],
    )
    # The volume of a surge neither confirms nor contradicts an effect.
    fields = *result, np.where(is_surge, np.nan, pairs.volumes), 0 * effects, weights[None]
    slots = RecentSlots._make(each.T[::-1][:WINDOW_SLOT_COUNT] for each in fields)
    return _remove_irregular_slots(slots, baseline)


def _remove_irregular_slots(slots: RecentSlots, baseline: Baseline) -> RecentSlots:
    is_ignored, errors = slots.variances > 100, np.sqrt(slots.variances)
    effects, volumes = np.where(is_ignored, 0, slots.effects), slots.volumes

    is_irregular = effects > np.maximum(BURST_EFFECT + errors, 2.5 * errors)
    earlier = (volumes[1:-1] + volumes[2:]) / 2
    is_spike = volumes[:-2] > 2 * earlier + 2 * np.sqrt(earlier + 1)
    is_irregular[:-2] |= is_spike & (effects[:-2] > BURST_EFFECT / 2)
    is_settling = is_irregular[:, DEBIT] & ~is_irregular[:, CREDIT]
    for age in range(1, SETTLING_SLOT_COUNT):
        is_ignored[:-age, DEBIT] |= is_settling[age:]
    # A bank that has stopped booking sends nothing either, and books its credits afterwards.
    balances = slots.activities[:, DEBIT] / (slots.activities.sum(axis=1) + 1e-9)
    usual_balance = np.sort(balances)[3 * len(balances) // 4]
    is_paused = balances < PAUSE_BALANCE * usual_balance.clip(0.1, 0.5)
    is_irregular[:, CREDIT] |= is_paused & (effects[:, CREDIT] < -2 * BURST_EFFECT)
    is_delayed = effects[:, CREDIT] > -DELAY_FACTOR * effects[:, DEBIT]
    is_irregular[:, CREDIT] |= is_irregular[:, DEBIT] & is_delayed
    is_irregular[:, DEBIT] |= is_irregular[:, CREDIT]  # Direct debits are posted with credits.
    is_ignored |= is_irregular
    is_ignored[1:] |= is_irregular[:-1]
    is_ignored[:-1] |= is_irregular[1:]
    is_empty = ~volumes.any(axis=1)
    is_ignored[:, CREDIT] |= is_empty
    is_ignored[:, DEBIT] |= is_empty & (baseline.mismatches.max() > MAX_PROMPT_MISMATCH)

    # Rows that a fault or a posting drops or adds scatter too.
    changes = np.maximum(np.abs(effects) - 1.5 * errors, 0)
    scatters = slots.scatters - changes * (
        2 + SCATTER_PER_CHANGED_ROW * np.fmax(changes * volumes, 0)
    )
    is_ignored |= (scatters > MAX_DISPERSION).all(axis=1, keepdims=True)  # The clock has jumped.
    return slots._replace(
        effects=np.where(is_ignored, 0, effects),
        ignored_excesses=effects.clip(0) * is_ignored,
        variances=np.where(is_ignored, np.inf, slots.variances),
        scatters=np.where(is_ignored, 0, scatters),
        scatter_variances=np.where(is_ignored, np.inf, slots.scatter_variances),
        volumes=np.where(is_ignored, np.nan, volumes),
    )
