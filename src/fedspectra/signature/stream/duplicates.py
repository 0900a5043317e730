"""Rows that repeat an earlier row."""

import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.rows import Rows

_MAX_COPY_COUNT = 1.3
"""A payment that had already recurred within a day, such as a fee, recurs legitimately."""
_BATCH_COPY_SHARE = 0.02
_REPLAYED_SHARE = 0.8
_MIN_ORDINARY_SHARE = 0.4
_CONTROL_SLOT_COUNT = 6


def measure_duplicates(rows: Rows, surges: Float64Array) -> dict[str, Moments]:
    """Count the rows that repeat an id, a whole row, or a payment of the last 5 minutes.

    Each slot's relative excess of rows, `surges`, widens its error, because a batch books a
    customer's equal orders at one instant.
    """
    row_counts = rows.sum_by_slot(np.ones(len(rows.times)))
    is_near = rows.is_copy.copy()
    is_replayed = rows.sum_by_slot(is_near) > _REPLAYED_SHARE * row_counts
    is_near &= (rows.copy_counts < _MAX_COPY_COUNT) | is_replayed[rows.slot_indices]
    is_identical = is_near & rows.is_timed & (rows.copy_delays == 0)
    variance = (_BATCH_COPY_SHARE * np.minimum(surges, 1) * row_counts) ** 2
    moments = {
        "identical_rows": Moments(
            rows.sum_by_slot(is_identical), rows.sum_by_slot(rows.is_timed), variance
        ),
        "near_copies": Moments(rows.sum_by_slot(is_near), row_counts, variance),
    }
    if rows.transfers.transfer_key is not None:
        moments["repeated_ids"] = Moments(rows.sum_by_slot(rows.has_repeated_id), row_counts)
    return moments


def fit_ceilings(history: Rows) -> dict[str, float]:
    """Return, by statistic, the largest share of rows that counts as healthy at this bank.

    A ceiling exposes a fault that spans the whole history. Equal rows are common by chance where
    there are no amounts, no seconds or few accounts, and such a bank has no ceiling for them.
    """
    ceilings, transfers = {"repeated_ids": 0.002}, history.transfers
    has_seconds = np.mean(history.is_timed & (history.times.astype(np.int64) % 60 > 0)) > 0.25
    if transfers.amount is None or history.is_ordinary.mean() < _MIN_ORDINARY_SHARE:
        return ceilings
    delays = history.copy_delays
    chance = float(
        np.mean((delays > SLOT_SECONDS) & (delays <= _CONTROL_SLOT_COUNT * SLOT_SECONDS))
    )
    if transfers.end_to_end_key is not None and np.mean(transfers.end_to_end_key > 0) > 0.5:
        ceilings["near_copies"] = 0.005 + chance
    elif has_seconds:
        ceilings["near_copies"] = 0.025 + chance
    else:
        ceilings["near_copies"] = 0.05 + chance
    return ceilings | {"identical_rows": ceilings["near_copies"]}
