"""Decides whether the bank's differences over whole days are a fault.

Healthy records differ by rejections, unexported products and settlement delays. How much is read
from the references' own daily effects, at quantiles that a defect at a tenth of them hardly moves.
"""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import FloatArray, Int64Array
from fedspectra.reconciliation.comparison import compute_weighted_median, get_shared_effect

CLOSING_LEVEL = 0.8
MIN_LIMIT = 0.012
MAX_LIMIT = 0.3
"""No unexported product is assumed to be larger."""
LIMIT_PER_SQUARED_DISPERSION = 100.0
SPREAD_FACTOR = 5.0
CHANGE_DEVIATION = 4.0
"""The standard errors by which the latest days must differ from earlier ones in both directions."""
MIN_CHANGE_DAYS = 7
"""Over a week, the transfers in flight at its two ends nearly cancel."""
MIN_EARLIER_DAYS = 2
MIN_ROW_COUNT = 50
UNIFORM_LIMITS = (0.2, 0.018)
"""The largest healthy deficit and excess that nearly all pairs share. No unexported product of
the bank explains an excess, and its references' would differ from pair to pair."""
UNIFORM_LIMIT_PER_PAIR = 0.25
MIN_PAIR_COUNT, MIN_PAIR_SIZE = 5, 30
SILENT_PAIR_COUNT = 2.5
IN_FLIGHT_ERROR = 0.5
MAX_FLIGHT_DAYS = 4
LOST_DIRECTION_EFFECT = -1.85
"""No holiday holds back this much of one direction."""


class Limits(NamedTuple):
    """What is healthy among the bank's references."""

    common_effects: FloatArray
    """[day, direction]: the median bank's rows in flight. `errors` is the spread around it."""
    errors: FloatArray
    dispersion: float
    lasting_effect: float
    """The largest that is healthy."""


class DailySums(NamedTuple):
    """The bank's rows against its references' by [day, direction], latest day first."""

    days: Int64Array
    differences: FloatArray
    sizes: FloatArray
    common_effects: FloatArray
    variances: FloatArray
    """Of a healthy bank's effect."""
    pair_differences: FloatArray
    pair_sizes: FloatArray
    """Both are [day, reference, direction], for the references that agree with their own."""

    def compute_effects(self, day_count: int) -> FloatArray:
        """Return the effect of the latest `day_count` days, by direction."""
        return np.asarray(self.differences[:day_count].sum(0) / (self.sizes[:day_count].sum(0) + 1))


class DailyNorm(NamedTuple):
    """What `find_fault` tolerates."""

    limits: Limits
    offset_days: float
    """How far the bank's midnight is from its references'."""
    accepted_effects: FloatArray
    normal_effects: FloatArray | None
    """A slow average of the effect of all days while the bank is healthy."""


class DailyFault(NamedTuple):
    """The strongest disagreement in `DailySums`. A level of 1 is the largest healthy one."""

    level: float
    effects: FloatArray
    """[direction]"""
    first_day: int
    last_day: int

    @property
    def sign_index(self) -> int:
        """The index in `Signs`: 0 for missing rows, and 1 for extra ones."""
        return int(self.effects.sum() > 0)


def fit_limits(effects: FloatArray, dispersions: FloatArray, weights: FloatArray) -> Limits:
    """Return the limits from banks' `effects` [bank, day, direction] and `dispersions` [bank, day].

    `weights` [bank, day, 1] is 0 where a bank has not compared the day.
    """
    medians = compute_weighted_median(effects, weights)
    residuals = effects - medians
    residuals -= compute_weighted_median(residuals.swapaxes(0, 1), weights.swapaxes(0, 1))[:, None]
    dispersion = float(compute_weighted_median(dispersions.ravel(), weights.ravel()))
    shared = get_shared_effect((effects * weights).sum(axis=1) / (weights.sum(axis=1) + 1e-9))
    spread = compute_weighted_median(np.abs(shared), weights.max(axis=(1, 2)))
    # Counts cannot tell a lasting drop from an unexported product. Such products are assumed
    # wherever records differ in other ways too.
    limit = SPREAD_FACTOR * spread + LIMIT_PER_SQUARED_DISPERSION * dispersion**2
    return Limits(
        # One bank's debits in flight are another's credits, so the rest is the trace of a fault.
        common_effects=medians - get_shared_effect(medians)[:, None],
        errors=1.48 * compute_weighted_median(np.abs(residuals), weights),
        dispersion=dispersion,
        lasting_effect=float(np.clip(limit, MIN_LIMIT, MAX_LIMIT)),
    )


def find_fault(daily: DailySums, norm: DailyNorm) -> DailyFault:
    """Return the strongest of: a lasting difference, and a change of all or the latest days."""
    day_count, variances, accepted = len(daily.days), daily.variances, norm.accepted_effects
    by_day = daily.differences / (daily.sizes + 1) - daily.common_effects

    def remove_accepted(effects: FloatArray) -> FloatArray:
        """Also return 0 for a fault that the latest day rules out."""
        is_present = np.sign(effects) * by_day[0] + 3 * np.sqrt(variances[0]) >= np.abs(effects) / 2
        excess = effects - effects.clip(np.minimum(accepted, 0), np.maximum(accepted, 0))
        return np.asarray(excess * is_present)

    effects, margins = (
        remove_accepted(daily.compute_effects(day_count)),
        _compute_margins(daily, norm),
    )
    limit, shared = norm.limits.lasting_effect, abs(get_shared_effect(effects))
    candidates = [(shared / (limit + margins.min()), effects, day_count)]
    for mask, level in zip(
        np.eye(2, dtype=np.float32), np.abs(effects) / (2 * limit + 2 * margins), strict=True
    ):
        candidates.append((level, np.multiply(effects, mask), day_count))
    # A bank that was down all day has no debits on either side, and books its credits later.
    is_active = (daily.sizes[0] > MIN_ROW_COUNT) & (daily.sizes[0, ::-1] > MIN_ROW_COUNT / 5)
    latest = remove_accepted(daily.compute_effects(1)) * is_active
    candidates.append((latest.min() / LOST_DIRECTION_EFFECT, latest * (latest < -1), 1))
    if day_count >= MIN_CHANGE_DAYS and norm.normal_effects is not None:
        change = abs(get_shared_effect(np.append(effects, effects - norm.normal_effects)))
        candidates.append((change / (MIN_LIMIT + limit / 10 + margins.min()), effects, day_count))

    if day_count > MIN_EARLIER_DAYS:
        uniform, pair_count = _compute_uniform_effects(daily)
        # Rows in flight at the two ends of the days are in all pairs too, but not in a typical day.
        typical = compute_weighted_median(by_day, 1 / variances)
        shared = get_shared_effect(np.append(remove_accepted(uniform), 2 * typical))
        uniform_limit = UNIFORM_LIMITS[int(shared > 0)] + UNIFORM_LIMIT_PER_PAIR / pair_count
        candidates.append((abs(shared) / uniform_limit, effects, day_count))
        if accepted.min() >= 0:
            candidates.append((*_measure_silences(daily), day_count))
        # The first axis is the number of days since the onset.
        is_later = np.tri(day_count - MIN_EARLIER_DAYS, day_count, dtype=np.bool_)[..., None]
        weights = np.stack([is_later, ~is_later]) / variances
        precisions = weights.sum(axis=2)
        later, earlier = means = (weights * by_day).sum(axis=2) / precisions
        misfits = (weights * (by_day - means[:, :, None]) ** 2)[1].sum(axis=1)
        inflations = np.maximum(misfits / ((~is_later).sum(axis=1) - 1), 1)
        # Banks differ in how many of their rows are in flight, as over a weekend.
        common = (weights[0] * daily.common_effects).sum(axis=1) / precisions[0]
        errors = np.sqrt(
            (1 / precisions).sum(axis=0) * inflations
            + (earlier / 4) ** 2
            + (IN_FLIGHT_ERROR * common) ** 2
        )
        bounds = remove_accepted(later), later - earlier, _compute_net_effects(daily, len(later))
        changes = get_shared_effect(np.stack(bounds, axis=-1))
        levels = np.abs(get_shared_effect(changes / errors)) / CHANGE_DEVIATION
        onset = int(levels.argmax())
        # The day of the onset is partly healthy, so the later days alone can show a larger effect.
        estimates = later[max(onset - 1, 0) : onset + 1] - earlier[onset]
        effects = estimates[(np.sign(estimates[-1].sum()) * estimates.sum(axis=1)).argmax()]
        candidates.append((levels[onset], effects, onset + 1))
    level, effects, span = max(candidates, key=lambda candidate: candidate[0])
    return DailyFault(float(level), effects, int(daily.days[span - 1]), int(daily.days[0]))


def find_new_fault(
    strongest: DailyFault,
    daily: DailySums,
    norm: DailyNorm,
    explained_days: tuple[int, int],
    open_signs: tuple[bool, bool],
) -> DailyFault | None:
    """Return the result of a stream's `daily` without the faults that its incidents explain.

    A fault that has had an incident of its own must not open a second one, nor hide a later one.
    Return None if no day remains. `strongest` is from `find_fault`, and the last two arguments
    are from `IncidentSummary`.
    """
    fault, rest = strongest, daily
    while fault.level >= CLOSING_LEVEL and fault.first_day <= explained_days[fault.sign_index]:
        explained_day = explained_days[fault.sign_index]
        is_kept = (rest.days < fault.first_day) | (rest.days > explained_day)
        rest = DailySums._make(each[is_kept] for each in rest)
        if fault.last_day <= explained_day or rest.sizes.sum() < MIN_ROW_COUNT:
            break
        fault = find_fault(rest, norm)
    else:
        return fault
    if not open_signs[strongest.sign_index]:
        return None
    if (remaining := _find_remaining_fault(daily, norm, strongest)).level < CLOSING_LEVEL:
        return remaining
    # A level of 1 neither opens nor ends an alarm, and updates the rate of an open one.
    return strongest._replace(level=1.0)


def _find_remaining_fault(daily: DailySums, norm: DailyNorm, fault: DailyFault) -> DailyFault:
    """Return the result of `daily` without its worst days if the latest day rules out half of their
    effect, and else `fault`. A short fault's mean over many days is too small to be ruled out."""
    sizes = daily.sizes @ np.abs(np.sign(fault.effects)) + 1
    effects = daily.differences @ np.sign(fault.effects) / sizes
    if max(effects[0], 0) + 3 * np.sqrt(daily.variances[0].max()) >= effects.max() / 2:
        return fault
    remaining = DailySums._make(each[effects < effects.max() / 2] for each in daily)
    return find_fault(remaining, norm) if remaining.sizes.sum() >= MIN_ROW_COUNT else fault


def _compute_uniform_effects(daily: DailySums) -> tuple[FloatArray, int]:
    """Return the effect of all days that nearly all large pairs reach, and their number.

    That is the tercile nearer to 0, less its distance from the other.
    """
    differences, sizes = daily.pair_differences.sum(axis=0), daily.pair_sizes.sum(axis=0)
    is_large = sizes.min(axis=1) >= MIN_PAIR_SIZE
    if (count := int(is_large.sum())) < MIN_PAIR_COUNT:
        return np.zeros(2), MIN_PAIR_COUNT
    low, high = np.quantile(differences[is_large] / sizes[is_large], (1 / 3, 2 / 3), axis=0)
    return (2 * low - high).clip(0) + (2 * high - low).clip(max=0), count


def _measure_silences(daily: DailySums) -> tuple[float, FloatArray]:
    """Return the level and the effects of the pairs of which the bank has no row on any day."""
    differences, sizes = daily.pair_differences.sum(axis=0), daily.pair_sizes.sum(axis=0)
    is_silent = ((differences == -2 * sizes) & (2 * sizes >= MIN_PAIR_SIZE)).all(axis=1)
    effects = differences[is_silent].sum(axis=0) / (sizes.sum(axis=0) + 1)
    return np.count_nonzero(is_silent) / SILENT_PAIR_COUNT, effects


def _compute_net_effects(daily: DailySums, count: int) -> FloatArray:
    """Return twice the effect of the latest 1 to `count` days that the days before do not offset.

    A bank that books a transfer days before its counterparty has a surplus, and later a deficit.
    """
    effects = daily.differences[count - 1 :] / (daily.sizes[count - 1 :] + 1)
    usual = get_shared_effect(np.median(effects, axis=0))
    totals = np.cumsum(daily.differences - usual * daily.sizes, axis=0)
    stops = np.minimum(np.arange(count)[:, None] + np.arange(MAX_FLIGHT_DAYS), len(totals) - 1)
    return np.asarray(2 * get_shared_effect(totals[stops].mT) / (daily.sizes.cumsum(0)[:count] + 1))


def _compute_margins(daily: DailySums, norm: DailyNorm) -> FloatArray:
    """Return by direction how far chance, time zones and settlement move the effect of all days."""
    # Rows that the bank lacks on one day and exceeds on another are in flight.
    in_flight = np.minimum(daily.differences.max(axis=0), -daily.differences.min(axis=0)).clip(0)
    sizes = daily.sizes.sum(axis=0) + 1
    errors = np.sqrt((norm.limits.dispersion + 0.01) / sizes)
    return np.asarray(3 * errors + 3 * in_flight / sizes + norm.offset_days / len(daily.days))
