"""Missing stretches in the sequence of transfer ids, and in the sequence of timestamps."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.rows import Rows
from fedspectra.signature.stream.sample import ID_BLOCK_BITS, Sample
from fedspectra.signature.stream.slots import Floats, Mask, Slots

_MAX_MEDIAN_ID_GAP = 40
_MAX_GAP_MULTIPLE = 20
_CONTEXT_COUNT = 40
"""Distinct timestamps on each side of a gap from which the local rate is estimated."""
_LATE_ROW_PENALTY = 3.0
"""Rows that commit late fill a gap at exp(-3) of the rate around it."""
_MAX_TIME_GAP = 3 * SLOT_SECONDS
"""A longer pause may be an outage, whose rows are booked afterwards."""


class IdSequence(NamedTuple):
    """The differences between consecutive transfer ids, at a bank whose ids are a counter."""

    max_gap: float
    mean: float
    variance: float


def fit_id_sequence(sample: Sample, slots: Slots, is_healthy_slot: Mask) -> IdSequence | None:
    """Describe the ids of a history, or return None if they are not a counter."""
    gaps, slot_indices = _list_id_gaps(sample, slots)
    gaps = gaps[is_healthy_slot[slot_indices]]
    if len(gaps) < 0.25 * sample.has_sampled_id.sum() + 100:
        return None
    if (median := float(np.median(gaps))) > _MAX_MEDIAN_ID_GAP:
        return None
    gaps = gaps[gaps <= _MAX_GAP_MULTIPLE * median]
    return IdSequence(_MAX_GAP_MULTIPLE * median, float(gaps.mean()), float(gaps.var()))


def measure_id_gaps(sample: Sample, slots: Slots, sequence: IdSequence) -> Moments:
    """Estimate the number of rows that the excess of the id gaps stands for."""
    gaps, slot_indices = _list_id_gaps(sample, slots)
    is_valid = gaps <= sequence.max_gap
    counts = np.bincount(slot_indices, is_valid, slots.count).astype(np.float64)
    total = np.bincount(slot_indices, gaps * is_valid, slots.count) / sequence.mean - counts
    # A row that commits late fills a gap of an earlier slot.
    total[0] -= np.count_nonzero(sample.has_sampled_id[slots.order] & ~_is_on_time(slots))
    return Moments(
        np.maximum(total, -counts), counts, counts * sequence.variance / sequence.mean**2
    )


def _list_id_gaps(sample: Sample, slots: Slots) -> tuple[Floats, NDArray[np.intp]]:
    """Return the differences of consecutive distinct ids within a slot and block, and the slots."""
    if sample.transfers.transfer_key is None:
        return np.empty(0), np.empty(0, np.intp)
    is_used = sample.has_sampled_id[slots.order] & _is_on_time(slots)
    ids = sample.transfers.transfer_key[slots.order[is_used]].view(np.int64)
    keys = np.sort(slots.indices[is_used] << 44 | ids & (1 << 44) - 1)
    is_adjacent = (keys[1:] > keys[:-1]) & (keys[1:] ^ keys[:-1] < 1 << ID_BLOCK_BITS)
    return (keys[1:] - keys[:-1])[is_adjacent].astype(np.float64), keys[1:][is_adjacent] >> 44


def _is_on_time(slots: Slots) -> Mask:
    is_on_time: Mask = slots.is_current & ~(slots.is_timed & (slots.times < slots.edges[0]))
    return is_on_time


def measure_time_gaps(rows: Rows, earlier: Floats) -> tuple[Moments, Floats]:
    """Measure the empty time at the start of each slot, where a truncated export ends.

    Args:
        earlier: The last distinct seconds before `rows`.

    Returns:
        The moments, and `earlier` for the next delivery.
    """
    is_used = rows.is_current & rows.is_timed
    seconds = np.concatenate([earlier, np.floor(rows.times[is_used])])
    slot_indices = np.concatenate([np.full(len(earlier), -1), rows.slot_indices[is_used]])
    is_distinct = np.ones(len(seconds), np.bool_)
    is_distinct[1:] = seconds[1:] > np.maximum.accumulate(seconds)[:-1]
    seconds = seconds[is_distinct]
    offsets = slot_indices[is_distinct].searchsorted(np.arange(rows.slots.count + 1))
    return Moments(*_find_time_gaps(seconds, offsets)), seconds[-_CONTEXT_COUNT - 1 :]


@compile_kernel
def _find_time_gaps(seconds: Floats, offsets: NDArray[np.intp]) -> tuple[Floats, Floats, Floats]:
    """Return, per slot, the log likelihood ratio of a gap after the previous slot's last second,
    that of a gap as long as a slot, and the variance that turns the first into a deviation."""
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
        hazard = -math.log1p(-occupancy)
        for rank in range((stop - start) // 2):
            empty_seconds = seconds[start + rank] - last - 1 - rank
            ratios[slot] = max(ratios[slot], hazard * empty_seconds - _LATE_ROW_PENALTY * rank)
        if ratios[slot] < hazard * _MAX_TIME_GAP:
            exposures[slot], variances[slot] = hazard * SLOT_SECONDS, ratios[slot] / 2
            ratios[slot] -= 2  # The mean of the gap that contains a given instant.
        else:
            ratios[slot] = 0
    return ratios, exposures, variances
