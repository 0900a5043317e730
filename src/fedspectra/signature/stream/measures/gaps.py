"""Numbers that stay missing from the transfer ids, and empty time in or between deliveries."""

import math
from functools import partial
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array, Int64Array
from fedspectra.detection import stream_statistics
from fedspectra.detection.stream_parameters import STREAM_PARAMETERS as PARAMETERS
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.signature.stream.measures.base import MIN_ROW_COUNT, Measure, Moments, SlotFeatures
from fedspectra.signature.stream.rows import Rows, map_chunks
from fedspectra.signature.stream.sample import ID_BLOCK_BITS

_MAX_DELAY = 8
"""The slots by which an id can arrive after a higher one, and still leave no gap."""
_KEPT_SLOT_COUNT = 2 * _MAX_DELAY
_MIN_KEPT_ID_COUNT = 4096
"""The recent ids are those of `_KEPT_SLOT_COUNT` slots, and at least this many."""
_LATENESS_MEMORY, _FILL_MEMORY = 0.99, 0.997
_CONTEXT_COUNT = 40
"""Distinct timestamps on each side of a time gap from which the local rate is estimated."""
_CLEAR_GAP_RATIO = 8.0
_RECORDED_GAP_COUNT = 8
_MIN_PAGE_SIZE = 20
_MAX_GAP_DEVIATION = 6.0
"""Without the sign of a page limit, it takes two gaps to open an incident."""


class IdGaps(Measure):
    """Estimates the lost rows from the gaps between ids that are one or several counters.

    Neither the exports nor the timestamps follow the order of the ids. So the gap before an id is
    measured among all recent ids, and only once the feed's usual lateness has passed.
    """

    statistic = stream_statistics.ID_GAPS
    min_row_count = MIN_ROW_COUNT
    is_rare_count = True
    min_rate = 0.0  # Late ids make a history's total negative, and a complete counter is no fault.

    max_gap: float = float(1 << ID_BLOCK_BITS)
    """A larger gap counts as this one, because it may be a jump of the counter."""
    mean_gap: float = 1.0
    gap_variance: float = 0.0
    batch_row_count: float = math.inf
    """A slot with more rows is a batch, which may use ids in its own way."""
    ids: Int64Array = msgspec.field(default_factory=lambda: np.empty(0, np.int64))
    """The recent ones, sorted and distinct."""
    ages: Int64Array = msgspec.field(default_factory=lambda: np.empty(0, np.int64))
    """Per id: the slots since it arrived."""
    pending_ids: Int64Array = msgspec.field(default_factory=lambda: np.empty(0, np.int64))
    """Those of `ids` whose gap is still to be measured."""
    waiting_ids: Int64Array = msgspec.field(default_factory=lambda: np.empty(0, np.int64))
    """The last `Conditions.waiting_ids`. They have left no gap, so they fill none."""
    late_counts: Float64Array = msgspec.field(default_factory=lambda: np.zeros(_MAX_DELAY))
    """Decaying counts of ids, by the slots that they arrived after the next higher id."""
    filled_count: float = 0.0
    measured_count: float = 0.0
    """Decaying counts of the ids that have filled a measured gap, and of all measured ids."""

    @classmethod
    def fit(cls, history: SlotFeatures) -> Self | None:
        """Describe the ids of `history`, or return None if they are not a counter."""
        id_count = len(history.rows.ids.values)
        min_count = 0.25 * id_count + 100
        ids = np.sort(np.append(history.rows.ids.values, history.conditions.waiting_ids))
        if np.count_nonzero(_share_blocks(ids)) < min_count:
            return None  # Only an id after another one of its block can have a gap.
        del ids
        slot_indices, gaps, _ = cls()._measure_gaps(history)
        gaps = gaps[history.is_healthy[slot_indices]]
        if len(gaps) < min_count or (median := np.median(gaps)) > PARAMETERS.max_median_id_gap:
            return None
        gaps = gaps.clip(max=(max_gap := float(PARAMETERS.max_id_gap_multiple * median)))
        return cls(
            max_gap=max_gap,
            mean_gap=float(gaps.mean()),
            gap_variance=float(gaps.var()),
            batch_row_count=float(4 * id_count / history.rows.slots.count),
        )

    def reset_runs(self) -> None:
        self.ids = self.ages = self.pending_ids = self.waiting_ids = self.ids[:0]

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        slot_indices, gaps, filled_counts = self._measure_gaps(slots)
        counts = np.bincount(slot_indices, minlength=len(filled_counts)).astype(np.float64)
        max_gaps = np.maximum(self.max_gap, PARAMETERS.max_id_gap_share * self.mean_gap * counts)
        gap_sums = np.bincount(slot_indices, gaps.clip(max=max_gaps[slot_indices]), len(counts))
        missing_counts = gap_sums / self.mean_gap - counts - filled_counts
        variance = counts * self.gap_variance / self.mean_gap**2
        # Ids go missing in runs, such as those of one rejected file, so one run is little evidence.
        run_counts = np.bincount(slot_indices, gaps > self.mean_gap, len(counts))
        variance += np.maximum(missing_counts - run_counts * (self.gap_variance == 0), 0) / 2
        variance += (PARAMETERS.batch_id_error * np.maximum(counts - self.batch_row_count, 0)) ** 2
        # Routinely late rows leave gaps for hours, and those of a batch do so all at once.
        late_share = self.filled_count / (self.measured_count + 1)
        late_counts = min(late_share, PARAMETERS.max_late_id_share) * counts
        variance += filled_counts**2 + late_counts + (2 * late_counts) ** 2
        if not slots.is_healthy.any():  # A history has no late ids.
            self.filled_count = _FILL_MEMORY * self.filled_count + float(filled_counts.sum())
            self.measured_count = _FILL_MEMORY * self.measured_count + float(counts.sum())
        return Moments(missing_counts, counts, variance)

    def _measure_gaps(
        self, slots: SlotFeatures
    ) -> tuple[NDArray[np.int16], Int64Array, Float64Array]:
        """Add the ids of `slots`. Return the slot and the size of each gap that became due, and
        each slot's number of ids in gaps that had been measured.

        If ids recur, the counter may wrap, and a history is added in chunks like the recent ids.
        """
        (ids, slot_indices, is_current), slot_count = slots.rows.ids, slots.rows.slots.count
        offsets, bounds = slot_indices.searchsorted(np.arange(slot_count + 1)), [0]
        if slot_count <= _KEPT_SLOT_COUNT or len(np.unique(ids)) >= 0.999 * len(ids):
            bounds.append(slot_count)
        while (first := bounds[-1]) < slot_count:
            stop = int(offsets.searchsorted(offsets[first] + _MIN_KEPT_ID_COUNT))
            bounds.append(min(max(stop, first + _KEPT_SLOT_COUNT), slot_count))
        due_slots, due_gaps, filled_counts = [], [], np.zeros(slot_count)
        for first, stop, next_stop in zip(
            bounds[:-1], bounds[1:], [*bounds[2:], slot_count], strict=True
        ):
            rows = slice(offsets[first], offsets[stop])
            later_ids = np.append(ids[rows.stop : offsets[next_stop]], slots.conditions.waiting_ids)
            filled_counts[first] = self._count_filling_ids(ids[rows], is_current[rows])
            new_ages = stop - 1 - slot_indices[rows]
            if slots.traffic.forecast is None:
                # The slots of a large delivery of dates take no time, in which late ids could come.
                new_ages = np.maximum(new_ages - min(slot_count // 4, _MAX_DELAY**2), 0)
            ages, gaps = self._add_ids(
                ids[rows], new_ages, is_current[rows], later_ids, stop - first
            )
            due_slots.append(np.maximum(stop - 1 - ages, first).astype(np.int16))
            due_gaps.append(gaps)
            del new_ages, ages
        self.waiting_ids = slots.conditions.waiting_ids
        return np.concatenate(due_slots), np.concatenate(due_gaps), filled_counts

    def _add_ids(
        self,
        new_ids: Int64Array,
        new_ages: NDArray[np.int16],
        is_current: BoolArray,
        later_ids: Int64Array,
        slot_count: int,
    ) -> tuple[Int64Array, Int64Array]:
        """Advance by `slot_count` slots. Return the slots since each gap became due, and its size.

        `later_ids` have been delivered with later timestamps, so they are not missing.
        """
        ids = np.concatenate([self.ids, new_ids])
        sources = np.argsort(ids, kind="stable")  # `np.unique` would hold two more copies.
        ids.sort()
        is_first = np.append(True, ids[1:] != ids[:-1])[: len(ids)]
        ids = ids[is_first]
        sources = sources[is_first]
        ages = np.concatenate([self.ages + slot_count, new_ages])[sources]
        # The predecessor of a backfilled id may be older than the recent ids.
        is_pending = np.concatenate([self._find_pending_ids(), is_current])[sources]
        del sources
        gaps = _compute_delivered_gaps(ids, later_ids)

        # Rows are sorted by time within a delivery, so a history shows no lateness.
        if slot_count < _KEPT_SLOT_COUNT:
            lateness = np.diff(ages).clip(0)[(gaps[1:] > 0) & (ages[:-1] < slot_count)]
            new_counts = np.bincount(lateness, minlength=_MAX_DELAY)[:_MAX_DELAY]
            self.late_counts = _LATENESS_MEMORY * self.late_counts + new_counts
        is_common = self.late_counts > PARAMETERS.min_late_id_share * self.late_counts.sum()
        delay = 1 + int(np.flatnonzero(is_common).max(initial=0))
        is_due = is_pending & (ages >= delay) & (gaps > 0)

        # A late id of a date is current, but the other ids of its block may be forgotten.
        starts = np.flatnonzero(np.append(True, ~_share_blocks(ids))[: len(ids)])
        sizes = np.diff(starts, append=len(ids))
        max_sums = self.max_gap * np.add.reduceat(gaps > 0, starts)
        gaps *= (np.add.reduceat(gaps, starts) <= max_sums).repeat(sizes)

        max_age = int(np.bincount(ages).cumsum().searchsorted(_MIN_KEPT_ID_COUNT))
        self.pending_ids = ids[is_pending & (ages < delay)]
        # The ids of a backlog alternate with those of live rows, which are hours later.
        recent_ids = np.append(later_ids, ids[ages <= max(max_age, _KEPT_SLOT_COUNT)])
        is_kept = np.isin(ids[starts] >> ID_BLOCK_BITS, recent_ids >> ID_BLOCK_BITS).repeat(sizes)
        self.ids, self.ages = ids[is_kept], ages[is_kept]
        return ages[is_due] - delay, gaps[is_due]

    def _find_pending_ids(self) -> BoolArray:
        """Return whether each of `ids` is one of `pending_ids`."""
        is_pending = np.zeros(len(self.ids), np.bool_)
        is_pending[self.ids.searchsorted(self.pending_ids)] = True
        return is_pending

    def _count_filling_ids(self, new_ids: Int64Array, is_current: BoolArray) -> int:
        """Return the number of `new_ids` in gaps that have been measured.

        Unless it `is_current`, an id may be in a gap that is older than the recent ids.
        """
        successors = self.ids.searchsorted(new_ids)
        is_measured = np.append(~self._find_pending_ids(), False)[successors]
        is_in_gap = np.append(_compute_gaps(self.ids) > 0, False)[successors]
        is_known = np.append(self.ids, 0)[successors] == new_ids
        is_known |= np.isin(new_ids, self.waiting_ids)
        return int(np.count_nonzero(is_measured & (is_in_gap | ~is_current) & ~is_known))


def _share_blocks(ids: Int64Array) -> BoolArray:
    """Return whether each of the sorted `ids` after the first is in its predecessor's block."""
    return (ids[1:] ^ ids[:-1]).view(np.uint64) < 1 << ID_BLOCK_BITS


def _compute_gaps(ids: Int64Array) -> Int64Array:
    """Return each of the sorted `ids` minus its predecessor, or 0 for the first of a block."""
    gaps = np.zeros_like(ids)
    np.subtract(ids[1:], ids[:-1], out=gaps[1:], where=_share_blocks(ids))
    return gaps


def _compute_delivered_gaps(ids: Int64Array, later_ids: Int64Array) -> Int64Array:
    """Return `_compute_gaps` of the sorted and distinct `ids`, with `later_ids` among them."""
    delivered_ids = np.concatenate([ids, later_ids])
    delivered_ids.sort(kind="stable")
    gaps = _compute_gaps(delivered_ids)
    return map_chunks(lambda rows: gaps[delivered_ids.searchsorted(ids[rows])], len(ids))


class TimeGaps(Measure):
    """Measures the empty time that a truncated or a lost part file leaves."""

    statistic = stream_statistics.TIME_GAPS
    is_delivery_defect = True

    last_seconds: Float64Array = msgspec.field(default_factory=lambda: np.empty(0))
    """The last distinct seconds that had a row."""
    gaps: tuple[tuple[float, float], ...] = ()
    """The start and the end of the last clear gaps."""
    suspended_slot_count: int = 0
    """A feed that has filled a gap later delivers out of order, and is not tested for a week."""
    row_counts: tuple[int, ...] = (0,)
    """Those of the last three deliveries."""

    def reset_runs(self) -> None:
        self.last_seconds, self.gaps, self.row_counts = np.empty(0), (), (0,)
        self.suspended_slot_count = 0

    skip_time = reset_runs

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        rows, is_alarmed = slots.rows, self.is_alarmed(slots)
        self.suspended_slot_count = max(self.suspended_slot_count - rows.slots.count, 0)
        if is_alarmed:  # The gaps of an incident are filled as its remedy.
            self.gaps, self.suspended_slot_count = (), 0
        if any(self._is_filled(rows, *gap) for gap in self.gaps):
            self.gaps, self.suspended_slot_count = (), 7 * SLOTS_PER_DAY
        is_used, earlier = rows.is_current & rows.is_timed, self.last_seconds
        seconds = np.concatenate([earlier, np.floor(rows.times[is_used])])
        slot_indices = np.concatenate([np.full(len(earlier), -1), rows.slot_indices[is_used]])
        is_distinct = np.ones(len(seconds), np.bool_)
        is_distinct[1:] = seconds[1:] > np.maximum.accumulate(seconds)[:-1]
        seconds = seconds[is_distinct]
        offsets = slot_indices[is_distinct].searchsorted(np.arange(rows.slots.count + 1))
        # A batch at a small bank is dense for seconds, and predicts no row after its end.
        max_hazards = PARAMETERS.max_gap_rate_multiple * slots.traffic.usual_counts / SLOT_SECONDS
        ratios, exposures, variances = _find_time_gaps(seconds, offsets, max_hazards)
        starts = offsets[:-1][(ratios >= _CLEAR_GAP_RATIO) & (not is_alarmed)]
        new_gaps = ((float(seconds[start - 1]), float(seconds[start])) for start in starts)
        self.gaps = (*self.gaps, *new_gaps)[-_RECORDED_GAP_COUNT:]
        self.last_seconds = seconds[-_CONTEXT_COUNT - 1 :]
        weigh_gaps = partial(_weigh_gaps, ratios, self.row_counts)
        if (row_count := slots.conditions.delivered_row_count) is not None:
            self.row_counts = (*self.row_counts[-2:], row_count)
        if self.suspended_slot_count:
            return None
        return Moments(ratios, exposures, variances, adjust_deviations=weigh_gaps)

    def _is_filled(self, rows: Rows, start: float, end: float) -> bool:
        """Return whether `rows` occupy the gap from `start` to `end` half as densely as usual."""
        first, stop = rows.times.searchsorted([start + 1, end])
        density = len(self.last_seconds) / (self.last_seconds[-1] - self.last_seconds[0] + 1)
        return bool(len(np.unique(np.floor(rows.times[first:stop]))) > density * (end - start) / 2)


def _weigh_gaps(
    ratios: Float64Array, row_counts: tuple[int, ...], deviations: Float64Array
) -> Float64Array:
    """Return the `deviations` of the slots that follow deliveries of `row_counts` rows.

    A page limit leaves a multiple of 100 rows, or equal multiples of 10, and a clear gap after it
    is conclusive. After three such pages, the log likelihood `ratios` count even if the backtest
    has found the same gaps in the history.
    """
    (*earlier_counts, count), slot = row_counts, ratios.argmax()
    deviations = np.minimum(deviations, _MAX_GAP_DEVIATION)
    if count >= _MIN_PAGE_SIZE and count % (10 if count in earlier_counts else 100) == 0:
        if deviations[slot] >= PARAMETERS.page_gap_deviation:
            deviations[slot] = np.inf
        elif earlier_counts == [count] * 2 and ratios[slot] >= _MAX_GAP_DEVIATION:
            # NaN stays: without a baseline, the score would have no rate and no error.
            deviations[slot] = np.maximum(deviations[slot], _MAX_GAP_DEVIATION)
    return deviations


@compile_kernel
def _find_time_gaps(
    seconds: Float64Array, offsets: NDArray[np.intp], max_hazards: Float64Array
) -> tuple[Float64Array, Float64Array, Float64Array]:
    """Return, per slot, the log likelihood ratio of a gap since the previous slot's last second,
    that of a gap as long as a slot, and the variance that turns the first into a deviation.

    The rows per second are those around the gap, and at most the slot's one of `max_hazards`.
    """
    ratios, exposures = np.zeros(len(offsets) - 1), np.zeros(len(offsets) - 1)
    variances = np.zeros(len(offsets) - 1)
    for slot in range(len(ratios)):
        start, stop = offsets[slot], offsets[slot + 1]
        if start <= _CONTEXT_COUNT or stop - start < 2:
            continue
        last, count = seconds[start - 1], min(stop - start - 1, _CONTEXT_COUNT)
        occupancy = min(
            _CONTEXT_COUNT / (last - seconds[start - 1 - _CONTEXT_COUNT] + 2),
            count / (seconds[stop - 1] - seconds[stop - 1 - count] + 2),
        )
        hazard = min(-math.log1p(-occupancy), max_hazards[slot])
        for rank in range((stop - start) // 2):
            empty_seconds = seconds[start + rank] - last - 1 - rank
            ratios[slot] = max(
                ratios[slot], hazard * empty_seconds - PARAMETERS.late_row_penalty * rank
            )
        for index in range(start + 1, stop - 2):
            after = min(stop - 1 - index, _CONTEXT_COUNT)
            occupancy = min(
                _CONTEXT_COUNT / (seconds[index - 1] - seconds[index - 1 - _CONTEXT_COUNT] + 2),
                (after - 1) / (seconds[index + after] - seconds[index] + 2),
                max_hazards[slot],
            )
            ratio = (
                occupancy * (seconds[index] - seconds[index - 1] - 1) - PARAMETERS.inner_gap_penalty
            )
            ratios[slot] = max(ratios[slot], ratio)
        if ratios[slot] < hazard * PARAMETERS.max_time_gap:
            exposures[slot], variances[slot] = hazard * SLOT_SECONDS, ratios[slot] / 2
            ratios[slot] -= 2  # The mean of the gap that contains a given instant.
        else:
            ratios[slot] = 0
    return ratios, exposures, variances
