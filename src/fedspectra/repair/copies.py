"""Estimates how many equal rows are copies with a new id or timestamp, and not real repeats."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray
from fedspectra.repair.pairs import CLASS_COUNT, REPEATED, SIMULTANEOUS, PairClasses
from fedspectra.repair.rows import MIN_Z_SCORE

_CLASSES = np.arange(CLASS_COUNT)
_LAST_COPY_CLASS = CLASS_COUNT - 4
"""Delays of up to an eighth of the window."""
_FIRST_PERIODIC_CLASS = CLASS_COUNT - 6
"""Delays from 1/64 of the window, which a nightly batch of daily payments has too."""
_IS_COPY_CLASS = (_CLASSES >= SIMULTANEOUS) & (_CLASSES <= _LAST_COPY_CLASS)
MIN_COPY_SHARE = 0.4
"""All rows of a class with this share of copies are hidden. A real repeat's original remains."""
_MIN_REPEATED_SHARE = 0.3
_RATE_MARGIN = 1.1


def estimate_copy_shares(
    classes: PairClasses, baseline: PairClasses | None, rate: float
) -> NDArray[np.float64]:
    """Return the share of copies in each pair class of the sample `classes`.

    Args:
        baseline: A sample of correct rows, which shows how many real repeats each class has.
        rate: The diagnosed copies per true row. It limits the copies where the rows alone are
            weak evidence: at long delays, and at any delay without a baseline.
    """
    counts = np.bincount(classes, minlength=CLASS_COUNT)
    if baseline is None:
        # Real repeats are about uniform in delay, and each class is half as wide as the next.
        expected = counts[_LAST_COPY_CLASS + 1] / 2.0 ** (_LAST_COPY_CLASS + 1 - _CLASSES)
        first_limited_class = 0
    else:
        baseline_counts = np.bincount(baseline, minlength=CLASS_COUNT)
        is_original = ~_IS_COPY_CLASS & (_CLASSES != REPEATED)
        scale = counts[is_original].sum() / max(baseline_counts[is_original].sum(), 1)
        expected, first_limited_class = scale * baseline_counts, _FIRST_PERIODIC_CLASS
    excess = (counts - expected) * _IS_COPY_CLASS
    excess[excess < np.maximum(MIN_COPY_SHARE * counts, MIN_Z_SCORE * np.sqrt(expected + 1))] = 0
    limit = _RATE_MARGIN * len(classes) * rate / (1 + rate)
    if counts[REPEATED] > _MIN_REPEATED_SHARE * limit:
        limit = 0  # This fault's copies keep their ids.
    limit = max(limit, excess[:first_limited_class].sum())
    return np.asarray(np.diff(excess.cumsum().clip(max=limit), prepend=0) / np.maximum(counts, 1))


def is_recent_repeat(classes: PairClasses) -> BoolArray:
    """Return whether each row repeats an earlier one sooner than a periodic payment would."""
    return (classes >= REPEATED) & (classes < _FIRST_PERIODIC_CLASS)
