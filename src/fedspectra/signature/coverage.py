"""Holes in the sequences of timestamps and transfer ids."""

import math

import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.graph.transfers import Transfers
from fedspectra.protocol.signature import Signature

MIN_ID_DENSITY = 0.45
"""Sparser ids are not one bank's counter, and their gaps say nothing."""
HOUR = 3600
WEEK_HOURS = 168
BIN_HOURS = (1, 2, 4, 6, 12, 24)
MIN_BIN_ROWS = 6
MIN_WEEK_COUNT, MAX_WEEK_COUNT = 2, 200
FENCE_MULTIPLE = 5
"""A timestamp this many interquartile ranges outside the quartiles is a placeholder."""


def find_plausible_times(timestamps: Float64Array) -> BoolArray:
    """Return which timestamps are present and are no placeholder, such as 0 or 9999-12-31."""
    distinct = np.unique(timestamps[np.isfinite(timestamps)])
    if len(distinct) == 0:
        return np.zeros(len(timestamps), np.bool_)
    low, high = distinct[len(distinct) // 4], distinct[-1 - len(distinct) // 4]
    margin = FENCE_MULTIPLE * (high - low)
    return np.asarray((timestamps >= low - margin) & (timestamps <= high + margin))


def measure_coverage(transfers: Transfers, row_count: int) -> Signature:
    """Return the statistics that the columns allow. `transfers` is a sample of `row_count` rows."""
    scores: Signature = {}
    if transfers.timestamp is not None:
        times = np.sort(transfers.timestamp[find_plausible_times(transfers.timestamp)])
        trim = len(times) // 500
        gaps = np.sort(np.diff(np.unique(times[trim : len(times) - trim])))
        if len(gaps) >= 3:
            span = gaps.sum()
            # Nights and weekends recur, so only the excess over the next gap is a hole.
            missing_share = max((gaps[-1] - gaps[-2]) / span, _measure_weekly_holes(times, gaps[0]))
            scores["time_gaps"] = -np.log1p(-min(missing_share, 0.99))
    return scores | _measure_id_gaps(transfers, row_count)


def _measure_id_gaps(transfers: Transfers, row_count: int) -> Signature:
    """Return the share of a counter's ids that `row_count` rows lack, given a sample of them."""
    if transfers.transfer_key is None or not transfers.transfer_key.any():
        return {}
    ids = transfers.transfer_key[transfers.transfer_key != 0]
    density = row_count / (int(ids.max()) - int(ids.min()) + 1)
    return {"id_gaps": max(-math.log(density), 0.0)} if density >= MIN_ID_DENSITY else {}


def _measure_weekly_holes(times: Float64Array, resolution: float) -> float:
    """Return the share of rows missing from empty hours, judged by those hours of other weeks."""
    # The size of a time since 1970 shows whether it counts seconds, milliseconds or less.
    hour = HOUR * 1000 ** max(int(math.log10(max(times[0], 1)) - 8) // 3, 0)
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
