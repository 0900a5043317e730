"""A sudden fall of every kind of rows by the same share, as when an export loses random rows.

Business changes gradually, or at night, or for one direction or range of amounts.
"""

import math

import msgspec
import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.signature.stream.calendar import Calendar
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.slots import is_night

_CLASS_COUNT = 4
_REFERENCE_SLOT_COUNT = 12
_FALL_SLOT_COUNTS = (1, 2, 3, 6, 12)
_MIN_FALL_SLOT_COUNT = 3
_EARLIER_SLOT_COUNT = 4 * _REFERENCE_SLOT_COUNT
_KEPT_SLOT_COUNT = _EARLIER_SLOT_COUNT + _FALL_SLOT_COUNTS[-1]
_LEVEL_ERROR = 0.05
"""The usual relative change of a bank's volume within half an hour, beyond sampling noise."""
_MIN_THRESHOLD, _HISTORY_MARGIN = 5.0, 2.0
_MAX_LEVEL = 1.2
"""A fall to this multiple of the calendar is the end of a surge."""
_MAX_SPREAD = 1.3
"""So is a fall from this multiple of a recent level."""
_EMPTY_SHARE = 0.15
_MIN_LOST_SHARE = 0.35
"""It is assumed for a fall whose start was not observed."""
_PENDING_DELIVERY_COUNT = 4
"""A fall that has opened no incident after this many deliveries is forgotten."""


class Thinning(msgspec.Struct):
    """What the test carries from one delivery to the next."""

    threshold: float = math.inf
    """The deviation from which a fall is reported."""
    slots: Float64Array = msgspec.field(
        default_factory=lambda: np.zeros((_KEPT_SLOT_COUNT, _CLASS_COUNT + 2))
    )
    """The last rows of the argument of `measure_slots`."""
    level: float = 0.0
    """Rows over the calendar's rows before the reported fall; 0 if there is none."""
    lost_share: float = 0.0
    delivery_count: int = 0

    def record_delivery(self, is_alarmed: bool) -> None:
        """Forget a fall that has not become evidence of an incident, such as a common one."""
        self.delivery_count += 1
        if not is_alarmed and self.delivery_count > _PENDING_DELIVERY_COUNT:
            self.level = 0.0

    def measure_slots(
        self, slots: Float64Array, is_alarmed: BoolArray, is_healthy: BoolArray
    ) -> Moments:
        """Estimate the lost rows. The first call has the history, and sets the threshold.

        Args:
            slots: The result of `tabulate_slots`.
            is_alarmed: Per slot: whether it is in an open incident with this test as evidence.
            is_healthy: Per slot: whether it is known to be in no incident.
        """
        all_slots = np.ascontiguousarray(np.concatenate([self.slots, slots]))
        self.slots, falls = all_slots[-_KEPT_SLOT_COUNT:], _find_falls(all_slots)
        if self.threshold == math.inf:
            dispersion = _fit_dispersion(slots[is_healthy, :_CLASS_COUNT].sum(axis=1))
            largest_fall = float(falls[is_healthy, 0].max(initial=0))
            self.threshold = max(_MIN_THRESHOLD * dispersion, _HISTORY_MARGIN * largest_fall)
        moments = np.zeros((len(slots), 4))
        for slot, (deviation, level, lost_share, first_deviation, age) in enumerate(falls):
            if is_healthy[slot]:
                self.level = 0.0
            elif is_alarmed[slot] and not self.level:
                self.level = _estimate_level(all_slots[slot : slot + _KEPT_SLOT_COUNT])
                self.lost_share = _MIN_LOST_SHARE
            count, expected = (
                slots[slot, :_CLASS_COUNT].sum(),
                self.level * slots[slot, _CLASS_COUNT],
            )
            if self.level:
                is_low = count < (1 - self.lost_share / 2) * expected
                surplus = max(count - _MAX_LEVEL * expected, 0)
                variance = expected + (_LEVEL_ERROR * expected) ** 2 + surplus**2
                moments[slot] = is_low * (expected - count), expected, variance, 0
            elif deviation >= self.threshold:
                self.level, self.lost_share = float(level), float(lost_share)
                self.delivery_count = 0
                moments[slot] = deviation, deviation / lost_share, 0, age
            else:
                # This accumulates nothing, but shows in time that a fall is common to all banks.
                moments[slot] = min(max(first_deviation, -1), 1), 1 / _LEVEL_ERROR, 0, 0
        return Moments(*moments.T)


def tabulate_slots(counts: Float64Array, edges: Float64Array, calendar: Calendar) -> Float64Array:
    """Return a row per slot between `edges`: its `counts`, the rows that `calendar` predicts, and
    1 if a fall may begin there. `counts` is `[class, slot]`: rows by direction and amount."""
    usual_counts = calendar.predict_row_counts(edges)
    is_busy = (usual_counts >= calendar.cycles.mean() / 4) & ~is_night(edges[:-1])
    # A batch can end earlier than usual.
    is_level = calendar.predict_lowest_counts(edges) >= usual_counts / 2
    return np.vstack([counts, usual_counts * np.diff(edges) / SLOT_SECONDS, is_busy & is_level]).T


def _estimate_level(earlier_slots: Float64Array) -> float:
    """Return the level before a fall that began after most of `earlier_slots`."""
    slots = earlier_slots[earlier_slots[:, _CLASS_COUNT] > 0]
    if len(slots) < _REFERENCE_SLOT_COUNT:
        return 1.0
    return float(np.clip(np.median(_compute_levels(slots, 6)), 1 / _MAX_LEVEL, _MAX_LEVEL))


def _fit_dispersion(counts: Float64Array) -> float:
    """Return the factor, at least 1, by which `counts` vary more in 15 minutes than is assumed."""
    changes = 2 * np.abs(np.sqrt(counts[3:]) - np.sqrt(counts[:-3]))
    deviations = changes / np.sqrt(2 + 2 * _LEVEL_ERROR**2 * counts[3:])
    return max(float(np.quantile(np.append(deviations, 0), 0.68)), 1.0)


@compile_kernel
def _find_falls(slots: Float64Array) -> Float64Array:
    """Return, per slot after the kept ones, `_measure_fall` of the clearest fall that lasts until
    that slot, the deviation of one that began within the last two slots, and the former's age."""
    falls = np.zeros((len(slots) - _KEPT_SLOT_COUNT, 5))
    for index, fall in enumerate(falls):
        stop = index + _KEPT_SLOT_COUNT + 1
        for length in _FALL_SLOT_COUNTS:
            result = _measure_fall(slots[stop - length - _EARLIER_SLOT_COUNT : stop])
            if length < _MIN_FALL_SLOT_COUNT:
                fall[3] = result[0] if length == 1 else max(fall[3], result[0])
            elif result[0] > fall[0]:
                fall[0], fall[1], fall[2] = result
                fall[4] = length - 1
    return falls


@compile_kernel
def _measure_fall(slots: Float64Array) -> tuple[float, float, float]:
    """Return the deviation, the earlier level and the lost share of a fall after the reference.

    The reference is the last hour of the first `_EARLIER_SLOT_COUNT` `slots`. It must be level,
    and each third of it higher than each third of the remaining slots.
    """
    before = slots[_EARLIER_SLOT_COUNT - _REFERENCE_SLOT_COUNT : _EARLIER_SLOT_COUNT]
    after = slots[_EARLIER_SLOT_COUNT:]
    if not after[0, -1] or not slots[-len(before) - len(after) :, _CLASS_COUNT].all():
        return -1.0, 0.0, 0.0
    levels, new_level = _compute_levels(before, 3), _compute_levels(after, min(len(after), 3)).max()
    level = min(levels.min(), _MAX_LEVEL)
    is_empty = _compute_levels(after, len(after)).min() <= _EMPTY_SHARE * level
    noise = 2 / math.sqrt(before[:, :_CLASS_COUNT].sum() / 3 + 1)
    if is_empty or levels.max() >= (_MAX_SPREAD + noise) * levels.min():
        return -1.0, 0.0, 0.0
    # A rise of the calendar that does not take place, as on a holiday, is no fall.
    seasonal_count, length_ratio = after[:, _CLASS_COUNT].sum(), len(after) / len(before)
    growth = seasonal_count / before[:, _CLASS_COUNT].sum() / length_ratio
    kept_share = new_level / level * max(growth, 1.0)
    lower_level = np.sort(_compute_levels(slots[:_EARLIER_SLOT_COUNT], 8))[2]
    kept_share = max(kept_share, new_level / ((_MAX_SPREAD + noise) * lower_level + 1e-9))
    for column in range(_CLASS_COUNT):
        usual_count = before[:, column].sum() * length_ratio * min(growth, 1.0) + 1
        lower_count = after[:, column].sum() - 1.5 * math.sqrt(usual_count)
        kept_share = max(kept_share, lower_count / usual_count - _LEVEL_ERROR)
    error = math.sqrt((1 + length_ratio) / (level * seasonal_count) + _LEVEL_ERROR**2)
    return 2 * (1 - math.sqrt(kept_share)) / error, level, 1 - kept_share


@compile_kernel
def _compute_levels(slots: Float64Array, block_count: int) -> Float64Array:
    """Return the rows over those that the calendar predicts, in equal blocks of `slots`."""
    counts, seasonal_counts = np.zeros(block_count), np.full(block_count, 1e-9)
    for index, slot in enumerate(slots):
        counts[index * block_count // len(slots)] += slot[:_CLASS_COUNT].sum()
        seasonal_counts[index * block_count // len(slots)] += slot[_CLASS_COUNT]
    counts /= seasonal_counts
    return counts
