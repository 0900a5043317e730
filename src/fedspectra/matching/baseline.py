"""The share of each pair's rows that stays unmatched without any fault, from its history."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.matching.history import ALL_ROWS, FAILED_ROWS, NEARBY_FAILURES
from fedspectra.matching.ledger import CREDIT, PEER
from fedspectra.matching.parameters import Parameters
from fedspectra.protocol.evidence import SLOTS_PER_DAY

BASELINE_DAY_COUNT = 4
"""The credits of older days can lack debits that precede the history."""
SUMS_SHAPE = (5, 2, 2, 2)
"""[all rows, failed rows, nearby failures, their expectation or the busiest day's rows,
 holder, direction, is bulk]."""
_MIN_HEALTHY_SHARE = 0.3
_MAX_HEALTHY_RATE_SHARE = 0.5
_OUTLIER_FACTOR, _REWEIGHTING_COUNT = 3.0, 4
_PRIOR_NEARBY_FAILURES = 1.0
_PRIOR_DISPERSION, _MAX_DISPERSION = 0.5, 3.0


def estimate_daily_rates(counts: NDArray[np.float32], rate: float) -> NDArray[np.float64]:
    """Return the rate of an open fault of `rate` by [day, direction], in one holder's `counts`.

    It can have ended during a downtime. A day with under `_MAX_HEALTHY_RATE_SHARE` of `rate` lacks
    it, and then shows the usual share.
    """
    rows, failed = (counts[:, each].sum(axis=2, dtype=float) for each in (ALL_ROWS, FAILED_ROWS))
    usual = ((np.sqrt(failed) + 1) ** 2 / np.maximum(rows, 1)).min(axis=0)
    rises = (failed / np.maximum(rows, 1) - usual).clip(0) / np.maximum(1 - usual, 0.5)
    return np.where(usual < _MAX_HEALTHY_RATE_SHARE * rate, rises, rate)


def sum_healthy_counts(
    counts: NDArray[np.float32], fault_rates: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return the sums of `PairHistory.counts` without the rows of a fault, in `SUMS_SHAPE`.

    `fault_rates` is by [holder, day, direction].
    """
    rates, rows = fault_rates.transpose(1, 0, 2)[..., None], counts[:, ALL_ROWS]
    failed = (counts[:, FAILED_ROWS] - rates * rows) / np.maximum(1 - rates, _MIN_HEALTHY_SHARE)
    independent = counts[:, FAILED_ROWS] * (counts[:, FAILED_ROWS] - 1) / np.maximum(rows - 1, 1)
    nearby = [each * (rates == 0) for each in (counts[:, NEARBY_FAILURES], independent)]
    days = np.stack([rows, failed, *nearby], axis=1)
    is_recent = days[:BASELINE_DAY_COUNT, 0].any()
    sums = days[: BASELINE_DAY_COUNT if is_recent else None].sum(axis=0).clip(0)
    return np.concatenate((sums, rows.max(axis=0)[None]))


class Baseline(NamedTuple):
    """What a bank's history says about its healthy rows."""

    shares: NDArray[np.float64]
    """The expected share of failed rows, by [peer, holder, direction, is bulk]. It is 1 for a peer
    without any rows."""
    exponents: NDArray[np.float64]
    """By [holder, is bulk]: the matched share of credits can fall to this power of the usual."""
    job_share: float
    """The further share of the peers' bulk credits that the bank can lack. It may book a payroll as
    one debit, and on a payday those are most of its payments."""
    usual_credits: float
    """The peers' credits per slot on a busy day, without bulk rows."""
    peak_credits: NDArray[np.float64]
    """By holder: the same with bulk rows."""


def compute_baseline(counts: NDArray[np.float64], parameters: Parameters) -> Baseline:
    """Return the baseline from `counts`, which has `sum_healthy_counts` of each peer."""
    rows, failed, prior = counts[:, 0], counts[:, 1], parameters.prior_row_count
    pair_rows, pair_failed = rows.sum(axis=3, keepdims=True), failed.sum(axis=3, keepdims=True)
    # A few peers' own faults or stalled exports say nothing about the other pairs.
    weights = np.ones_like(pair_rows)
    for _ in range(_REWEIGHTING_COUNT):
        totals = (weights * pair_failed).sum(axis=0), (weights * pair_rows).sum(axis=0)
        bank_shares = (np.sqrt(totals[0]) + 1) ** 2 / (totals[1] + 1)
        weights = np.minimum(
            (_OUTLIER_FACTOR * bank_shares * pair_rows + 1) / (pair_failed + 1e-9), 1
        )
        weights **= 2
    # A pair that fails more often than chance explains keeps its own share.
    pair_shares = np.maximum(
        (pair_failed + prior * bank_shares) / (pair_rows + prior),
        (pair_failed - np.sqrt(pair_failed)) / np.maximum(pair_rows, 1),
    )
    all_rows, all_failed, nearby, independent, _ = (weights[:, None] * counts).sum(axis=0)
    bulk_ratios = (all_failed + 2) / ((weights * rows * pair_shares).sum(axis=0) + 2)
    shares = (failed + prior * pair_shares * bulk_ratios) / (rows + prior)
    # Coarse timestamps make the history's bulk rows differ from those of the stream.
    shares = np.maximum(shares, pair_shares) + parameters.prior_failure_count / (pair_rows + prior)
    shares[~rows.any(axis=(1, 2, 3))] = 1
    # Failures that come in clusters show by how much the share varies, relative to its mean.
    variances = nearby - independent + _PRIOR_NEARBY_FAILURES * _PRIOR_DISPERSION**2
    deviations = np.sqrt(variances.clip(0) / (independent + _PRIOR_NEARBY_FAILURES))[:, CREDIT]
    deviations = np.minimum(deviations, _MAX_DISPERSION)
    exponents = parameters.baseline_tolerance + parameters.dispersion_tolerance * deviations
    credits, failures = all_rows[PEER, CREDIT], all_failed[PEER, CREDIT]
    single, bulk = (failures + np.sqrt(failures) * (1, -1)) / (credits + prior)
    job_share = np.clip(parameters.job_tolerance * (bulk - 1.5 * single), 0, 1)
    usual_credits = float(counts[:, -1, PEER, CREDIT, 0].sum()) / SLOTS_PER_DAY
    peak_credits = counts[:, -1, :, CREDIT].sum(axis=(0, 2)) / SLOTS_PER_DAY
    return Baseline(shares.clip(max=1), exponents, float(job_share), usual_credits, peak_credits)
