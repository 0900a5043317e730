"""Holes in the sequences of timestamps and transfer ids."""

import math

import numpy as np

from fedspectra.graph.signature.grouping import Floats, Mask
from fedspectra.graph.transfers import Transfers
from fedspectra.protocol.signature import Signature

MIN_ID_DENSITY = 0.25
"""Sparser ids are not one bank's counter, and their gaps say nothing."""
ID_TRIM_DIVISOR = 20
TIME_BIN_COUNT = 50
HOUR = 3600
WEEK_HOURS = 168
BIN_HOURS = (1, 2, 4, 6, 12, 24)
MIN_BIN_ROWS = 6
EDGE_COUNT = 8
"""Timestamps on each side of a gap that give the rate around it."""
MIN_HOLE_COUNT = 25
"""A gap in which that rate predicts fewer timestamps can be chance."""
MIN_WEEK_COUNT, MAX_WEEK_COUNT = 2, 200
FENCE_MULTIPLE = 5
"""A timestamp this many interquartile ranges outside the quartiles is a placeholder."""


def find_plausible_times(timestamps: Floats) -> Mask:
    """Return which timestamps are present and are no placeholder, such as 0 or 9999-12-31."""
    distinct = np.unique(timestamps[np.isfinite(timestamps)])
    if len(distinct) == 0:
        return np.zeros(len(timestamps), np.bool_)
    low, high = distinct[len(distinct) // 4], distinct[-1 - len(distinct) // 4]
    margin = FENCE_MULTIPLE * (high - low)
    return np.asarray((timestamps >= low - margin) & (timestamps <= high + margin))


def infer_hour(timestamp: float) -> int:
    """Return an hour in the unit of `timestamp`: since 1970, its size shows s, ms, us or ns."""
    return int(HOUR * 1000 ** max(int(math.log10(max(timestamp, 1)) - 8) // 3, 0))


def measure_coverage(transfers: Transfers, row_count: int) -> Signature:
    """Return the statistics that the columns allow. `transfers` is a sample of `row_count` rows."""
    scores: Signature = {}
    if transfers.timestamp is not None:
        times = np.sort(transfers.timestamp[find_plausible_times(transfers.timestamp)])
        trim = len(times) // 500
        gaps = np.sort(np.diff(np.unique(times[trim : len(times) - trim])))
        if len(gaps) >= 3:
            span = gaps.sum()
            bin_width = max(gaps[0], span / TIME_BIN_COUNT)
            scores["time_resolution"] = gaps[0] / bin_width
            # Nights and weekends recur, so only the excess over the next gap is a hole.
            missing_share = max((gaps[-1] - gaps[-2]) / span, _measure_weekly_holes(times, gaps[0]))
            scores["time_gaps"] = -np.log1p(-min(missing_share, 0.99))
            scores["time_holes"] = _measure_sudden_holes(np.unique(times))
            scores["time_span"] = np.log(span)
            scores["time_coverage"] = np.log(np.minimum(gaps, bin_width).sum())
    if transfers.transfer_key is not None and transfers.transfer_key.any():
        ids = np.sort(transfers.transfer_key[transfers.transfer_key != 0])
        # Rows that are posted late have ids from before the range of the others.
        trim = len(ids) // ID_TRIM_DIVISOR
        inner_count = row_count * (1 - 2 * trim / len(ids))
        density = inner_count / (int(ids[-1 - trim]) - int(ids[trim]) + 1)
        if density >= MIN_ID_DENSITY:
            scores["id_gaps"] = max(-np.log(density), 0.0)
    return scores


def _measure_weekly_holes(times: Floats, resolution: float) -> float:
    """Return the share of rows missing from empty hours, judged by those hours of other weeks."""
    hour = infer_hour(times[0])
    hour_count = (times[-1] - times[0]) / hour
    if not MIN_WEEK_COUNT <= hour_count / WEEK_HOURS <= MAX_WEEK_COUNT:
        return 0.0
    shortest = max(resolution / hour, MIN_BIN_ROWS * hour_count / len(times))
    hours = next((each for each in BIN_HOURS if each >= shortest), BIN_HOURS[-1])
    counts = np.bincount(((times - times[0]) // (hours * hour)).astype(np.intp))
    period = WEEK_HOURS // hours
    weeks = np.pad(counts.astype(np.float64), (0, -len(counts) % period), constant_values=np.nan)
    weeks = weeks.reshape(-1, period)
    usual = np.nanmedian(weeks, axis=0)
    # An hour with rows in only one week, such as a payday's, is not usual.
    is_usual = (np.count_nonzero(weeks > 0, axis=0) > 1) & (usual >= MIN_BIN_ROWS / 2)
    missing_count = float((is_usual * usual) @ np.count_nonzero(weeks == 0, axis=0))
    return missing_count / (missing_count + len(times))


def _measure_sudden_holes(times: Floats) -> float:
    """Return -ln(1 - share of the distinct `times` that gaps lack, at the rate on both sides)."""
    starts, ends = times[EDGE_COUNT : -EDGE_COUNT - 1], times[EDGE_COUNT + 1 : -EDGE_COUNT]
    before, after = starts - times[: len(starts)], times[len(times) - len(ends) :] - ends
    spacings = np.maximum(before, after) / EDGE_COUNT
    is_hole = ends - starts > MIN_HOLE_COUNT * spacings
    starts, ends, spacings = starts[is_hole], ends[is_hole], spacings[is_hole]
    # Rows that come in bursts have a higher rate around a gap than over the window.
    spacings = np.maximum(spacings, (times[-1] - times[0] - (ends - starts).sum()) / len(times))
    # A closing time or a maintenance window recurs at the same time of the day.
    day = 24 * infer_hour(times[0])
    is_recurring = np.full(len(starts), times[-1] - times[0] > day)
    for edges in (starts, ends):
        order = np.argsort(edges % day)
        phases = (edges % day)[order]
        distances = np.diff(phases, append=phases[:1] + day)
        distances = np.minimum(distances, np.roll(distances, 1))
        is_recurring[order] &= distances < EDGE_COUNT * spacings[order]
    return math.log1p(((ends - starts) / spacings)[~is_recurring].sum() / len(times))
