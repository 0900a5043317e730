"""The extra error of a statistic after a routine beside closed hours did not run at its usual time.

A boundary is a run of boundary slots: the 90 minutes after an opening or before a closing time.
Boundaries are numbered from the Unix epoch, and a slot has the number of the nearest one.
"""

from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.slots import DAY_SECONDS

_WEEK_SECONDS = 7 * DAY_SECONDS
_BIN_SECONDS = 1800
_MAX_DELAY = 2
"""The number of boundaries by which a routine may be postponed."""
_NOISE_MULTIPLE = 5
"""The standard errors that the excess of a routine needs at one boundary."""
_MIN_EXCESS_SHARE = 1 / 3
"""A routine has run at a boundary that has this share of its usual excess rate."""
_MAX_WEEKLY_COUNT = 2
"""A routine at more boundaries of the week is daily, and a holiday does not postpone it."""
_PRIOR_EXPOSURE = 10.0
"""It is added to each exposure, so that a few rows give no rate."""


class Routines(msgspec.Struct, kw_only=True):
    """One statistic's usual excess at each boundary of the week, and its latest sums."""

    split_times: tuple[float, ...]
    """Sorted seconds of the week: the midpoints between consecutive boundaries."""
    base_rate: float
    """The rate of the slots outside the boundaries."""
    usual_values: Float64Array
    """`[boundary of the week, 3]`: the excess rate, its largest value in a half hour, and the
    exposure that shows a skipped routine. All are 0 at a boundary without a routine."""
    first_number: int
    """The first boundary that the history has completely."""
    sums: dict[int, tuple[float, float]] = {}
    """The excess and the exposure of the last boundaries, by number."""

    @classmethod
    def fit(
        cls,
        moments: Moments,
        edges: Float64Array,
        is_nearby: BoolArray,
        is_healthy: BoolArray,
        split_times: tuple[float, ...],
    ) -> Self | None:
        """Return the routines that most weeks of a history have, or None without any.

        `is_nearby` selects the boundary and margin slots between `edges`. Only the slots of
        `is_healthy` count. `split_times` is the result of `find_split_times`.
        """
        if not split_times:
            return None
        is_inner, is_used = is_healthy & ~is_nearby, is_healthy & is_nearby & (moments.exposure > 0)
        rate = float(moments.total[is_inner].sum() / max(moments.exposure[is_inner].sum(), 1))
        variances = np.where(
            moments.variance > 0, moments.variance, max(rate, 0) * moments.exposure
        )
        values = np.stack([moments.total - rate * moments.exposure, moments.exposure, variances])
        numbers, count = _number_boundaries(edges, split_times), len(split_times)
        usual_values = np.zeros((count, 3))
        for index in range(count):
            samples = []
            for number in np.unique(numbers[is_used & (numbers % count == index)]):
                is_selected = is_used & (numbers == number)
                sample = _measure_routine(values[:, is_selected], edges[:-1][is_selected])
                # A routine that is absent from the last boundaries may still run.
                if sample or number < numbers[-1] - _MAX_DELAY:
                    samples.append(sample)
            found = [each for each in samples if each]
            if 2 * len(found) > len(samples):
                usual_values[index] = np.median(found, axis=0)
        if not (routine_count := np.count_nonzero(usual_values[:, 0])):
            return None
        usual_values[:, 2] *= 0.5 * (routine_count > _MAX_WEEKLY_COUNT)
        return cls(
            split_times=split_times,
            base_rate=rate,
            usual_values=usual_values,
            first_number=int(numbers[np.argmax(moments.exposure > 0)]) + 1,
        )

    def track_errors(
        self, moments: Moments, edges: Float64Array, is_nearby: BoolArray
    ) -> Float64Array:
        """Return, per slot between `edges`, the peak excess rate of any routine that is overdue.

        The `moments` of the slots that `is_nearby` selects are added to `sums`.
        """
        numbers, errors = _number_boundaries(edges, self.split_times), np.zeros(len(is_nearby))
        for number in np.unique(numbers[is_nearby]).tolist():
            is_selected = is_nearby & (numbers == number)
            errors[is_selected] = max(
                self._get_overdue_error(due, number) for due in range(number - _MAX_DELAY, number)
            )
            exposure = float(moments.exposure[is_selected].sum())
            excess = float(moments.total[is_selected].sum()) - self.base_rate * exposure
            earlier_excess, earlier_exposure = self.sums.get(number, (0.0, 0.0))
            self.sums[number] = earlier_excess + excess, earlier_exposure + exposure
            self.first_number = max(self.first_number, number - _MAX_DELAY)
        self.sums = {key: value for key, value in self.sums.items() if key >= self.first_number}
        return errors

    def _get_overdue_error(self, due_number: int, number: int) -> float:
        """Return the peak rate of the routine of the boundary `due_number`, or 0 if it has run
        before the boundary `number`."""
        usual_rate, peak_rate, min_exposure = self.usual_values[due_number % len(self.split_times)]
        sums = [self.sums.get(each, (0.0, 0.0)) for each in range(due_number, number)]
        rate = max(excess / (exposure + _PRIOR_EXPOSURE) for excess, exposure in sums)
        is_observed = due_number >= self.first_number and sums[0][1] >= min_exposure
        return float(peak_rate) if is_observed and rate < _MIN_EXCESS_SHARE * usual_rate else 0.0


def find_split_times(edges: Float64Array, is_boundary: BoolArray) -> tuple[float, ...]:
    """Return `Routines.split_times`, given the boundary slots with rows between `edges`."""
    middles = (edges[:-1] + edges[1:])[is_boundary] / 2
    times = np.unique(middles % _WEEK_SECONDS // SLOT_SECONDS) * SLOT_SECONDS
    gaps = np.diff(times, append=times[:1] + _WEEK_SECONDS)
    return tuple(np.sort((times + gaps / 2)[gaps > 2 * _BIN_SECONDS] % _WEEK_SECONDS).tolist())


def _number_boundaries(edges: Float64Array, split_times: tuple[float, ...]) -> NDArray[np.intp]:
    """Return the number of the boundary that is nearest to each slot between `edges`."""
    weeks, times = np.divmod((edges[:-1] + edges[1:]) / 2, _WEEK_SECONDS)
    return np.asarray(weeks * len(split_times) + np.searchsorted(split_times, times), np.intp)


def _measure_routine(values: Float64Array, times: Float64Array) -> tuple[float, ...]:
    """Return one boundary's excess rate, peak rate and exposure, or () if the excess is noise.

    `values` is `[3, slot]`: the excess, the exposure and the variance of the slots at `times`.
    """
    excess, exposure, variance = values.sum(axis=1)
    if excess <= _NOISE_MULTIPLE * np.sqrt(variance + 1):
        return ()
    bins = ((times - times.min()) // _BIN_SECONDS).astype(np.intp)
    rates = np.bincount(bins, values[0]) / (np.bincount(bins, values[1]) + _PRIOR_EXPOSURE)
    return excess / (exposure + _PRIOR_EXPOSURE), rates.max(), exposure
