"""Accounts that act out of character: in the opposite role, or as a dense block."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.panel import Panel
from fedspectra.signature.stream.rows import PARTNER_SLOT_COUNT, Rows

_MIN_PARTNER_COUNT = 1.5
_PARTNER_MULTIPLE = 3.0


def measure_roles(
    rows: Rows,
    panel: Panel,
    keys: NDArray[np.uint64],
    slices: NDArray[np.int16],
    strata: tuple[BoolArray, BoolArray],
) -> dict[str, Moments]:
    """Count the reversed rows of one-way accounts and of pairs, and the rows of dense blocks.

    `keys` are the rows' slice keys, and `slices` their indices in `panel`. In a dense block, both
    endpoints have had far more partners within the hour than they usually have rows. Only small
    amounts count there, because a fraud ring is a dense block of large ones.
    """
    opposites = panel.find_slices(~keys[:, :2])
    is_reversed = panel.is_one_way[opposites[:, 0]] | panel.is_one_way[opposites[:, 1]]
    is_one_way = is_reversed | panel.is_one_way[slices[:, 0]] | panel.is_one_way[slices[:, 1]]
    usual_shares = panel.shares[slices[:, :2]]
    usual_counts = PARTNER_SLOT_COUNT * panel.rows_per_slot * usual_shares
    is_dense = rows.partner_counts > _MIN_PARTNER_COUNT + _PARTNER_MULTIPLE * usual_counts
    is_small = strata[0] & rows.is_current
    dense_counts = rows.sum_by_slot(is_dense[:, 0] & is_dense[:, 1] & is_small)
    moments = {"dense_block": Moments(dense_counts, rows.sum_by_slot(is_small))}
    for index, stratum in enumerate(strata):
        is_routine = stratum & rows.is_routine
        moments[f"reversed_roles/{index}"] = Moments(
            rows.sum_by_slot(is_reversed & is_routine), rows.sum_by_slot(is_one_way & is_routine)
        )
        is_routine &= rows.has_lookback
        moments[f"reversed_pairs/{index}"] = Moments(
            rows.sum_by_slot(rows.is_new_pair & rows.has_known_reverse & is_routine),
            rows.sum_by_slot((~rows.is_new_pair | rows.has_known_reverse) & is_routine),
        )
    return moments
