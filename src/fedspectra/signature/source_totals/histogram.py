"""The rows of a snapshot by their time and their lateness. Each part is read once."""

from collections import Counter, deque
from collections.abc import Iterator, Sequence

import numpy as np
import polars as pl

from fedspectra.arrays import Float64Array
from fedspectra.graph.transfers import TransferPart
from fedspectra.graph.version import Graph

_CHUNK_ROW_COUNT = 1 << 22
_MAX_SAMPLE_SIZE = 1 << 16
_LATENESS_EDGES = 300 * 2 ** (np.arange(24) / 2)
"""Seconds. Class i has the rows that are at least `_LATENESS_EDGES[i - 1]` late."""
_CLASS_COUNT = len(_LATENESS_EDGES) + 1
_MAX_ORDERED_LATE_SHARE = 0.3
_MAX_MEAN_LATE_SHARE = 0.03
"""If more of a mean hour's rows are over an hour late, and on half of the days, the timestamps are
not booking times. Any row may then be in clearing for `_MAX_CLEARING_SECONDS`, as over a weekend
with two holidays."""
_MAX_CLEARING_SECONDS = 5.5 * 86_400
_RECENT_HOUR_COUNT, _MIN_RECURRENCE_COUNT = 12, 3
"""Late rows are routine at once if the deliveries of so many of the recent hours have had them."""
_MAX_RECURRING_SHARE = 0.8
"""Deliveries with more than this share of an hour's rows are a backlog."""
_RECENT_DELIVERY_COUNT = 12
_CELL = np.dtype(
    [(name, "f8") for name in ("time", "count", "sum", "square_sum", "delivery_time")]
    + [(name, "i8") for name in ("lateness_class", "part")]
)


class RowHistogram:
    """Counts and amounts in time bins of `resolution` seconds."""

    def __init__(self, resolution: int) -> None:
        self.resolution = resolution
        self.data_time = -np.inf
        """The 90th percentile of the timestamps of the latest delivery."""
        self._data_times = deque([-np.inf], maxlen=_RECENT_DELIVERY_COUNT)
        self._cells = np.empty(0, _CELL)
        self._part_numbers: dict[tuple[str, int], int] = {}
        """By a part's digest and its occurrence, in row order: its `part` in the cells."""

    @property
    def latest_time(self) -> float:
        """The greatest recent `data_time`, which a delivery of old rows does not lower."""
        return max(self._data_times)

    def update_parts(self, graph: Graph, allowed_lateness: float) -> float | None:
        """Count the new parts of `graph`, and remove those that it no longer has.

        Return the number of appended rows that are `allowed_lateness` older than the previous
        delivery's `data_time`, or None if there is no new row.
        """
        parts, occurrences, known = {}, Counter[str](), self._part_numbers
        for part in graph.transfer_parts:
            if part.stop > part.start:
                occurrences[part.digest] += 1
                parts[part.digest, occurrences[part.digest]] = part
        kept_keys = [key for key in parts if key in known]
        is_append = bool(kept_keys) and kept_keys == list(known)[-len(kept_keys) :]
        cells = self._cells
        if len(kept_keys) < len(known):
            cells = cells[np.isin(cells["part"], [known[key] for key in kept_keys])]
        first_number = max(known.values(), default=0) + 1
        new_keys = dict(enumerate((key for key in parts if key not in known), first_number))
        new_parts = {number: parts[key] for number, key in new_keys.items()}
        earlier_time = self.data_time
        added = self._count_parts(graph, new_parts, is_append)
        numbers = known | {key: number for number, key in new_keys.items()}
        self._part_numbers = {key: numbers[key] for key in parts}
        self._cells = np.concatenate([cells, added]) if len(added) else cells
        if not len(added):
            return None
        self._data_times.append(self.data_time)
        is_late = added["time"] + self.resolution + allowed_lateness <= earlier_time
        return float(added["count"][is_late].sum()) if is_append else 0.0

    def sum_periods(self, starts: Float64Array, ends: Float64Array) -> Float64Array:
        """Return `[3, period]`: the rows, and the sums of their amounts and squared amounts."""
        edges, indices = np.unique(np.stack([starts, ends], axis=1).ravel(), return_inverse=True)
        bins = edges.searchsorted(self._cells["time"], "right")
        # A difference of cumulative sums would lose the cents after one huge amount.
        sums = [
            np.bincount(bins, self._cells[n], len(edges) + 1)
            for n in ("count", "sum", "square_sum")
        ]
        return np.add.reduceat(np.array(sums, np.float64), indices + 1, axis=1)[:, ::2]

    def find_time_quantile(self, share: float) -> float:
        """Return the start of the bin up to which `share` of the rows lie. inf without rows."""
        if not len(cells := self._cells):
            return np.inf
        return float(
            np.quantile(cells["time"], share, weights=cells["count"], method="inverted_cdf")
        )

    def estimate_late_shares(
        self,
        starts: Float64Array,
        ends: Float64Array,
        ages: Float64Array,
        excluded_periods: Sequence[tuple[float, float]],
    ) -> Float64Array:
        """Return the share of each period's rows that may routinely be over `ages` seconds late.

        It is the highest share of any hour outside `excluded_periods` whose time of day is within
        an hour of the period's, averaged over the period's hours, or that of the recent deliveries.
        """
        cells, classes = self._cells, self._cells["lateness_class"].copy()
        for start, end in excluded_periods:
            classes[(cells["time"] >= start) & (cells["time"] < end)] = 0
        hours, indices = np.unique(cells["time"] // 3600, return_inverse=True)
        keys = indices * _CLASS_COUNT + classes
        counts = np.bincount(keys, cells["count"], len(hours) * _CLASS_COUNT)
        later_counts = counts.reshape(-1, _CLASS_COUNT)[:, ::-1].cumsum(axis=1)[:, ::-1]
        shares = np.zeros((24, _CLASS_COUNT))
        hourly_shares = later_counts / later_counts[:, :1]
        np.maximum.at(shares, (hours % 24).astype(np.intp), hourly_shares)
        shares = np.max([np.roll(shares, shift, axis=0) for shift in (-1, 0, 1)], axis=0)
        hour_counts = np.ceil(ends / 3600) - starts // 3600
        is_covered = (np.arange(24)[:, None] - starts // 3600) % 24 < hour_counts
        weights = np.bincount((hours % 24).astype(np.intp), later_counts[:, 0], 24) + 1
        # A delay can be longer than any that the window has had.
        age_classes = _LATENESS_EDGES.searchsorted(np.minimum(ages, 900 + ages / 2), "right")
        by_hour = np.maximum(shares, self._estimate_recurring_shares())[:, age_classes]
        late_shares = hourly_shares[:, _LATENESS_EDGES.searchsorted(3600) + 1]
        days = np.unique(hours // 24, return_inverse=True)[1]
        daily_shares = np.bincount(days, late_shares) / np.bincount(days)
        usual_share = min(late_shares.mean(), np.sort(daily_shares)[len(daily_shares) // 2])
        if usual_share > _MAX_MEAN_LATE_SHARE:
            by_hour[:, ages < _MAX_CLEARING_SECONDS] = 1
        return np.asarray(np.average(by_hour, axis=0, weights=is_covered * weights[:, None]))

    def _estimate_recurring_shares(self) -> Float64Array:
        """Return, by class, the share of an hour's rows that recent deliveries keep bringing at
        least that late. Unlike a backfill, such rows are routine during an incident too."""
        cells = self._cells
        hours = np.unique(cells["time"] // 3600, return_inverse=True)[1]
        weights = cells["count"] / np.bincount(hours, cells["count"])[hours]
        ages = (self.latest_time - cells["delivery_time"]) / 3600
        is_recent = (ages >= 0) & (ages < _RECENT_HOUR_COUNT)
        keys = ages[is_recent].astype(np.intp) * _CLASS_COUNT + cells["lateness_class"][is_recent]
        shares = np.bincount(keys, weights[is_recent], _RECENT_HOUR_COUNT * _CLASS_COUNT)
        shares = shares.reshape(-1, _CLASS_COUNT)[:, ::-1].cumsum(axis=1)[:, ::-1]
        shares[shares[:, _LATENESS_EDGES.searchsorted(1800)] > _MAX_RECURRING_SHARE] = 0
        return np.asarray(np.sort(shares, axis=0)[-_MIN_RECURRENCE_COUNT])

    def _count_parts(
        self, graph: Graph, parts: dict[int, TransferPart], is_append: bool
    ) -> np.ndarray:
        """Return the cells of `parts`, which are given by number, and advance `data_time`.

        An appended row is late by its distance from the previous delivery. The deliveries of other
        rows were not observed, so the rows before them take the place of that delivery.
        """
        chunks, progress, last_times = [np.empty(0, _CELL)], np.array([-np.inf]), []
        for number, part in parts.items():
            for times, amounts in _iter_timed_rows(graph, part):
                if is_append:
                    progress = np.array([self.data_time])
                    last_times.append(float(np.quantile(times, 0.9, method="lower")))
                else:
                    progress = np.maximum(_estimate_progress(times), progress[-1])
                    last_times = [float(progress[-1]), self.data_time]
                chunks.append(self._create_cells(times, amounts, progress - times, number))
        cells = np.concatenate(chunks)
        cells["delivery_time"] = self.latest_time if is_append else np.nan
        self.data_time = max(last_times, default=self.data_time)
        if len(cells) and not is_append and not _is_in_delivery_order(cells):
            cells["lateness_class"] = 0
        return cells

    def _create_cells(
        self, times: Float64Array, amounts: Float64Array, lateness: Float64Array, part_number: int
    ) -> np.ndarray:
        bins = (times // self.resolution).astype(np.int64)
        keys = bins * _CLASS_COUNT + _LATENESS_EDGES.searchsorted(lateness, "right")
        keys, indices = np.unique(keys, return_inverse=True)
        cells = np.empty(len(keys), _CELL)
        cells["time"] = keys // _CLASS_COUNT * self.resolution
        cells["lateness_class"], cells["part"] = keys % _CLASS_COUNT, part_number
        for name, weights in (("count", None), ("sum", amounts), ("square_sum", amounts**2)):
            cells[name] = np.bincount(indices, weights)
        return cells


def _is_in_delivery_order(cells: np.ndarray) -> bool:
    """Return False for shuffled or sharded rows: many look late by an eighth of their span."""
    hours = np.unique(cells["time"] // 3600, return_inverse=True)[1]
    span = np.ptp(np.quantile(cells["time"], [0.05, 0.95]))
    is_late = cells["lateness_class"] >= _LATENESS_EDGES.searchsorted(max(span / 8, 3600))
    shares = np.bincount(hours, cells["count"] * is_late) / np.bincount(hours, cells["count"])
    return bool(shares.mean() <= _MAX_ORDERED_LATE_SHARE)


def _iter_timed_rows(
    graph: Graph, part: TransferPart
) -> Iterator[tuple[Float64Array, Float64Array]]:
    """Yield the timestamps and amounts of `part`'s rows that have a timestamp, in chunks."""
    for start in range(part.start, part.stop, _CHUNK_ROW_COUNT):
        rows = slice(start, min(start + _CHUNK_ROW_COUNT, part.stop))
        times = graph.get_column("timestamp")[rows]
        amounts = np.zeros(len(times))
        if graph.has_column("amount"):
            amounts[:] = np.nan_to_num(graph.get_column("amount")[rows])
        if (is_timed := np.isfinite(times)).any():
            yield times[is_timed], amounts[is_timed]


def _estimate_progress(times: Float64Array) -> Float64Array:
    """Return, for each of `times`, the highest median of about an hour of rows up to it."""
    stride = 1 + len(times) // _MAX_SAMPLE_SIZE
    sample = times[::stride]
    hour_count = 1 + np.ptp(np.quantile(sample, [0.05, 0.95])) / 3600
    window_size = max(int(len(sample) / hour_count), 5)
    medians = pl.Series(sample).rolling_quantile(
        0.5, "lower", window_size, min_samples=1, center=True
    )
    return np.repeat(medians.cum_max().to_numpy(), stride)[: len(times)]
