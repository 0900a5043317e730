"""Compares whole days: for full windows, date-only stamps, and rails that settle slowly."""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import Float32Array, Int64Array
from fedspectra.detection.reconciliation.effects import estimate_effects
from fedspectra.detection.reconciliation.state import DAY_SPANS, NEVER, PairState
from fedspectra.protocol.evidence import SLOTS_PER_DAY

PAIR_ERROR = 0.02
DISPERSION = 0.05
BOUNDARY_DISPERSION = 0.5
"""Variance per row of one day, from transfers that are in flight at the ends of a span."""
UNKNOWN_OFFSET_DAYS = 0.25
SWING_FACTOR = 3.0
"""A long weekend holds back three days of batches."""


class DailyEffects(NamedTuple):
    """One bank's effects over each of `DAY_SPANS`. The arrays are [span, direction]."""

    days: Int64Array
    """The days that enough counterparties have too, latest first."""
    effects: Float32Array
    margins: Float32Array
    """How far chance, the bank's time zone and its settlement delays can move an effect."""
    variation: float
    """How far the two directions move apart from day to day, which shows settlement delays."""
    swings: Float32Array
    """[direction]: the rows that the bank both lacks on some day and exceeds on another."""


def measure_days(
    state: PairState, bank: int, days: Int64Array, own: Float32Array
) -> DailyEffects | None:
    """Compare `own` [day, direction, counterparty] of `bank` with the stored days of the others.

    Return None if they have no day in common.
    """
    is_usable = np.isin(days, [*state.days.list_covered_periods()]) & (own >= 0).any(axis=(1, 2))
    if not is_usable.any():
        return None
    days, own = days[is_usable][::-1], own[is_usable][::-1]
    mirror = state.days.get_mirror(days, bank)
    mirror[:, :, state.is_flagged | state.has_daily_fault] = np.nan
    sizes = np.fmax((own + mirror) / 2, 0)
    differences = 2 * (np.fmin(own, 2 * sizes) - sizes)  # 0 if either side is NaN.
    asymmetries = np.diff(differences.sum(axis=2) / (sizes.sum(axis=2) + 1)) / 2
    variation = np.abs(asymmetries - np.sort(asymmetries, axis=0)[len(days) // 2]).mean()

    totals = differences.sum(axis=2)
    swings = np.minimum(totals.max(axis=0), -totals.min(axis=0)).clip(min=0)

    spans = np.minimum(DAY_SPANS, len(days))
    differences, sizes = (
        np.stack([values[:span].sum(axis=0) for span in spans]) for values in (differences, sizes)
    )
    dispersions = (DISPERSION + BOUNDARY_DISPERSION / spans[:, None, None]).astype(np.float32)
    effects, variances = estimate_effects(differences, sizes, dispersions, PAIR_ERROR)
    offset_days = abs(state.clock_offsets[bank]) / SLOTS_PER_DAY
    if state.fitted_lags[bank] == NEVER:
        offset_days = UNKNOWN_OFFSET_DAYS
    errors = np.sqrt(dispersions[:, 0] / (sizes.sum(axis=2) + 1e-3)) + np.sqrt(variances)
    margins = 2 * errors + offset_days / spans[:, None]
    in_flight = SWING_FACTOR * np.maximum(swings, state.daily_swings[bank])
    margins += in_flight / (sizes.sum(axis=2) + 1e-3)
    return DailyEffects(days, effects, margins, float(variation), swings)


def get_shared_effect(effects: Float32Array) -> Float32Array:
    """Return the part that all of `effects` on the last axis have: 0 if their signs differ."""
    return np.asarray(np.maximum(effects.min(axis=-1), 0) + np.minimum(effects.max(axis=-1), 0))
