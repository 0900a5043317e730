"""The one standardization: from each statistic's sums per slot to its deviations.

A bank's usual rates and errors are fitted so that its own history would raise no alarm.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.detection.statistic import Statistic
from fedspectra.detection.stream_parameters import STREAM_PARAMETERS as PARAMETERS
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.measures import MEASURE_TYPES, STATISTIC_INDICES, STATISTICS
from fedspectra.signature.stream.measures.base import Moments
from fedspectra.signature.stream.rows import Rows

MIN_HISTORY_SLOT_COUNT = SLOTS_PER_DAY
SUMMARY_DTYPE = np.dtype(
    [
        ("start", np.float64),
        ("end", np.float64),
        # By statistic, stratum and sum of `Moments`. Without strata, the second is empty.
        ("moments", np.float32, (len(STATISTICS), 2, 3)),
        ("ages", np.uint16, len(STATISTICS)),
    ]
)
Summaries = NDArray[np.void]
"""An array of `SUMMARY_DTYPE`, in slot order."""

_ONSET_MARGIN = 3 * SLOT_SECONDS
_SEGMENT_COUNT = 6
_BLOCK_SLOT_COUNT = 6
_SCALE_STEP = 1.03
_MAX_DEVIATION = 10.0
_MIN_VARIANCES = np.array([0.25 if each.is_rare_count else 1.0 for each in MEASURE_TYPES])


class Deviations(NamedTuple):
    """`[slot, statistic]` arrays."""

    values: Float64Array
    """NaN where the statistic has no exposure or no baseline."""
    rates: Float64Array
    standard_errors: Float64Array
    recent_means: Float64Array
    """Moving averages of `values`."""
    ages: NDArray[np.uint16]


class Baseline(msgspec.Struct, frozen=True):
    """`[statistic, stratum]` arrays. The deviation of a slot is

    (total - rate * exposure) / scale / sqrt(floor + sampling variance + (tolerance * exposure)^2).

    The floor is 1. For a rare count it is a quarter of the numerator, from 0.25 to 1, which gives
    the Poisson deviation `2 * sqrt(count)` of a few rows where none were expected.
    """

    rates: Float64Array
    """NaN if the history is too short."""
    tolerances: Float64Array
    scales: Float64Array
    """By statistic alone."""

    @classmethod
    def fit(cls, summaries: Summaries, ceilings: Mapping[str, float]) -> Self:
        """Fit the baseline to healthy `summaries`. A rate is at most its one of `ceilings`."""
        moments = summaries["moments"].astype(np.float64)
        shape = moments.shape[1:3]
        baseline = cls(np.full(shape, np.nan), np.zeros(shape), np.ones(shape[0]))
        if len(summaries) >= MIN_HISTORY_SLOT_COUNT:
            for cell in np.ndindex(shape):
                fitted = _fit_rate(moments[:, *cell], STATISTICS[cell[0]].min_error)
                baseline.rates[cell], baseline.tolerances[cell] = fitted
        for index, statistic in enumerate(STATISTICS):
            if not statistic.has_baseline:
                baseline.rates[index] *= 0
                baseline.tolerances[index] = 0
            baseline.rates[index] = np.maximum(baseline.rates[index], MEASURE_TYPES[index].min_rate)
            baseline.tolerances[index] = np.hypot(baseline.tolerances[index], statistic.min_error)
        deviations = baseline.standardize(summaries, np.zeros(shape)).values
        for index, statistic in enumerate(STATISTICS):
            ceiling = ceilings.get(statistic.name)
            if statistic.is_verdict:
                baseline.rates[index, 0] = baseline.tolerances[index, 0] = 0
            elif ceiling is not None and not baseline.rates[index, 0] <= ceiling:
                baseline.rates[index, 0] = ceiling
                baseline.tolerances[index] = math.hypot(ceiling / 3, statistic.min_error)
            else:
                values, proxy = deviations[:, index], MEASURE_TYPES[index].backtest_proxy
                if proxy:
                    values = np.where(
                        np.isnan(values), deviations[:, STATISTICS.index(proxy)], values
                    )
                baseline.scales[index] = _fit_scale(values, statistic)
        return baseline

    def standardize(self, summaries: Summaries, stratum_means: Float64Array) -> Deviations:
        """Return the deviations of consecutive `summaries`.

        A fault moves both strata, so one that has recently deviated much more is left out.
        `stratum_means`, `[statistic, stratum]`, has those recent deviations and is advanced.
        """
        parameters = (self.rates, self.tolerances, self.scales, _MIN_VARIANCES)
        moments = summaries["moments"].astype(np.float64)
        values, rates, errors, means = _standardize(*parameters, moments, stratum_means)
        return Deviations(values, rates, errors, means, summaries["ages"])


def create_summaries(rows: Rows, moments: Mapping[str, Moments]) -> Summaries:
    """Return the summaries of the slots of `rows`, given their `moments` by statistic."""
    summaries = np.zeros(rows.slots.count, SUMMARY_DTYPE)
    summaries["start"], summaries["end"] = rows.slots.edges[:-1], rows.slots.edges[1:]
    target, ages = summaries["moments"].transpose(1, 3, 2, 0), summaries["ages"]
    for name, values in moments.items():
        index, strata = STATISTIC_INDICES[name], slice(values.total.ndim)
        ages[:, index] = np.maximum(values.age, 0)
        for field, value in enumerate(values[:3]):
            target[index, field, strata] = value
    return summaries


def reorder_summaries(stored: Summaries, names: Sequence[str]) -> Summaries:
    """Return the summaries `stored`, which are by the statistics `names`, by the present ones."""
    summaries = np.zeros(len(stored), SUMMARY_DTYPE)
    summaries["start"], summaries["end"] = stored["start"], stored["end"]
    for name in STATISTIC_INDICES.keys() & names:
        for field in ("moments", "ages"):
            summaries[field][:, STATISTIC_INDICES[name]] = stored[field][:, names.index(name)]
    return summaries


def find_healthy_slots(
    starts: Float64Array, ends: Float64Array, incidents: Sequence[Incident]
) -> BoolArray:
    """Return whether each slot belongs in the baseline.

    It does unless it overlaps an incident, or precedes a change that an operator has accepted.
    """
    is_healthy = np.ones(len(starts), np.bool_)
    for incident in incidents:
        if incident.started_at is None:
            continue
        if incident.is_accepted:
            is_healthy &= starts >= incident.started_at
        else:
            ended_at = np.inf if incident.ended_at is None else incident.ended_at
            is_healthy &= (ends < incident.started_at - _ONSET_MARGIN) | (starts > ended_at)
    return is_healthy


def _fit_rate(moments: Float64Array, max_rise: float) -> tuple[float, float]:
    """Return the usual rate of `[slot, field]` `moments`, and its variation beyond sampling noise.

    Both are medians over segments. The rate is at most `max_rise` above that of the older half, so
    that a fault that began in the history is not taken for usual.
    """
    moments = moments[moments[:, 1] > 0]
    if len(moments) < PARAMETERS.min_exposed_slot_count:
        return math.nan, 0.0
    moments = moments[len(moments) % (_SEGMENT_COUNT * _BLOCK_SLOT_COUNT) :]
    blocks = moments.reshape(_SEGMENT_COUNT, -1, _BLOCK_SLOT_COUNT, 3).sum(axis=2)
    totals, exposures, variances = blocks.transpose(2, 0, 1)
    rates = totals.sum(axis=1, keepdims=True) / exposures.sum(axis=1, keepdims=True)
    excess = (totals - rates * exposures) ** 2 - variances - np.maximum(rates, 0) * exposures
    variance = np.sort(excess.sum(axis=1) / (exposures**2).sum(axis=1))[_SEGMENT_COUNT // 2 - 1]
    rate = min(np.median(rates), np.median(rates[: _SEGMENT_COUNT // 2]) + max_rise)
    return float(rate), 2 * math.sqrt(max(variance, 0))


def _fit_scale(deviations: Float64Array, statistic: Statistic) -> float:
    """Return the smallest divisor of a history's `deviations` that passes the backtest."""
    deviations, scale = statistic.backtest_margin * deviations[~np.isnan(deviations)], 1.0
    limit = PARAMETERS.backtest_level * statistic.threshold
    while _find_peak(deviations / scale, statistic.drift, statistic.max_deviation) > limit:
        scale *= _SCALE_STEP
    return scale


@compile_kernel
def _find_peak(deviations: Float64Array, drift: float, max_deviation: float) -> float:
    """Return the largest total of a cumulative sum, except in a rise that lasts until the end."""
    total = peak = completed_peak = 0.0
    for deviation in deviations:
        total = max(total + min(max(deviation, -max_deviation), max_deviation) - drift, 0.0)
        peak = max(peak, total)
        if total < 0.5 * peak:
            completed_peak = peak
    return completed_peak


@compile_kernel
def _find_excess(values: Float64Array, max_excess: float) -> int:
    """Return the stratum whose one of the two `values` is far above the other, or else -1."""
    for stratum in range(2):
        other = values[1 - stratum]
        if values[stratum] > 2 * other * (other > 0) + max_excess:
            return stratum
    return -1


@compile_kernel
def _standardize(
    rates: Float64Array,
    tolerances: Float64Array,
    scales: Float64Array,
    min_variances: Float64Array,
    moments: Float64Array,
    stratum_means: Float64Array,
) -> Float64Array:
    """Return the fields of `Deviations`, from `[slot, statistic, stratum, field]` `moments`."""
    results, deviations = np.full((4, len(moments), len(rates)), np.nan), np.empty(2)
    for slot in range(len(moments)):
        for index, means in enumerate(stratum_means):
            for stratum in range(2):
                total, exposure, variance = moments[slot, index, stratum]
                rate, spread = rates[index, stratum], tolerances[index, stratum] * exposure
                error = math.sqrt(1 + variance + max(rate, 0.0) * exposure + spread**2)
                deviations[stratum] = (total - rate * exposure) / error
                if exposure > 0 and not math.isnan(rate):
                    bounded = min(max(deviations[stratum], -1.5), _MAX_DEVIATION)
                    means[stratum] += (1 - PARAMETERS.stratum_memory) * (bounded - means[stratum])
            excluded = _find_excess(deviations, PARAMETERS.max_stratum_excess)
            if excluded < 0 and not math.isnan(deviations.sum()):
                excluded = _find_excess(means, PARAMETERS.max_stratum_mean_excess)
            residual = exposure = variance = spread = mean = 0.0
            for stratum in range(2):
                sums, rate = moments[slot, index, stratum], rates[index, stratum]
                if stratum != excluded and not math.isnan(rate):
                    residual, exposure = residual + sums[0] - rate * sums[1], exposure + sums[1]
                    variance += sums[2] + max(rate, 0.0) * sums[1]
                    spread += tolerances[index, stratum] * sums[1]
                    mean = max(mean, means[stratum])
            if exposure > 0:
                floor = min(max(residual / 4, min_variances[index]), 1.0)
                error = scales[index] * math.sqrt(floor + variance + spread**2)
                results[0, slot, index] = residual / error
                results[1, slot, index] = residual / exposure
                results[2, slot, index] = error / exposure
                results[3, slot, index] = mean / scales[index]
    return results
