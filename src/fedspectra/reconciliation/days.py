"""Compares whole days: for full windows, date-only stamps, and faults that began in the history."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from fedspectra.arrays import BoolArray, FloatArray
from fedspectra.reconciliation.comparison import get_shared_effect
from fedspectra.reconciliation.counting import Counts
from fedspectra.reconciliation.daily_faults import (
    MIN_EARLIER_DAYS,
    MIN_LIMIT,
    MIN_ROW_COUNT,
    DailySums,
    Limits,
    fit_limits,
)
from fedspectra.reconciliation.envelopes import FLAGGED
from fedspectra.reconciliation.links import Mirror
from fedspectra.reconciliation.series import (
    COUNTS,
    DAY_COLUMN_COUNT,
    DAY_COUNT,
    DISPERSION,
    EFFECT_UNIT,
    EFFECTS,
    IRREGULAR,
    MARKS,
    UNKNOWN,
    Int32Array,
)

MIN_COVERAGE = 0.5
"""A day is scored once this share of the references has compared it."""
FLAGGED_WEIGHT = 1e-3
"""Banks whose incident changes their counts set the limits only if no other bank has days."""
LATE_ROW_ERROR = 0.003
"""Of the latest day."""
SUSPECT_DEVIATION = 4.0
MAX_SIZE_LEVEL = 10


@dataclass(frozen=True, kw_only=True)
class DailyComparison:
    """The bank's days against those of its references."""

    columns: Int32Array
    size_level: int
    """With `columns`: what the bank publishes, as in `Publication`."""
    names: tuple[str, ...] = ()
    differences: FloatArray | None = None
    sizes: FloatArray | None = None
    """Both are [reference, day, direction], for `names`."""
    limits: Limits | None = None
    sums: DailySums | None = None
    """Of the days that enough references have compared, if they have enough rows."""


def compare_days(
    counts: Counts, indices: Mapping[str, int], mirrors: Mapping[str, Mirror], is_flagged: bool
) -> DailyComparison:
    """Compare the days of `counts`, whose `names` have `indices`, with those of `mirrors`."""
    days, columns = counts.days, np.zeros((DAY_COLUMN_COUNT, DAY_COUNT), np.int32)
    columns[MARKS] = UNKNOWN * ~days.is_known + IRREGULAR.sum()
    if not mirrors:
        return DailyComparison(columns=columns, size_level=0)
    start = days.end - DAY_COUNT
    reported = np.array([each.days.select_periods(start, days.end) for each in mirrors.values()]).mT
    own = np.zeros((len(mirrors), DAY_COUNT, 2), np.float32)
    for row, name in zip(own, mirrors, strict=True):
        if name in indices:
            row[:] = days.values[indices[name]].T
    mirror = reported[..., COUNTS][..., ::-1].astype(np.float32)
    is_known = ((reported[..., MARKS] < UNKNOWN) & days.is_known)[..., None]
    differences, sizes = (own - mirror) * is_known, (own + mirror) / 2 * is_known

    is_compared = reported[..., MARKS] == 0
    effects, dispersions = (
        (reported[..., each] * EFFECT_UNIT).clip(-2, 20).astype(np.float32)
        for each in (EFFECTS, DISPERSION)
    )
    levels, states = np.array([(each.size_level, each.state) for each in mirrors.values()]).T
    peer_sizes = (2.0**levels)[:, None, None].astype(np.float32)
    # Faults at half of the banks would otherwise become what is healthy.
    weights = np.sqrt(peer_sizes) * is_compared[..., None]
    weights[states == FLAGGED] *= FLAGGED_WEIGHT
    limits, is_excluded = None, states == FLAGGED
    if is_compared.any():
        limits = fit_limits(effects, dispersions, weights)
        is_excluded |= _find_suspects(effects, is_compared, peer_sizes, limits, is_excluded)
    totals, total_sizes, own_dispersions = _sum_references(
        differences, sizes, is_excluded, is_flagged
    )

    has_rows = total_sizes.any(axis=1)
    # A day that few references have completed would say little, and change with each of them.
    is_reported = is_known[..., 0].sum(axis=0) >= MIN_COVERAGE * is_known.any(axis=(1, 2)).sum()
    is_published = has_rows & is_reported
    columns[MARKS, is_published] = 0
    columns[EFFECTS] = np.rint(totals / (total_sizes + 1) / EFFECT_UNIT).T * is_published
    columns[DISPERSION] = _round_coarsely(own_dispersions.mean(axis=1) / EFFECT_UNIT) * is_published
    mean_size = total_sizes.sum() / max(2 * has_rows.sum(), 1)
    sums = None
    if limits:
        live_count = max(is_known.any(axis=(1, 2)).sum(), 1)
        is_covered = is_compared.sum(axis=0) >= MIN_COVERAGE * live_count
        order = np.flatnonzero(is_published & is_covered)[::-1]
        variances = limits.errors**2 + (limits.dispersion + 0.01) / (total_sizes + 1) + 0.002**2
        variances[order[:1]] += LATE_ROW_ERROR**2
        is_agreeing = ~is_excluded & is_compared.any(axis=1) & (effects.min(axis=2) < 1).all(axis=1)
        pairs = (each[is_agreeing].swapaxes(0, 1) for each in (differences, sizes))
        fields = totals, total_sizes, limits.common_effects, variances, *pairs
        if total_sizes[order].sum() >= MIN_ROW_COUNT:
            sums = DailySums(start + order, *(each[order] for each in fields))
    return DailyComparison(
        columns=columns,
        size_level=min(round(float(np.log2(mean_size + 1))), MAX_SIZE_LEVEL),
        names=tuple(mirrors),
        differences=differences,
        sizes=sizes,
        limits=limits,
        sums=sums,
    )


def _find_suspects(
    effects: FloatArray,
    is_compared: BoolArray,
    sizes: FloatArray,
    limits: Limits,
    is_flagged: BoolArray,
) -> BoolArray:
    """Return the references whose own `effects` show a fault that is not yet flagged.

    A shared defect moves the healthy banks' effects too, so at most the worse half is returned.
    """
    errors = np.sqrt(limits.errors.min(axis=1) ** 2 + (limits.dispersion + 0.01) / sizes[..., 0])
    excess = np.maximum(np.abs(get_shared_effect(effects)), np.abs(effects).max(axis=2) - 0.7)
    levels = (is_compared * excess / (SUSPECT_DEVIATION * errors + MIN_LIMIT)).max(axis=1)
    ranks = np.argsort(np.where(is_flagged, np.inf, levels), kind="stable").argsort()
    return np.asarray((levels > 1) & (ranks >= max(len(levels) // 2, 2)))


def _sum_references(
    differences: FloatArray, sizes: FloatArray, is_excluded: BoolArray, is_flagged: bool
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the difference, the size and the pairs' dispersion by [day, direction].

    If most banks are flagged, none of their incidents could close. A bank that `is_flagged` is then
    compared with the half of its references that agree best, if those are at least two.
    """
    pair_sizes, distances = sizes.sum(axis=(1, 2)), np.abs(differences.sum(axis=1)).sum(axis=1)
    is_present = pair_sizes > 0
    is_reference = is_present & ~is_excluded
    if is_flagged and is_reference.sum() < 2 < is_present.sum():
        effects = np.where(is_present, distances / (pair_sizes + 1), np.inf)
        is_reference = np.argsort(effects, kind="stable").argsort() <= max(is_present.sum() // 2, 2)
    mean_size = pair_sizes[is_reference].sum() / max(is_reference.sum(), 1)
    weights = (np.minimum(mean_size / (pair_sizes + 1), 1) * is_reference).astype(np.float32)
    # The one reference that disagrees most can be the faulty side itself.
    weights[(weights * distances).argmax()] = 0
    totals, total_sizes = (np.einsum("r,rtd->td", weights, each) for each in (differences, sizes))
    residuals = differences - totals / (total_sizes + 1) * sizes
    if np.count_nonzero(total_sizes.any(axis=1)) > MIN_EARLIER_DAYS:
        residuals -= sizes * (residuals.sum(axis=1) / (sizes.sum(axis=1) + 1))[:, None]
    damping = weights[:, None, None] / (sizes + 20)
    dispersions = (residuals**2 * damping).sum(axis=0) / ((sizes * damping).sum(axis=0) + 1e-3)
    return totals, total_sizes, dispersions


def _round_coarsely(values: FloatArray) -> FloatArray:
    """Return `values` to a quarter of an octave, so that late rows rarely change them."""
    return np.asarray(np.rint(2 ** (np.rint(4 * np.log2(values.clip(0.4, 1e6))) / 4)))
