"""Finds the offset of a reference's clock, from the fluctuations that it shares with the bank."""

from collections import Counter, defaultdict
from collections.abc import Mapping

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from fedspectra.arrays import BoolArray, FloatArray
from fedspectra.protocol.evidence import SLOTS_PER_DAY
from fedspectra.reconciliation.links import Mirror, Publication
from fedspectra.reconciliation.series import COUNTS, HOUR_SLOTS, MARKS, SLOT_COUNT, UNKNOWN

OFFSET_STEP = HOUR_SLOTS // 2
MAX_OFFSET = 26 * HOUR_SLOTS
RETAINING_DEVIATION = 2.0
CHANGING_DEVIATION = 4.5
CERTAIN_DEVIATION = 6.0
JUMP_SLOT_COUNT = 24
CURRENT_SLOT_COUNT = 6
DOUBT_LOG_LIKELIHOOD = 1.0
MIN_JUMP_LAG = 5
JUMP_LOG_LIKELIHOOD = 14.0


def fit_offsets(publication: Publication, mirrors: Mapping[str, Mirror]) -> None:
    """Set the offset of each of `mirrors` to the multiple of half an hour that fits, or to None.

    A pair with too few rows gets the most frequent offset of the others, if that fits at all.
    """
    assert publication.counts.slots is not None
    offsets = np.arange(-MAX_OFFSET, MAX_OFFSET + 1, OFFSET_STEP)
    end, undecided = publication.counts.slots.end, {}
    for name, mirror in mirrors.items():
        serials = mirror.history_serial, publication.counts.recount_serial, end // SLOTS_PER_DAY
        if mirror.offset is not None and mirror.fitted_serials == serials:
            continue
        own, mirror.fitted_serials = publication.create_slots(name), serials
        assert own is not None
        own.values[MARKS] = UNKNOWN * ~publication.is_known
        signs, start = _find_signs(own.values), end - SLOT_COUNT
        previous, mirror.offset = mirror.offset, mirror.offset or 0
        fit = _correlate_signs(signs, _find_signs(mirror.select_slots(start, end))[::-1, None])
        if fit >= CERTAIN_DEVIATION:
            continue
        values = _find_signs(mirror.slots.select_periods(start - MAX_OFFSET, end + MAX_OFFSET))
        shifted = sliding_window_view(values[::-1], SLOT_COUNT, axis=1)[:, ::OFFSET_STEP]
        fits = _correlate_signs(signs, shifted)
        if fits.max() >= max(CHANGING_DEVIATION, fit + 1):
            mirror.offset, mirror.jump = int(offsets[fits.argmax()]), None
        elif fit < (RETAINING_DEVIATION if previous is not None else CHANGING_DEVIATION):
            mirror.offset, mirror.jump, undecided[name] = None, None, fits
    frequencies = Counter(each.offset for each in mirrors.values() if each.offset is not None)
    for offset in [each for each, _ in frequencies.most_common(4)] or [0]:
        for name, fits in undecided.items():
            is_fitting = abs(offset) <= MAX_OFFSET and fits[offsets == offset] > RETAINING_DEVIATION
            if is_fitting and mirrors[name].offset is None:
                mirrors[name].offset = offset


def follow_jumps(
    publication: Publication, mirrors: Mapping[str, Mirror], factors: FloatArray
) -> BoolArray:
    """Move the offsets of those `mirrors` by whole hours whose latest slots fit far better then.

    Return those that fit only somewhat better. `factors` is that of `PairModel`. The references
    with about the same lead are tested together, since a change of the bank's own clock moves all
    of them.
    """
    assert publication.counts.slots is not None
    end = publication.counts.slots.end
    groups: dict[int, list[tuple[int, Mirror, float]]] = defaultdict(list)
    for index, (name, mirror) in enumerate(mirrors.items()):
        assert mirror.offset is not None
        lead = mirror.slots.end - mirror.offset - end
        if MIN_JUMP_LAG <= abs(lead) <= MAX_OFFSET:
            shift = HOUR_SLOTS * (round(lead / HOUR_SLOTS) or int(np.sign(lead)))
            moved, current = (
                _measure_fits(publication, name, mirror, factors[index], each)
                for each in (shift, 0)
            )
            # The likelihood ratios grow with the slot count, so `current` must not cover fewer.
            slot_count = max(int(moved.argmax()) + 1, CURRENT_SLOT_COUNT)
            gain = moved.max() - max(current[slot_count - 1], -JUMP_LOG_LIKELIHOOD / 4)
            groups[shift].append((index, mirror, min(gain, 2 * max(moved.max(), 0))))
    is_in_doubt = np.zeros(len(mirrors), np.bool_)
    for shift, group in groups.items():
        has_jumped = sum(gain for *_, gain in group) >= 2 * JUMP_LOG_LIKELIHOOD
        for index, mirror, gain in group:
            if gain >= (DOUBT_LOG_LIKELIHOOD if has_jumped else JUMP_LOG_LIKELIHOOD):
                assert mirror.offset is not None
                mirror.jump, mirror.offset = (end - 1, mirror.offset), mirror.offset + shift
            else:
                is_in_doubt[index] = gain >= DOUBT_LOG_LIKELIHOOD
    return is_in_doubt


def _measure_fits(
    publication: Publication, name: str, mirror: Mirror, factors: FloatArray, shift: int
) -> FloatArray:
    """Return the log likelihood ratio of agreeing counts to independent ones, in each suffix of
    the latest slots that both banks have if the offset of `mirror` moves by `shift`."""
    slots, index = publication.counts.slots, publication.indices.get(name)
    assert slots is not None and mirror.offset is not None
    if index is None:
        return np.zeros(JUMP_SLOT_COUNT)
    offset = mirror.offset + shift
    stop = min(slots.end, mirror.slots.end - offset)
    values = mirror.slots.select_periods(stop + offset - JUMP_SLOT_COUNT, stop + offset)
    span = slice(stop - slots.end + SLOT_COUNT - JUMP_SLOT_COUNT, stop - slots.end + SLOT_COUNT)
    own, other = slots.values[index, :2, span] / factors, values[COUNTS][::-1] * factors
    sums, squares = own + other, np.square(own - other)
    near, far = (0.05 + np.abs(factors - 1 / factors) / 2) * sums + 0.2, sums + 0.2
    terms = np.maximum(np.log(far / near) - squares * (1 / near - 1 / far), -5).sum(axis=0) / 2
    terms *= (values[MARKS] < UNKNOWN) & publication.is_known[span]
    return np.asarray(terms[::-1].cumsum())


def _find_signs(values: np.ndarray) -> FloatArray:
    """Return by [direction, slot] whether the counts of `values` exceed their two neighbors'."""
    counts, signs = values[COUNTS], np.zeros((2, values.shape[1]), np.float32)
    excess = 2 * counts[:, 1:-1].astype(np.float32) - counts[:, :-2] - counts[:, 2:]
    signs[:, 1:-1] = np.sign(excess) * ((excess > 0) | (counts[:, 1:-1] > 0))
    return np.asarray(signs * (values[MARKS] < UNKNOWN))


def _correlate_signs(own: FloatArray, shifted: FloatArray) -> FloatArray:
    """Return a z-score per offset, for `own` [direction, slot] and `shifted` [.., offset, ..]."""
    centered = own - own.mean(axis=1, keepdims=True)
    products = np.einsum("dt,dot->o", centered, shifted)
    squares = np.einsum("dt,dot,dot->o", np.square(centered), shifted, shifted)
    return np.asarray(products / np.sqrt(squares + 1))
