"""Finds a fault that began before the first matched append, in the pairs' daily counts."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedspectra.matching.history import ALL_ROWS, DAY_COUNT, UNMATCHED_ROWS, PairHistory
from fedspectra.matching.ledger import ACCOUNTS, CREDIT, HOLDERS, OWN
from fedspectra.matching.parameters import Parameters

_REFERENCE_SHARE, _MIN_REFERENCE_COUNT = 0.3, 3
_MIN_PEER_COUNT, _MIN_LASTING_PEER_COUNT = 5, 8
_FULL_PEER_COUNT = 24
"""Among fewer peers, even the best may lack some rows, so lasting extra rows need a higher rate."""
_MAX_PAIR_ROWS = 7000
"""A pair with more rows in the history has no greater weight."""
_MIN_FLOOR_SHARE = 0.5
"""Lasting extra rows must explain this share of the median pair's. A fault is alike in all."""
_MIN_DAY_ROWS = 5
_MIN_EARLIER_DAYS = 2
_MAX_VOLUME_CHANGE = 0.25
"""Two days are comparable if the logarithms of their numbers of rows differ by at most this."""
_MIN_DIRECTION_SHARE = 0.7
"""A loss in one direction must exceed this. Fees, payrolls and debits in flight explain less."""


def find_history_faults(
    pairs: Sequence[PairHistory], is_accepted: bool, parameters: Parameters
) -> NDArray[np.float64]:
    """Return the rate of a fault by [holder, age in days, direction], or zeros.

    A fault lasts until the latest day, and shows with all peers. A fee, a payroll or a payment in
    flight affects one direction only, so a fault must show in both, unless it is nearly total.

    Args:
        is_accepted: Whether an operator has accepted a difference, so that only a rise is a fault.
    """
    rates = np.array([_search_pairs(pairs, i, is_accepted, parameters) for i in HOLDERS])
    # References hide a wrong account or amount, which leaves rows of both holders unmatched.
    by_accounts = [each for each in pairs if each.key_kind == ACCOUNTS]
    if rates.any() or len(by_accounts) == len(pairs):
        return rates
    altered = np.array([_search_pairs(by_accounts, i, is_accepted, parameters) for i in HOLDERS])
    return altered if altered.any(axis=(1, 2)).all() else rates


def _search_pairs(
    pairs: Sequence[PairHistory], holder: int, is_accepted: bool, parameters: Parameters
) -> NDArray[np.float64]:
    rates = np.zeros((DAY_COUNT, 2))
    if len(pairs) < _MIN_PEER_COUNT:
        return rates
    rows, unmatched, leading_share = _sum_references(pairs, holder)
    days = np.flatnonzero(rows.min(axis=1) >= _MIN_DAY_ROWS)
    if not len(days) or days[0] > 1:
        return rates
    rows, unmatched, deviation = rows[days], unmatched[days], parameters.history_deviation
    shares = unmatched / rows

    def bound_shares(selected: slice, deviation: float) -> NDArray[np.float64]:
        """Return the share of the `selected` days by direction, plus `deviation` errors."""
        roots = np.sqrt(unmatched[selected].sum(axis=0)) + deviation / 2
        return np.asarray(roots.clip(0) ** 2 / rows[selected].sum(axis=0))

    lasting_rate, latest = parameters.lasting_rates[holder], bound_shares(slice(1), 2)
    if holder == OWN:
        lasting_rate *= max(_FULL_PEER_COUNT / len(pairs), 1) ** 2
    if not is_accepted and len(pairs) >= _MIN_LASTING_PEER_COUNT and len(days) > _MIN_EARLIER_DAYS:
        medians = np.median(shares, axis=0)
        lowest = np.minimum(bound_shares(slice(1, -1), -deviation), medians)
        # Debits in flight raise the latest days, and fees the credits of all days.
        oldest = bound_shares(slice(-_MIN_EARLIER_DAYS, None), 2)
        lowest = np.minimum(lowest, 1.5 * np.minimum(latest, oldest))
        if (
            lowest.min() > lasting_rate
            and medians.max() < parameters.direction_ratio * medians.min()
            and (holder != OWN or medians.min() > _MIN_FLOOR_SHARE * _compute_median_share(pairs))
            and not _has_agreeing_peers(pairs, holder, medians.min())
        ):
            return rates + float(medians.min())
        if holder != OWN and lowest.max() > _MIN_DIRECTION_SHARE:
            return np.where(lowest > _MIN_DIRECTION_SHARE, rates + medians, 0)
    volumes = np.sum([each.counts[days, ALL_ROWS, holder] for each in pairs], axis=(0, 2, 3))
    best_margin = 0.0
    for index in range(1, len(days) - _MIN_EARLIER_DAYS + 1):
        later, earlier = slice(max(index - 1, 1)), slice(index, None)  # The onset's day is mixed.
        # The oldest credits can lack debits that precede the history.
        usual = np.maximum(shares[index:-1].max(axis=0), bound_shares(slice(index, -1), 2))
        usual[CREDIT] += leading_share  # The latest direct debits still lack their debits.
        lowest = np.minimum(
            shares[later].min(axis=0), bound_shares(later, -deviation - (index <= 2))
        )
        margins = (
            lowest - parameters.history_factor * usual - parameters.min_history_rises[index > 2]
        )
        # A product that the bank does not export can be absent on weekends.
        volume_ratios = volumes[index:-1] / np.median(volumes[later])
        if np.abs(np.log(volume_ratios)).min() > _MAX_VOLUME_CHANGE:
            margins -= parameters.weekend_rises[holder]
        is_faulty = np.full(2, margins.min() > 0)
        is_faulty[CREDIT] |= lowest[CREDIT] > _MIN_DIRECTION_SHARE and margins[CREDIT] > 0
        if (margin := (margins * is_faulty).sum()) > best_margin:
            best_margin, rates[:] = margin, 0
            rises = (shares[:index] - shares[earlier].min(axis=0))[:, is_faulty].min(axis=1)
            rates[days[:index]] = np.outer(rises.clip(0), is_faulty)
    return rates


def _compute_median_share(pairs: Sequence[PairHistory]) -> float:
    """Return the median pair's unmatched share of own credits."""
    counts = np.array([each.counts[:, :, OWN, CREDIT].sum(axis=(0, 2)) for each in pairs])
    shares = counts[:, UNMATCHED_ROWS] / np.maximum(counts[:, ALL_ROWS], 1)
    return float(np.median(shares - [each.keyless_shares[OWN] for each in pairs]))


def _has_agreeing_peers(pairs: Sequence[PairHistory], holder: int, rate: float) -> bool:
    """Return whether some pairs have far fewer unmatched credits than a fault of `rate` leaves.

    After a merger, most of a bank's counterparties can route its accounts to an outdated code.
    """
    counts = np.array([each.counts[:, :, holder, CREDIT].sum(axis=(0, 2)) for each in pairs])
    rows = np.minimum(counts[:, ALL_ROWS], _MAX_PAIR_ROWS)
    shares = counts[:, UNMATCHED_ROWS] / np.maximum(counts[:, ALL_ROWS], 1)
    shares = np.maximum(shares - [each.keyless_shares[holder] for each in pairs], 0)
    # Poisson log likelihood ratios of a tenth of the rate, which half of the pairs could have.
    ratios = rows * (0.9 * rate + np.log(0.1) * shares)
    return bool(np.sum((np.logaddexp(ratios, 0) - np.log(2)).clip(-0.2)) > 0)


def _sum_references(
    pairs: Sequence[PairHistory], holder: int
) -> tuple[NDArray[np.float64], NDArray[np.float64], float]:
    """Return all and unmatched rows by [day, direction], of the peers that agree best, and the
    share of their credits that precede their debits.

    Each day's peers are selected on the other days, so that chance lowers no share.
    """
    counts = np.array([each.counts[:, :, holder].sum(axis=3) for each in pairs], np.float64)
    keyless_shares = np.array([each.keyless_shares[holder] for each in pairs])[:, None, None]
    rows, unmatched = counts[:, :, ALL_ROWS], counts[:, :, UNMATCHED_ROWS]
    sizes, failures = (
        each.sum(axis=(1, 2))[:, None] - each.sum(axis=2) for each in (rows, unmatched)
    )
    means = failures.sum(axis=0) / (sizes.sum(axis=0) + 1)
    order = ((failures + 10 * means) / (sizes + 10)).argsort(axis=0, kind="stable")
    capped = np.take_along_axis(np.minimum(sizes, _MAX_PAIR_ROWS), order, axis=0)
    is_selected = capped.cumsum(axis=0) - capped < _REFERENCE_SHARE * capped.sum(axis=0)
    is_selected[:_MIN_REFERENCE_COUNT] = True
    weights = np.take_along_axis(is_selected, order.argsort(axis=0), axis=0)
    weights = weights * np.minimum(_MAX_PAIR_ROWS / (sizes + 1), 1)
    unmatched = unmatched - keyless_shares * rows
    # One peer's own fault or stalled export is no evidence.
    weights[(weights * unmatched[:, :, CREDIT]).argmax(axis=0), np.arange(DAY_COUNT)] = 0
    sums = [np.einsum("pd,pdx->dx", weights, each).clip(0) for each in (rows, unmatched)]
    leading_shares = [each.leading_shares[holder] if each.leading_shares else -1 for each in pairs]
    credits = (weights * rows[:, :, CREDIT]).sum(axis=1) * (np.array(leading_shares) >= 0)
    return sums[0], sums[1], float(credits @ leading_shares / (credits.sum() + 1))
