"""Fewer rows than expected: gradually, suddenly, for a whole pause, or in one direction."""

import math
from typing import Self

import msgspec
import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.detection import stream_statistics
from fedspectra.detection.stream_parameters import STREAM_PARAMETERS as PARAMETERS
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.signature.stream.measures.base import MIN_ROW_COUNT, Measure, Moments, SlotFeatures
from fedspectra.signature.stream.rows import Rows
from fedspectra.signature.stream.slots import is_night

_NO_PAUSE, _BEGUN, _PENDING, _LOST = -1.0, 0.5, 0.0, 8.0
"""Deviations. The total is positive from a pause's first slot, which makes that the onset."""
_PAUSE_FIELD_COUNT = 6
_CLASS_COUNT = 4
"""A sudden fall must show in each of two directions times two strata."""
_REFERENCE_SLOT_COUNT = 12
_FALL_SLOT_COUNTS = (1, 2, 3, 6, 12)
_MIN_FALL_SLOT_COUNT = 3
_EARLIER_SLOT_COUNT = 4 * _REFERENCE_SLOT_COUNT
_KEPT_SLOT_COUNT = _EARLIER_SLOT_COUNT + _FALL_SLOT_COUNTS[-1]
_PENDING_BATCH_COUNT = 10
"""A fall that has opened no incident after this many batches, such as a common one, is dropped."""
_MIN_INTERBANK_ROW_COUNT, _MIN_DIRECTION_SHARE = 1000, 0.005


class Volume(Measure):
    """Counts the routine rows that are missing from a slot that is not empty."""

    statistic = stream_statistics.VOLUME

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        if (forecast := slots.traffic.forecast) is None:
            return None
        counts = slots.rows.routine_counts
        expected = forecast.expected_counts * (counts > 0)
        return Moments(np.maximum(expected - counts, -expected / 2), expected, expected)


class MissingBacklog(Measure):
    """Gives a verdict on each unusual pause: whether its rows have followed it."""

    statistic = stream_statistics.MISSING_BACKLOG

    pause: Float64Array = msgspec.field(default_factory=lambda: np.zeros(_PAUSE_FIELD_COUNT))
    """The `state` of `_track_pauses`."""

    def reset_runs(self) -> None:
        self.pause = np.zeros(_PAUSE_FIELD_COUNT)

    skip_time = reset_runs

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        if (forecast := slots.traffic.forecast) is None:
            return None
        rows, expected, self.pause = slots.rows, forecast.expected_counts, self.pause.copy()
        max_empty_counts = np.minimum(
            PARAMETERS.empty_share * expected,
            PARAMETERS.empty_share_of_lowest * forecast.lowest_counts,
        )
        verdicts = _track_pauses(
            rows.routine_counts,
            expected,
            max_empty_counts,
            forecast.pauses,
            forecast.is_opening,
            PARAMETERS.min_backlog_row_count + 4 * forecast.pause_row_count,
            int(np.count_nonzero(~rows.is_current & ~rows.is_copy)),
            self.pause,
        )
        return Moments(verdicts, np.full(len(verdicts), _LOST))


class OneWayFlow(Measure):
    """Counts the interbank rows of the slots in which they nearly all have the same direction."""

    statistic = stream_statistics.ONE_WAY_FLOW
    min_row_count = MIN_ROW_COUNT

    @classmethod
    def fit(cls, history: SlotFeatures) -> Self | None:
        """Apply only if `history` has internal transfers, but interbank ones in one direction.

        A table without routing columns may be no bank's whole ledger.
        """
        rows = history.rows
        if rows.src_banks is None or "drop" in history.conditions.accepted_kinds:
            return None
        smaller, larger = np.sort(_count_interbank_rows(rows).sum(axis=1))
        is_one_way = larger >= _MIN_INTERBANK_ROW_COUNT and smaller < _MIN_DIRECTION_SHARE * larger
        return (
            cls() if is_one_way and rows.is_own.all(axis=1).mean() >= _MIN_DIRECTION_SHARE else None
        )

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        smaller, larger = np.sort(_count_interbank_rows(slots.rows), axis=0)
        return Moments(np.maximum(larger - 10 * smaller, 0), 2 * larger)


class Thinning(Measure):
    """Finds a sudden fall of every kind of rows by the same share, as when random rows are lost.

    Business changes gradually, or at night, or for one direction or range of amounts.
    """

    statistic = stream_statistics.THINNING

    threshold: float
    """The deviation from which a fall is reported."""
    slots: Float64Array = msgspec.field(
        default_factory=lambda: np.zeros((_KEPT_SLOT_COUNT, _CLASS_COUNT + 2))
    )
    """The last rows of `_tabulate_slots`."""
    level: float = 0.0
    """Rows over the calendar's rows before the reported fall; 0 if there is none."""
    lost_share: float = 0.0
    batch_count: int = 0
    """The batches of slots since that fall."""

    @classmethod
    def fit(cls, history: SlotFeatures) -> Self | None:
        """Set the threshold beyond the usual variation and the largest healthy fall."""
        if history.traffic.forecast is None:
            return None
        measure, table, is_healthy = cls(math.inf), _tabulate_slots(history), history.is_healthy
        falls = _find_falls(np.concatenate([measure.slots, table]))
        dispersion = _fit_dispersion(table[is_healthy, :_CLASS_COUNT].sum(axis=1))
        measure.threshold = max(
            PARAMETERS.min_fall_deviation * dispersion,
            PARAMETERS.fall_margin * float(falls[is_healthy, 0].max(initial=0)),
        )
        return measure

    def reset_runs(self) -> None:
        self.slots, self.level = np.zeros_like(self.slots), 0.0

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        edges, is_alarmed = slots.rows.slots.edges, self.is_alarmed(slots)
        if edges[-1] <= edges[0]:
            return None
        self.batch_count += 1
        if not is_alarmed and self.batch_count > _PENDING_BATCH_COUNT:
            self.level = 0.0
        table = np.concatenate([self.slots, _tabulate_slots(slots)])
        self.slots, falls = table[-_KEPT_SLOT_COUNT:], _find_falls(table)
        moments = np.zeros((len(falls), 4))
        for slot, (deviation, level, lost_share, first_deviation, age) in enumerate(falls.tolist()):
            if slots.is_healthy[slot]:
                self.level = 0.0
            elif is_alarmed and not self.level and edges[slot + 1] > slots.conditions.onset:
                self.level = _estimate_level(table[slot : slot + _KEPT_SLOT_COUNT])
                self.lost_share = PARAMETERS.min_lost_share
            if self.level:
                row = table[_KEPT_SLOT_COUNT + slot]
                count, expected = row[:_CLASS_COUNT].sum(), self.level * row[_CLASS_COUNT]
                is_low = count < (1 - self.lost_share / 2) * expected
                surplus = max(count - PARAMETERS.max_fall_level * expected, 0)
                variance = expected + (PARAMETERS.level_error * expected) ** 2 + surplus**2
                moments[slot] = is_low * (expected - count), expected, variance, 0
            elif deviation >= self.threshold:
                self.level, self.lost_share, self.batch_count = level, lost_share, 0
                moments[slot] = deviation, deviation / lost_share, 0, age
            else:
                # This accumulates nothing, but shows in time that a fall is common to all banks.
                moments[slot] = min(max(first_deviation, -1), 1), 1 / PARAMETERS.level_error, 0, 0
        return Moments(*moments.T)


def _count_interbank_rows(rows: Rows) -> Float64Array:
    """Return `[2, slot]`: the rows whose only own account is the sender, and the receiver."""
    is_sender, is_receiver = rows.is_own.T
    masks = (is_sender & ~is_receiver, is_receiver & ~is_sender)
    return np.array([rows.sum_by_slot(mask) for mask in masks])


@compile_kernel
def _track_pauses(
    counts: Float64Array,
    expected: Float64Array,
    max_empty_counts: Float64Array,
    pauses: Float64Array,
    is_opening: BoolArray,
    min_count: float,
    late_count: int,
    state: Float64Array,
) -> Float64Array:
    """Return each slot's deviation, given its actual and `expected` rows, and advance `state`.

    A pause is unusual if it is longer than the `pauses` of its first slot, lacks `min_count` rows,
    and does not end at an opening: a holiday or an early closing has no backlog either.
    `late_count` rows that were too late for their slots came with these.
    """
    verdicts = np.full(len(counts), _NO_PAUSE)
    length, routine_length, missing, age, recovered, capacity = state
    recovered += late_count * (length > 0)
    for slot in range(len(counts)):
        is_empty = counts[slot] <= max_empty_counts[slot]
        if expected[slot] <= 0 and is_empty:
            verdicts[slot] = _PENDING
            continue
        if is_empty and age == 0:
            verdicts[slot] = _PENDING if length else _BEGUN
            routine_length = routine_length if length else pauses[slot]
            length, missing = length + 1, missing + expected[slot]
            continue
        age, capacity = age + 1, capacity + expected[slot]
        recovered += counts[slot] - expected[slot]
        is_unusual = length > routine_length + 1 and missing >= min_count and not is_opening[slot]
        if is_unusual and recovered < PARAMETERS.min_recovered_share * missing:
            verdicts[slot] = _PENDING
            if age < PARAMETERS.catch_up_slot_count:
                continue
            # Unless business has resumed, the pause was part of a quiet day.
            is_lost = -0.75 * capacity < recovered < PARAMETERS.min_recovered_share * capacity
            verdicts[slot] = _LOST if is_lost else _NO_PAUSE
        length = missing = age = recovered = capacity = 0.0
    state[0], state[1], state[2] = length, routine_length, missing
    state[3], state[4], state[5] = age, recovered, capacity
    return verdicts


def _tabulate_slots(slots: SlotFeatures) -> Float64Array:
    """Return a row per slot: its routine rows by stratum and direction, the rows that the calendar
    predicts, and 1 if a fall may begin there."""
    rows, forecast = slots.rows, slots.traffic.forecast
    assert forecast is not None
    counts = [rows.count_directions(stratum) for stratum in slots.strata]
    is_tested = forecast.is_steady & ~is_night(rows.slots.edges[:-1])
    return np.ascontiguousarray(np.vstack([*counts, forecast.seasonal_counts, is_tested]).T)


def _estimate_level(earlier_slots: Float64Array) -> float:
    """Return the level before a fall that began after most of `earlier_slots`."""
    slots = earlier_slots[earlier_slots[:, _CLASS_COUNT] > 0]
    if len(slots) < _REFERENCE_SLOT_COUNT:
        return 1.0
    return float(
        np.clip(
            np.median(_compute_levels(slots, 6)),
            1 / PARAMETERS.max_fall_level,
            PARAMETERS.max_fall_level,
        )
    )


def _fit_dispersion(counts: Float64Array) -> float:
    """Return the factor, at least 1, by which `counts` vary more in 15 minutes than is assumed."""
    changes = 2 * np.abs(np.sqrt(counts[3:]) - np.sqrt(counts[:-3]))
    deviations = changes / np.sqrt(2 + 2 * PARAMETERS.level_error**2 * counts[3:])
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
    # A short batch in each third raises all of `levels`, but not the median slot.
    median_level = np.sort(_compute_levels(before, len(before)))[len(before) // 2] + 1e-9
    level = min(levels.min(), median_level, PARAMETERS.max_fall_level)
    is_empty = _compute_levels(after, len(after)).min() <= PARAMETERS.min_kept_share * level
    noise = 2 / math.sqrt(before[:, :_CLASS_COUNT].sum() / 3 + 1)
    is_surge = levels.min() > PARAMETERS.surge_multiple
    if is_empty or is_surge or levels.max() >= (PARAMETERS.max_level_spread + noise) * levels.min():
        return -1.0, 0.0, 0.0
    # A rise of the calendar that does not take place, as on a holiday, is no fall.
    seasonal_count, length_ratio = after[:, _CLASS_COUNT].sum(), len(after) / len(before)
    growth = seasonal_count / before[:, _CLASS_COUNT].sum() / length_ratio
    kept_share = new_level / level * max(growth, 1.0)
    lower_level = np.sort(_compute_levels(slots[:_EARLIER_SLOT_COUNT], 8))[2]
    kept_share = max(
        kept_share, new_level / ((PARAMETERS.max_level_spread + noise) * lower_level + 1e-9)
    )
    for column in range(_CLASS_COUNT):
        usual_count = before[:, column].sum() * length_ratio * min(growth, 1.0) + 1
        lower_count = after[:, column].sum() - 1.5 * math.sqrt(usual_count)
        kept_share = max(kept_share, lower_count / usual_count - PARAMETERS.level_error)
    error = math.sqrt((1 + length_ratio) / (level * seasonal_count) + PARAMETERS.level_error**2)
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
