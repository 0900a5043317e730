"""The differences that a bank's healthy slots have had at each time of day.

The baseline's two days can be a weekend. On a banking day, a bank may book direct debits and batch
payments hours before their other sides, or post its incoming credits late.
"""

from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from fedspectra.arrays import BoolArray, FloatArray, Int64Array
from fedspectra.protocol.evidence import SLOTS_PER_DAY
from fedspectra.reconciliation.baseline import BLOCK_SLOTS, Baseline, average_blocks
from fedspectra.reconciliation.comparison import compare_pairs, scale_pairs
from fedspectra.reconciliation.pairs import Pairs

_MIN_DEVIATION, _MIN_EFFECT = 2.5, 0.02
"""Only the part of a half hour's effect beyond both counts."""
_TOLERANCE = 2.0
"""The factor by which a routine can exceed that part."""


class Routines(NamedTuple):
    """The tolerated effects, by slot of the day."""

    excesses: FloatArray
    """Of both directions at once."""
    deficits: FloatArray
    """By [slot, direction]."""

    def select_slots(self, numbers: Int64Array) -> "Routines":
        """Return the values of the slots with `numbers`, in their order."""
        return Routines(*(each[numbers % SLOTS_PER_DAY] for each in self))


def fit_routines(
    pairs: Pairs, baseline: Baseline, numbers: Int64Array, is_healthy: BoolArray
) -> Routines:
    """Return the routines of the `is_healthy` slots of `pairs`, with consecutive `numbers`."""
    result = compare_pairs(pairs, scale_pairs(pairs, baseline.model), baseline.model)
    variances = np.where(is_healthy, result.variances, np.inf)
    means, errors = average_blocks(result.effects - baseline.effects[:, None], variances)
    margins = _MIN_DEVIATION * errors + _MIN_EFFECT
    blocks = np.vstack(((means - margins).min(axis=0), -means - margins)).clip(0)
    # A routine's hours vary from day to day.
    blocks = sliding_window_view(np.pad(blocks, ((0, 0), (1, 1))), 3, axis=1).max(axis=2)
    values = np.zeros((SLOTS_PER_DAY, len(blocks)))
    np.maximum.at(values, numbers % SLOTS_PER_DAY, blocks.T.repeat(BLOCK_SLOTS, 0)[: len(numbers)])
    return Routines(_TOLERANCE * values[:, 0], _TOLERANCE * values[:, 1:])
