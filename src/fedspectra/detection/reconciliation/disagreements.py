"""Which counterparties, directions and hours of a flagged bank disagree."""

import numpy as np

from fedspectra.arrays import Float32Array
from fedspectra.detection.reconciliation.pairs import MIN_DISPERSION
from fedspectra.detection.reconciliation.slots import POSTING_EFFECT
from fedspectra.detection.reconciliation.state import (
    COUNT,
    SLOT_RING_LENGTH,
    WINDOW_RING_LENGTH,
    PairState,
)
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.protocol.totals import DIRECTIONS, HOUR_SECONDS, Disagreement

MIN_DEVIATION = 2.5
MIN_EFFECT = 0.01
DAILY_DISPERSION = 0.5


def update_disagreements(state: PairState) -> None:
    """Extend `state.disagreements` of each flagged bank, and clear the rest."""
    state.disagreements[state.has_disagreements & ~state.is_flagged] = 0
    state.has_disagreements[:] = state.is_flagged
    for bank in np.flatnonzero(state.is_flagged).tolist():
        if state.daily_faults[bank].any():
            _add_days(state, bank)
        _add_hours(state, bank)


def list_disagreements(state: PairState) -> dict[ClientId, list[Disagreement]]:
    """Return the disagreements of each flagged bank that has any."""
    results: dict[ClientId, list[Disagreement]] = {}
    for bank in np.flatnonzero(state.is_flagged).tolist():
        signs, starts, ends = state.disagreements[bank]
        for direction, counterparty in np.argwhere(signs).tolist():
            disagreement = Disagreement(
                counterparty=state.client_ids[counterparty],
                direction=DIRECTIONS[direction],
                start_time=int(starts[direction, counterparty]) * HOUR_SECONDS,
                end_time=int(ends[direction, counterparty]) * HOUR_SECONDS,
                kind="extra" if signs[direction, counterparty] > 0 else "missing",
            )
            results.setdefault(state.client_ids[bank], []).append(disagreement)
    return results


def count_counterparties(state: PairState, bank: int) -> tuple[int, int] | None:
    """Return how many counterparties disagree with `bank`, and how many it has, if any disagree."""
    if not state.is_flagged[bank] or not (disagrees := state.disagreements[bank, 0].any(0)).any():
        return None
    mirror = state.days.get_mirror(state.days.periods, bank)
    return int(disagrees.sum()), int(((mirror > 0).any(axis=(0, 1)) | disagrees).sum())


def _add_days(state: PairState, bank: int) -> None:
    """Record the stored days on which pairs of `bank` differ like its daily fault."""
    periods = np.sort(state.days.periods)
    own, mirror = state.days.get_own(periods, bank), state.days.get_mirror(periods, bank)
    sizes = (own + mirror) / 2
    for day, *values in zip(periods, own - mirror, sizes, DAILY_DISPERSION * sizes, strict=True):
        _extend_periods(state, bank, 24 * day, 24 * day + 24, state.daily_faults[bank], *values)


def _add_hours(state: PairState, bank: int) -> None:
    """Record the hours of the stored slots in which pairs of `bank` differ."""
    periods = np.sort(state.slots.periods[state.slots.is_reported[:, bank]])
    indices = periods % SLOT_RING_LENGTH
    factors = np.stack([1 / state.factors[bank], state.factors[:, bank]])
    own = state.slots.get_own(periods, bank) * factors
    mirror = state.slots.get_mirror(periods, bank) / factors
    is_complete = state.elapsed_shares[indices, None] == 1
    is_posting = state.effects[COUNT, periods % WINDOW_RING_LENGTH].mT[:, ::-1] > POSTING_EFFECT
    is_compared = np.isfinite(own + mirror) & ~is_posting & ~state.is_flagged
    is_compared &= is_complete & is_complete[..., [bank]]
    timing = state.dispersions[bank, :, None] + state.dispersions.T[::-1]
    dispersions = np.abs(factors - 1 / factors) + timing.clip(MIN_DISPERSION)
    hours = (periods + state.clock_offsets[bank]) * SLOT_SECONDS // HOUR_SECONDS
    for hour in np.unique(hours):
        is_selected = is_compared & (hours == hour)[:, None, None]
        own_sums, mirror_sums = np.where(is_selected, np.stack([own, mirror]), 0).sum(axis=1)
        differences, sizes = own_sums - mirror_sums, (own_sums + mirror_sums) / 2
        # Among hundreds of pairs some differ by chance, so the bank's total must differ too.
        signs = _find_signs(differences.sum(1), sizes.sum(1), (dispersions * sizes).sum(1))
        _extend_periods(state, bank, hour, hour + 1, signs, differences, sizes, dispersions * sizes)


def _extend_periods(
    state: PairState,
    bank: int,
    start_hour: int,
    end_hour: int,
    bank_effects: Float32Array,
    differences: Float32Array,
    sizes: Float32Array,
    variances: Float32Array,
) -> None:
    """Record the [direction, counterparty] that differ with the sign of `bank_effects`."""
    signs, starts, ends = state.disagreements[bank]
    new_signs = _find_signs(differences, sizes, variances)
    disagrees = new_signs * bank_effects[:, None] > 0
    is_first = disagrees & (new_signs != signs) & (end_hour >= ends)
    signs[is_first], starts[is_first] = new_signs[is_first], start_hour
    ends[disagrees & (new_signs == signs) & (end_hour > ends)] = end_hour


def _find_signs(
    differences: Float32Array, sizes: Float32Array, variances: Float32Array
) -> Float32Array:
    """Return the sign of each significant difference, and 0 for the others."""
    limits = MIN_DEVIATION * np.sqrt(variances + 0.5) + MIN_EFFECT * sizes
    return np.where(np.abs(differences) > limits, np.sign(differences), np.float32(0))
