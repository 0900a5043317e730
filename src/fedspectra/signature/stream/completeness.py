"""Whether a slot may still lack rows that are on their way, such as a second part file.

A score cannot be withdrawn, so such a slot waits until its rows would be too late.
"""

from collections.abc import Sequence

import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.detection.stream_statistics import STREAM_STATISTICS
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.signature.stream.baseline import Deviations
from fedspectra.signature.stream.slots import LATE_SECONDS
from fedspectra.signature.stream.summaries import STATISTIC_INDICES

_DEFICIT_DEVIATIONS = np.array(
    [
        each.drift + min(each.threshold / 4, 2)
        if each.kind == "drop" and not each.is_verdict
        else np.inf
        for each in STREAM_STATISTICS
    ]
)
"""By statistic: the deviation from which one slot is a large part of an alarm about lost rows."""
_WRONG_ROW_DEVIATIONS = np.array(
    [np.inf if each.kind == "drop" else 4 for each in STREAM_STATISTICS]
)


def has_wrong_rows(deviations: Float64Array) -> BoolArray:
    """Return whether each slot of `[slot, statistic]` `deviations` has its usual number of rows,
    and a fault that further rows cannot explain."""
    index = STATISTIC_INDICES["volume"]
    lacks_rows = deviations[:, index] >= _DEFICIT_DEVIATIONS[index]
    return np.asarray((deviations >= _WRONG_ROW_DEVIATIONS).any(axis=1) & ~lacks_rows)


def has_conclusive_wrong_rows(deviations: Float64Array, is_incomplete: BoolArray) -> bool:
    """Return whether the slots of `deviations` that are not `is_incomplete` raise an alarm of
    another kind than a drop."""
    values = np.nan_to_num(deviations[~is_incomplete])
    for statistic, column in zip(STREAM_STATISTICS, values.T, strict=True):
        increments = np.minimum(column, statistic.max_deviation) - statistic.drift
        total = np.cumsum(increments[::-1]).max(initial=0)
        if statistic.kind != "drop" and total >= statistic.threshold:
            return True
    return False


def list_deficits(deviations: Float64Array) -> list[int]:
    """Return the indices of the statistics whose `deviations` in one slot show missing rows."""
    return np.flatnonzero(deviations >= _DEFICIT_DEVIATIONS).tolist()


def find_incomplete_slots(deviations: Deviations, lasting_deficits: Sequence[int]) -> BoolArray:
    """Return whether each slot lacks rows that may only be late, and shows no other fault.

    Late rows explain neither a deficit whose onset is beyond the limit, nor `lasting_deficits`:
    the `list_deficits` of the last scored slot.
    """
    is_deficit = deviations.values >= _DEFICIT_DEVIATIONS
    is_deficit &= deviations.ages < LATE_SECONDS / SLOT_SECONDS
    is_deficit[:, lasting_deficits] = False
    return np.asarray(is_deficit.any(axis=1) & ~has_wrong_rows(deviations.values))
