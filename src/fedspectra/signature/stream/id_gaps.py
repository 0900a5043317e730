"""Missing numbers in the sequence of transfer ids."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.sample import ID_BLOCK_BITS, Sample
from fedspectra.signature.stream.slots import Floats, Mask, Slots

_MAX_MEDIAN_ID_GAP = 40
_MAX_GAP_MULTIPLE = 20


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
    late_counts = np.zeros(slots.count)
    late_counts[0] = np.count_nonzero(sample.has_sampled_id[slots.order] & ~_is_on_time(slots))
    variance = counts * sequence.variance / sequence.mean**2 + late_counts**2
    return Moments(total - late_counts, counts, variance)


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
