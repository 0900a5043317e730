"""Numbers that stay missing from the sequence of transfer ids."""

from typing import Self

import msgspec
import numpy as np

from fedspectra.arrays import BoolArray, Float64Array, Int64Array
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.sample import ID_BLOCK_BITS, Sample
from fedspectra.signature.stream.slots import Slots

_MAX_MEDIAN_GAP = 40
_MAX_GAP_MULTIPLE = 8
_MAX_DELAY = 8
_KEPT_SLOT_COUNT = 2 * _MAX_DELAY
_MIN_LATE_SHARE = 0.01
_LATENESS_MEMORY = 0.99
_BATCH_ERROR = 0.2


class IdSequence(msgspec.Struct, kw_only=True):
    """The recent ids of a bank whose ids are a counter, or several counters.

    Rows are not exported in the order of their ids. So the gap before an id is measured only some
    slots after its arrival, once the feed's usual lateness has passed.
    """

    max_gap: float
    mean_gap: float
    gap_variance: float
    batch_row_count: float
    """A slot with more rows is a batch, which may use ids in its own way."""
    ids: Int64Array
    """Sorted and distinct."""
    ages: Int64Array
    """Per id: the slots since it arrived."""
    measured_age: int = 0
    """The ids from this age on have been measured."""
    late_counts: Float64Array
    """Decaying counts of ids, by the slots that they arrived after the next higher id."""

    @classmethod
    def fit(cls, sample: Sample, slots: Slots, is_healthy_slot: BoolArray) -> Self | None:
        """Describe the ids of a history, or return None if they are not a counter."""
        ids, slot_indices, _ = _list_ids(sample, slots)
        keys = np.sort((slot_indices << 44 | ids & (1 << 44) - 1)[is_healthy_slot[slot_indices]])
        gaps = np.diff(keys)[(keys[1:] > keys[:-1]) & (keys[1:] ^ keys[:-1] < 1 << ID_BLOCK_BITS)]
        if len(gaps) < 0.25 * len(ids) + 100 or (median := np.median(gaps)) > _MAX_MEDIAN_GAP:
            return None
        gaps = gaps[gaps <= _MAX_GAP_MULTIPLE * median]
        return cls(
            max_gap=float(_MAX_GAP_MULTIPLE * median),
            mean_gap=float(gaps.mean()),
            gap_variance=float(gaps.var()),
            batch_row_count=4 * len(ids) / slots.count,
            ids=ids[:0],
            ages=ids[:0],
            late_counts=np.zeros(_MAX_DELAY),
        )

    def measure_rows(self, sample: Sample, slots: Slots) -> Moments:
        """Estimate the rows that the excess of the gaps in the next `slots` stands for."""
        ids, slot_indices, is_current = _list_ids(sample, slots)
        # An id that is later than the recent ones fills a gap that has been counted.
        backfill_count = np.count_nonzero(~is_current)
        ids, slot_indices, chunks = ids[is_current], slot_indices[is_current], []
        for first in range(0, slots.count, _KEPT_SLOT_COUNT):
            count = min(_KEPT_SLOT_COUNT, slots.count - first)
            rows = slice(*slot_indices.searchsorted([first, first + count]))
            chunks.append(self._add_ids(ids[rows], first + count - 1 - slot_indices[rows], count))
        gap_sums, counts, filled_counts = np.concatenate(chunks, axis=1)
        filled_counts[0] += backfill_count
        variance = counts * self.gap_variance / self.mean_gap**2 + filled_counts**2
        variance += (_BATCH_ERROR * np.maximum(counts - self.batch_row_count, 0)) ** 2
        missing_counts = gap_sums / self.mean_gap - counts - filled_counts
        # Ids go missing in runs, such as those of one rejected file.
        return Moments(missing_counts, counts, variance + np.maximum(missing_counts, 0))

    def _add_ids(self, new_ids: Int64Array, new_ages: Int64Array, slot_count: int) -> Float64Array:
        """Advance by `slot_count` slots. Return `[3, slot_count]`: the sum of the gaps that became
        due, their number, and the number of `new_ids` in gaps that had been measured."""
        self.ids, sources = np.unique(np.concatenate([self.ids, new_ids]), return_index=True)
        ages = np.concatenate([self.ages + slot_count, new_ages])[sources]
        measured_age, gaps = self.measured_age + slot_count, np.diff(self.ids)
        is_close = (self.ids[1:] ^ self.ids[:-1]).view(np.uint64) < 1 << ID_BLOCK_BITS
        is_close &= gaps <= self.max_gap

        is_new = is_close & (ages[:-1] < slot_count)
        lateness = np.maximum(ages[1:] - ages[:-1], 0)[is_new]
        # Rows are sorted by time within a delivery, so a history shows no lateness.
        if slot_count < _KEPT_SLOT_COUNT:
            self.late_counts *= _LATENESS_MEMORY
            self.late_counts += np.bincount(lateness, minlength=_MAX_DELAY)[:_MAX_DELAY]
        is_common = self.late_counts > _MIN_LATE_SHARE * self.late_counts.sum()
        delay = 1 + int(np.flatnonzero(is_common).max(initial=0))

        is_due = is_close & (ages[1:] >= delay) & (ages[1:] < measured_age)
        slot_indices = np.maximum(slot_count - 1 + delay - ages[1:][is_due], 0)
        sums = np.zeros((3, slot_count))
        sums[0] = np.bincount(slot_indices, gaps[is_due], slot_count)
        sums[1] = np.bincount(slot_indices, minlength=slot_count)
        sums[2, 0] = np.count_nonzero(is_new & (ages[1:] >= measured_age))
        is_kept = ages < _KEPT_SLOT_COUNT
        self.ids, self.ages = self.ids[is_kept], ages[is_kept]
        self.measured_age = min(measured_age, delay)
        return sums


def _list_ids(sample: Sample, slots: Slots) -> tuple[Int64Array, Int64Array, BoolArray]:
    """Return the sampled ids in slot order, their slots, and whether their rows are current."""
    keys = sample.transfers.transfer_key
    is_used = sample.has_sampled_id[slots.order] & (keys is not None)
    ids = np.empty(0, np.int64) if keys is None else keys[slots.order[is_used]].view(np.int64)
    return ids, slots.indices[is_used].astype(np.int64), slots.is_current[is_used]
