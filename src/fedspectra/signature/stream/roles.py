"""Accounts that act out of character: in the opposite role, or as a dense block."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.panel import Panel
from fedspectra.signature.stream.rows import Rows
from fedspectra.signature.stream.slots import Mask

_MIN_PARTNER_COUNT = 2.5


def measure_roles(
    rows: Rows,
    panel: Panel,
    keys: NDArray[np.uint64],
    slices: NDArray[np.int16],
    strata: tuple[Mask, Mask],
) -> dict[str, Moments]:
    """Count, per stratum, the reversed rows of one-way accounts and the rows of dense blocks.

    `keys` are the rows' slice keys, and `slices` their indices in `panel`. In a dense block, both
    endpoints have had several partners within the hour, although neither is a busy account.
    """
    opposites = panel.find_slices(~keys[:, :2])
    is_reversed = panel.is_one_way[opposites[:, 0]] | panel.is_one_way[opposites[:, 1]]
    is_one_way = is_reversed | panel.is_one_way[slices[:, 0]] | panel.is_one_way[slices[:, 1]]
    is_dense = (rows.partner_counts > _MIN_PARTNER_COUNT) & (slices[:, :2] < 0) & (opposites < 0)
    moments = {}
    for index, stratum in enumerate(strata):
        is_routine, is_current = stratum & rows.is_routine, stratum & rows.is_current
        moments[f"reversed_roles/{index}"] = Moments(
            rows.sum_by_slot(is_reversed & is_routine), rows.sum_by_slot(is_one_way & is_routine)
        )
        moments[f"dense_block/{index}"] = Moments(
            rows.sum_by_slot(is_dense[:, 0] & is_dense[:, 1] & is_current),
            rows.sum_by_slot(is_current),
        )
    return moments
