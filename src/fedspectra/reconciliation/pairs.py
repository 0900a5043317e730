"""The bank's slots beside those of its references, on the bank's clock."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from fedspectra.arrays import BoolArray, FloatArray
from fedspectra.reconciliation.envelopes import FLAGGED, SUSPECTED
from fedspectra.reconciliation.links import Mirror, Publication
from fedspectra.reconciliation.series import (
    COUNTS,
    DEVIANT,
    INSTANT_COUNTS,
    IRREGULAR,
    MARKS,
    SLOT_COUNT,
    UNKNOWN,
)

MIN_INSTANT_SHARE = 0.1
_STATE_WEIGHTS = {SUSPECTED: 0.2, FLAGGED: 0.0}


class Pairs(NamedTuple):
    """Unless stated, the arrays are [reference, direction, slot], and 0 where either is unknown."""

    own: FloatArray
    mirror: FloatArray
    """Both are extrapolated to the whole slot."""
    is_known: BoolArray
    is_posting: BoolArray
    """The reference posts a batch."""
    is_agreeing: BoolArray
    """It is known, and agrees with its own references."""
    own_scales: FloatArray
    """[slot]: the factor of the extrapolation."""
    mirror_scales: FloatArray
    """[reference, 1, slot]"""
    late_shares: FloatArray
    """[reference, 1, slot]: the share of `mirror` that is still to arrive."""
    priors: FloatArray
    """[reference, 1, 1]: from 0 to 1, how far its state lets it serve as a reference."""
    volumes: FloatArray
    """[direction, slot]: the bank's own rows with all references, or NaN."""

    @property
    def is_regular(self) -> BoolArray:
        """Where the reference `is_agreeing`, and posts no batch."""
        return self.is_agreeing & ~self.is_posting


def has_instant_rows(values: np.ndarray) -> bool:
    """Return whether the slots `values` [column, slot] name the instant channel throughout."""
    if len(values) < INSTANT_COUNTS.stop - 1:
        return False
    halves = np.array_split(values[-4:, values[-4:-2].any(axis=0)], 2, axis=1)
    return all(each[2:].sum() > MIN_INSTANT_SHARE * each[:2].sum() for each in halves)


def collect_pairs(
    publication: Publication,
    mirrors: Mapping[str, Mirror],
    is_instant: BoolArray,
    start: int,
    stop: int,
) -> Pairs:
    """Return the slots `start:stop` of the bank and of `mirrors`, which have slots and an offset.

    Only the instant rows count for a reference that `is_instant`.
    """
    counts, slots = publication.counts, publication.counts.slots
    assert slots is not None
    first = slots.end - SLOT_COUNT
    span, shape = slice(start - first, stop - first), (len(mirrors), 2, stop - start)
    own, mirror = np.zeros((2, *shape), np.float32)
    marks = np.zeros((len(mirrors), 1, stop - start), np.int32)
    ends = np.zeros((len(mirrors), 1, 1), np.int64)
    for index, (name, each) in enumerate(mirrors.items()):
        assert each.offset is not None
        values = each.select_slots(start, stop)
        columns = INSTANT_COUNTS if is_instant[index] else COUNTS
        ends[index] = each.slots.end - each.offset
        if len(values) < columns.stop or slots.values.shape[1] < columns.stop - 1:
            marks[index] = UNKNOWN
            continue
        marks[index], mirror[index] = values[MARKS], values[columns][::-1]
        if (row := publication.indices.get(name)) is not None:
            own[index] = slots.values[row, columns.start - 1 : columns.stop - 1, span]
    states, late_shares, elapsed_shares = np.array(
        [
            (_STATE_WEIGHTS.get(each.state, 1), each.late_share, each.elapsed_share)
            for each in mirrors.values()
        ],
        np.float32,
    ).T[..., None, None]
    numbers = np.arange(start, stop)
    own_scales = np.where(numbers == slots.end - 1, 1 / np.float32(counts.elapsed_share), 1)
    ages = (ends - 1 - numbers).clip(0, 16).astype(np.float32)
    mirror_scales = np.where(ages == 0, 1 / elapsed_shares, 1)
    is_known = np.broadcast_to((marks < UNKNOWN) & publication.is_known[span], shape)
    return Pairs(
        own=own * own_scales * is_known,
        mirror=mirror * mirror_scales * is_known,
        is_known=is_known,
        is_posting=(marks & IRREGULAR[::-1, None]).astype(np.bool_) & is_known,
        is_agreeing=((marks & DEVIANT[::-1, None]) == 0) & is_known,
        own_scales=own_scales,
        mirror_scales=mirror_scales,
        late_shares=late_shares / 2**ages,
        priors=states,
        volumes=np.where(
            publication.is_known[span], own.sum(axis=0) * own_scales, np.float32("nan")
        ),
    )
