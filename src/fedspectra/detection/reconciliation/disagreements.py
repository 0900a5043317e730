"""Which counterparties, directions and hours of a flagged bank disagree."""

import numpy as np

from fedspectra.arrays import Float32Array
from fedspectra.detection.reconciliation import days, slots
from fedspectra.detection.reconciliation.state import PairState
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.protocol.totals import DIRECTIONS, HOUR_SECONDS, Disagreement

MIN_DEVIATION = 2.5
MIN_EFFECT = 0.01


def update_disagreements(state: PairState, factors: Float32Array) -> None:
    """Extend `state.disagreements` of each flagged bank, and clear the rest."""
    state.disagreements[state.has_disagreements & ~state.is_flagged] = 0
    state.has_disagreements[:] = state.is_flagged
    for bank in np.flatnonzero(state.is_flagged).tolist():
        if state.has_daily_fault[bank]:
            periods = np.sort(state.days.periods)
            own, mirror = state.days.get_own(periods, bank), state.days.get_mirror(periods, bank)
            sizes = (own + mirror) / 2
            variances = (days.DISPERSION + days.BOUNDARY_DISPERSION) * sizes
            for day, *values in zip(periods, own - mirror, sizes, variances, strict=True):
                _extend_periods(
                    state, bank, 24 * day, 24 * day + 24, state.daily_faults[bank], *values
                )

        periods = np.sort(state.slots.periods[state.slots.is_reported[:, bank]])
        banks = np.full(len(periods), bank)
        rows = slots.compare_counts(
            state, factors, banks, periods, state.slots.get_own(periods, bank)
        )
        rows = rows.exclude_pairs((state.has_excess | state.is_flagged)[rows.indices, ::-1])
        dispersions = slots.compute_dispersions(state)[bank, :, None]
        hours = (periods + state.clock_offsets[bank]) * SLOT_SECONDS // HOUR_SECONDS
        for hour in np.unique(hours):
            differences, sizes = (
                each[hours == hour].sum(axis=0) for each in (rows.differences, rows.sizes)
            )
            # Among hundreds of pairs some differ by chance, so the bank's total must differ too.
            signs = _find_signs(differences.sum(1), sizes.sum(1), (dispersions * sizes).sum(1))
            _extend_periods(
                state, bank, hour, hour + 1, signs, differences, sizes, dispersions * sizes
            )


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
