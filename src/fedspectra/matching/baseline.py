"""The share of each pair's rows that stays unmatched without any fault, from its history."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.matching.history import ALL_ROWS, FAILED_ROWS
from fedspectra.matching.ledger import CREDIT, DEBIT, PEER
from fedspectra.matching.parameters import Parameters

BASELINE_DAY_COUNT = 4
"""The credits of older days can lack debits that precede the history."""
_MIN_HEALTHY_SHARE = 0.3


def sum_healthy_counts(
    counts: NDArray[np.float32], fault_rates: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return all and failed rows of `PairHistory.counts`, without those of a fault.

    `fault_rates` is by [holder, day, direction], and the result by [all or failed, holder,
    direction, is bulk].
    """
    rates, rows = fault_rates.transpose(1, 0, 2)[..., None], counts[:, ALL_ROWS]
    failed = (counts[:, FAILED_ROWS] - rates * rows) / np.maximum(1 - rates, _MIN_HEALTHY_SHARE)
    days = np.stack([rows, failed], axis=1)
    is_recent = days[:BASELINE_DAY_COUNT, 0].any()
    return np.asarray(days[: BASELINE_DAY_COUNT if is_recent else None].sum(axis=0).clip(0))


def compute_baseline(counts: NDArray[np.float64], parameters: Parameters) -> NDArray[np.float64]:
    """Return the expected share of failed rows, by [peer, holder, direction, is bulk].

    `counts` has `sum_healthy_counts` of each peer. A peer without any has a share of 1.
    """
    rows, failed, prior = counts[:, 0], counts[:, 1], parameters.prior_row_count
    pair_rows, pair_failed = rows.sum(axis=3, keepdims=True), failed.sum(axis=3, keepdims=True)
    bank_shares = (np.sqrt(pair_failed.sum(axis=0)) + 1) ** 2 / (pair_rows.sum(axis=0) + 1)
    # A pair that fails more often than chance explains keeps its own share.
    pair_shares = np.maximum(
        (pair_failed + prior * bank_shares) / (pair_rows + prior),
        (pair_failed - np.sqrt(pair_failed)) / np.maximum(pair_rows, 1),
    )
    bulk_ratios = (failed.sum(axis=0) + 2) / ((rows * pair_shares).sum(axis=0) + 2)
    shares: NDArray[np.float64] = (failed + prior * pair_shares * bulk_ratios) / (rows + prior)
    # Coarse timestamps make the history's bulk rows differ from those of the stream.
    shares[:, :, DEBIT] = np.maximum(shares, pair_shares)[:, :, DEBIT]
    shares[:, :, CREDIT] = np.maximum(shares, pair_shares * parameters.pair_floor)[:, :, CREDIT]
    shares[..., 1] *= 1 + parameters.bulk_tolerance
    # A bank that books a payroll as one debit also lacks the credits of small postings.
    single, bulk = failed[:, PEER, CREDIT].sum(axis=0) / (rows[:, PEER, CREDIT].sum(axis=0) + prior)
    allowance = max(bulk - single, 0)
    shares[:, PEER, CREDIT] += min(allowance, parameters.max_bulk_allowance)
    shares[~rows.any(axis=(1, 2, 3))] = 1
    return shares
