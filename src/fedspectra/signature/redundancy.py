"""Per-row scores whose mean is the share of rows that are copies of another row."""

import math

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float64Array
from fedspectra.graph.copies import compare_rows
from fedspectra.protocol.signature import Signature
from fedspectra.signature.coverage import find_plausible_times
from fedspectra.signature.grouping import group_rows
from fedspectra.signature.sampling import Sample

COPY_WINDOWS = {"identical_rows": 0.0, "near_copies": 1 / 500, "far_copies": 1 / 20}
"""The largest delay of a copy, as a share of the time span."""
MAX_CHANCE = 0.25
"""Rows whose equal rows are so frequent that one follows within the window are not scored."""


def score_redundancy(sample: Sample) -> dict[str, Float64Array]:
    """Return a score per row for each statistic that the columns allow. NaN excludes a row."""
    transfers = sample.transfers
    scores: dict[str, Float64Array] = {}
    copies = compare_rows(transfers)
    if transfers.transfer_key is not None:
        scores["repeated_ids"] = np.where(transfers.transfer_key == 0, np.nan, copies.is_repeated)
    equal_counts = sample.contents.get_row_sizes()
    if transfers.amount is not None:
        # Empty cells, or one placeholder in their stead, are equal without being copies.
        amounts = group_rows(transfers.amount.view(np.uint32))
        is_informative = ~np.isnan(transfers.amount) & (
            2 * amounts.get_row_sizes() < len(transfers)
        )
        scores["equal_amounts"] = np.where(is_informative, 1 - 1 / equal_counts, np.nan)
    if transfers.timestamp is not None:
        scores |= _score_delays(copies.delays, equal_counts - 1, transfers.timestamp)
    return scores


def measure_double_pairs(group_sizes: NDArray[np.intp]) -> Signature:
    """Return the excess of groups of exactly two equal rows, into which copies turn the rest."""
    _, ones, twos, threes = np.bincount(group_sizes, minlength=4)[:4].tolist()
    variance = twos + (ones * (threes > 0) + threes) / 4 + 1
    return {
        "double_pairs": (twos - math.sqrt(ones * threes)) / (ones + twos + 1),
        "double_pairs.error": math.sqrt(variance) / (ones + twos + 1),
    }


def _score_delays(
    delays: Float64Array, other_counts: NDArray[np.intp], timestamps: Float64Array
) -> dict[str, Float64Array]:
    """Score the rows that follow an equal row sooner than the bank's own repeats do.

    Legitimate repeats are about as likely in one window of delay as in the next, so the second
    window is the null model of the first. Copies fall into the first.
    """
    has_time = find_plausible_times(timestamps)
    times = np.unique(timestamps[has_time])
    if len(times) < 2:
        return {}
    resolution = float(np.diff(times).min())
    trim = len(times) // 100
    span = float(times[-1 - trim] - times[trim])
    delays = np.where(has_time, delays, np.inf)
    scores = {}
    for name, share in COPY_WINDOWS.items():
        ticks = np.floor(share * span / resolution)
        # A delay of 0 ticks is half as likely as any other, because it has only one sign.
        first_end, second_end = (ticks + 0.5) * resolution, (2 * ticks + 1.5) * resolution
        is_first = delays < first_end
        is_second = ~is_first & (delays < second_end)
        chance = (other_counts - 1) * first_end / span
        excess = is_first - is_second * (ticks + 0.5) / (ticks + 1) * np.exp(np.clip(chance, 0, 1))
        scores[name] = np.where(chance <= MAX_CHANCE, excess, np.nan)
    return scores
