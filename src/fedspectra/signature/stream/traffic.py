"""How many rows a slot should have: a bank's daily cycle, its recent level, and its surges."""

from typing import NamedTuple, Self

import msgspec
import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.detection.stream_parameters import STREAM_PARAMETERS as PARAMETERS
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.signature.stream.rows import Rows
from fedspectra.signature.stream.slots import HOUR_SECONDS, MAX_SLOT_COUNT, is_night

_SLOTS_PER_HOUR = HOUR_SECONDS // SLOT_SECONDS
_LEVEL_HOUR_COUNT = 4


class Forecast(NamedTuple):
    """What a `DailyCycle` expects of consecutive slots. The counts are those of routine rows."""

    seasonal_counts: Float64Array
    """The rows on a typical working day."""
    expected_counts: Float64Array
    """Those times the level of the last hours."""
    base_counts: Float64Array
    """The rows without any long batch."""
    lowest_counts: Float64Array
    """The rows of the quietest whole slot nearby."""
    is_opening: BoolArray
    """Whether closed hours ended shortly before the slot."""
    is_near_closed: BoolArray
    """Whether closed hours end or begin near the slot."""
    is_steady: BoolArray
    """Whether the slot is busy, and far from any steep change of the cycle."""
    pauses: Float64Array
    """The number of empty slots that is routine from the slot on."""
    pause_row_count: float
    """See `DailyCycle`."""


class Traffic(NamedTuple):
    """The volume of consecutive slots."""

    exposure: Float64Array
    """The routine rows without those that a surge or a batch has added."""
    usual_counts: Float64Array
    """The rows of a whole slot without a surge."""
    surges: Float64Array
    """See `compute_surges`."""
    forecast: Forecast | None = None
    """None if the timestamps are dates."""


class DailyCycle(msgspec.Struct, tag=True):
    """A bank's routine rows in each slot of the day, given that it is open then.

    It has no days of the week, so neither a time zone nor working days are learned. A quiet day is
    a lower level, and a closed one is a pause that ends at an opening.
    """

    row_counts: Float64Array
    """`[SLOTS_PER_DAY]`, like the next three fields: the rows without short batches."""
    lowest_counts: Float64Array
    base_counts: Float64Array
    """See `Forecast`."""
    pauses: Float64Array
    """The longest run of empty slots that began near the slot."""
    pause_row_count: float
    """The rows that were expected in the third largest pause by day. Two may have been outages."""
    ratios: Float64Array = msgspec.field(
        default_factory=lambda: np.ones(_LEVEL_HOUR_COUNT * _SLOTS_PER_HOUR)
    )
    """The recent slots' rows over their `row_counts`."""

    @classmethod
    def create(cls, row_counts: Float64Array, pauses: Float64Array, pause_row_count: float) -> Self:
        """Return the cycle with these fields, and the others that follow from `row_counts`."""
        lowest = _view_neighbors(row_counts, PARAMETERS.shift_radius).min(axis=1)
        open_counts = np.where(row_counts > 0, row_counts, np.inf)
        sustained = _compute_envelope(open_counts, PARAMETERS.max_surge_slot_count // 2)
        sustained = np.where(row_counts > 0, sustained, 0)
        base_counts = np.where(lowest < PARAMETERS.max_closed_share * sustained, sustained, lowest)
        return cls(row_counts, lowest, base_counts, pauses, pause_row_count)

    @classmethod
    def fit(cls, history: Rows, is_healthy: BoolArray) -> Self:
        """Fit the cycle to the slots of `history` that `is_healthy` selects."""
        day_slots = _locate_slots(history.slots.edges)
        counts = _view_neighbors(history.routine_counts, 1).mean(axis=1)
        is_used = is_healthy & (counts > 0)
        medians = _compute_medians(counts[is_used], day_slots[is_used])
        envelope = _compute_envelope(medians, PARAMETERS.batch_radius)
        row_counts = np.minimum(_view_neighbors(envelope, 3).mean(axis=1), envelope)

        occupied = np.flatnonzero((history.sum_by_slot(history.is_current) > 0) | ~is_healthy)
        starts, ends, pauses = occupied[:-1], occupied[1:], np.zeros(SLOTS_PER_DAY)
        np.maximum.at(pauses, day_slots[starts], ends - starts - 1.0)
        pauses = _view_neighbors(pauses, PARAMETERS.pause_radius).max(axis=1)
        cycle, totals = cls.create(row_counts, pauses, 0.0), np.cumsum(row_counts[day_slots])
        missing_counts = (totals[ends - 1] - totals[starts])[~cycle._is_opening(day_slots[ends])]
        cycle.pause_row_count = float(np.sort(np.append(missing_counts, [0, 0, 0]))[-3])
        return cycle

    def predict_total_counts(
        self, start: float, ends: Float64Array, min_row_count: float
    ) -> Float64Array:
        """Return the routine rows from the time `start` to each of `ends`, with at least
        `min_row_count` per slot."""
        count = np.clip((ends.max(initial=start) - start) / SLOT_SECONDS + 1, 1, MAX_SLOT_COUNT)
        edges = start + SLOT_SECONDS * np.arange(int(count) + 1.0)
        totals = np.cumsum(np.maximum(self.predict_row_counts(edges), min_row_count))
        return np.asarray(np.interp(ends, edges, np.append(0, totals)))

    def predict_row_counts(self, edges: Float64Array) -> Float64Array:
        """Return the routine rows of a whole slot at each interval between the times `edges`."""
        return self.row_counts[_locate_slots(edges)]

    def track_traffic(self, rows: Rows) -> Traffic:
        """Return the traffic of the slots of the next `rows`, and advance the level."""
        edges, self.ratios = rows.slots.edges, self.ratios.copy()
        day_slots, lengths = _locate_slots(edges), (edges[1:] - edges[:-1]) / SLOT_SECONDS
        counts, lowest = self.row_counts[day_slots], self.lowest_counts[day_slots]
        seasonal, base_counts = lengths * counts, self.base_counts[day_slots]
        expected = _track_level(rows.routine_counts, seasonal, self.ratios)
        # Daylight saving time skips an hour of the night.
        skipped_counts = _SLOTS_PER_HOUR * is_night(edges[:-1], 2 * SLOT_SECONDS)
        forecast = Forecast(
            seasonal_counts=seasonal,
            expected_counts=expected,
            base_counts=lengths * base_counts,
            lowest_counts=lowest,
            is_opening=self._is_opening(day_slots),
            is_near_closed=lowest < base_counts,
            is_steady=(counts >= self.row_counts.mean() / 2) & (lowest >= counts / 2),
            pauses=np.maximum(PARAMETERS.pause_margin * self.pauses[day_slots], skipped_counts),
            pause_row_count=self.pause_row_count,
        )
        max_exposure = np.minimum(expected, PARAMETERS.max_exposure_level * seasonal)
        # A batch that is long enough to be in the cycle is still a surge.
        usual = np.minimum(counts, PARAMETERS.max_rise * base_counts)
        surges = compute_surges(count_live_rows(rows), usual)
        return Traffic(np.minimum(rows.routine_counts, max_exposure), usual, surges, forecast)

    def _is_opening(self, day_slots: NDArray[np.intp]) -> BoolArray:
        """Return whether closed hours end near each of `day_slots`, and business follows."""
        offsets = np.arange(-PARAMETERS.shift_radius, PARAMETERS.shift_radius + 1)
        counts = self.row_counts[(day_slots[:, None] + offsets) % SLOTS_PER_DAY]
        earlier, later = counts[:, offsets <= 0].min(axis=1), counts[:, offsets >= 0].max(axis=1)
        return np.asarray(earlier <= PARAMETERS.max_closed_share * later)


class DatedLevel(msgspec.Struct, tag=True):
    """The usual rows of a slot that has no time of day.

    A surge at night can stay below the median. So the level is a moving average, which follows
    the daily cycle and is held during a jump.
    """

    median_count: float
    level: float = 0.0
    held_count: int = 0
    """The slots for which `level` has been held."""

    def track_traffic(self, rows: Rows) -> Traffic:
        """Return the traffic of the slots of the next `rows`, and advance the level."""
        counts, levels = count_live_rows(rows), np.empty(rows.slots.count)
        for slot, count in enumerate(counts.tolist()):
            levels[slot] = level = self.level or self.median_count
            if not count:
                continue  # A slot of backfilled rows or of copies says nothing about the level.
            self.held_count = self.held_count + 1 if compute_surges(count, levels[slot]) else 0
            if not self.held_count:
                self.level = level + PARAMETERS.dated_level_update_rate * (count - level)
            elif self.held_count >= PARAMETERS.max_surge_slot_count:
                self.level, self.held_count = count, 0
        usual = np.minimum(levels, PARAMETERS.max_dated_level * self.median_count)
        surges = compute_surges(counts, usual)
        exposure = np.minimum(rows.routine_counts, self.median_count)
        return Traffic(np.where(surges > 0, np.minimum(exposure, usual), exposure), usual, surges)


def count_live_rows(rows: Rows) -> Float64Array:
    """Return the rows in each slot that are neither late nor copies."""
    return rows.sum_by_slot(rows.is_current & ~rows.is_copy)


def compute_surges(counts: Float64Array, usual_counts: Float64Array) -> Float64Array:
    """Return each slot's relative excess of `counts` over a multiple of `usual_counts`.

    In such a surge, business can change the mix of payments.
    """
    limits = PARAMETERS.surge_multiple * (usual_counts + 3)
    return np.asarray(np.maximum(counts / limits - 1, 0))


def _locate_slots(edges: Float64Array) -> NDArray[np.intp]:
    """Return the slot of the day of the middle of each interval between the times `edges`."""
    return (edges[:-1] + edges[1:]).astype(np.intp) // (2 * SLOT_SECONDS) % SLOTS_PER_DAY


def _compute_medians(values: Float64Array, day_slots: NDArray[np.intp]) -> Float64Array:
    """Return the lower median of the `values` in each slot of the day, or 0 if it has none."""
    counts = np.bincount(day_slots, minlength=SLOTS_PER_DAY)
    ordered = np.append(values[np.lexsort((values, day_slots))], 0.0)
    return ordered[np.where(counts > 0, np.cumsum(counts) - counts // 2 - 1, -1)]


def _compute_envelope(values: Float64Array, radius: int) -> Float64Array:
    """Return the cyclic `values` without peaks of up to `2 * radius` slots."""
    minima = _view_neighbors(values, radius).min(axis=1)
    return np.asarray(_view_neighbors(minima, radius).max(axis=1))


def _view_neighbors(values: Float64Array, radius: int) -> Float64Array:
    """Return `[len(values), 2 * radius + 1]`: each of the cyclic `values` with its neighbors."""
    return sliding_window_view(np.pad(values, radius, "wrap"), 2 * radius + 1)


@compile_kernel
def _track_level(
    counts: Float64Array, seasonal_counts: Float64Array, ratios: Float64Array
) -> Float64Array:
    """Return `seasonal_counts` times the second lowest of the last four hours' mean `ratios`."""
    expected = np.empty(len(counts))
    for slot in range(len(counts)):
        lowest = level = np.inf
        for hour in range(_LEVEL_HOUR_COUNT):
            mean = 0.0
            for index in range(_SLOTS_PER_HOUR * hour, _SLOTS_PER_HOUR * (hour + 1)):
                mean += ratios[index] / _SLOTS_PER_HOUR
            lowest, level = min(lowest, mean), min(level, max(lowest, mean))
        expected[slot] = level * seasonal_counts[slot]
        if seasonal_counts[slot] >= 1 and (counts[slot] > 0 or expected[slot] < 5):
            for index in range(1, len(ratios)):
                ratios[index - 1] = ratios[index]
            max_count = 1.3 * expected[slot] + 2 * seasonal_counts[slot] ** 0.5
            ratios[-1] = min(counts[slot], max_count) / seasonal_counts[slot]
    return expected
