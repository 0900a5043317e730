"""The likelihood ratio of a fault at this bank in each slot, from the results of `rate_rows`."""

from functools import cache

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.matching.expectations import Expectations
from fedspectra.matching.ledger import (
    BATCH,
    CREDIT,
    DEBIT,
    NO_SERIES,
    OWN,
    PEER,
    UNMATCHED,
    WINDOW_SLOTS,
    Records,
)
from fedspectra.matching.parameters import Parameters
from fedspectra.matching.shares import SHARES

FAULT_RATES = np.array([0.008, 0.016, 0.035, 0.07, 0.15, 0.35, 0.7, 0.97])
RATE_COUNT = len(FAULT_RATES)
EXACT = NO_SERIES
"""A further series of ratios: `CREDIT` without the tolerance of the baseline. It shows the end of a
fault that is within that tolerance."""

_MIN_STALLED_ROWS = 8
_EXACT_MARGIN = 6
_EDGE_SLOTS = 4
"""The watermark can be wrong by so many slots."""
_MAX_WIDESPREAD_SHARE = 0.4
"""Weak evidence needs only this share of itself as `Parameters.widespread_level`."""


def find_rate_index(rate: float) -> int:
    """Return the index of the one of `FAULT_RATES` that is nearest to `rate`, by their ratio."""
    return int(np.abs(np.log(FAULT_RATES / max(rate, FAULT_RATES[0]))).argmin())


@cache
def build_ratio_table() -> NDArray[np.float32]:
    """Return the log likelihood ratio of one row, by [share code, limit code, is unmatched, rate].

    With an expected unmatched share e, a fault of rate r leaves 1 - (1 - e)(1 - r) unmatched. The
    null hypothesis is the limit, so a rate that stays below it has a ratio of 0.
    """
    shares = SHARES[:, None]
    faulty = np.maximum(1 - (1 - shares[:, None]) * (1 - FAULT_RATES), shares)
    ratios = np.log((1 - faulty) / (1 - shares)), np.log(faulty / shares)
    return np.stack(ratios, axis=2, dtype=np.float32)


@compile_kernel
def sum_ratios(
    rows: Records,
    expectations: Expectations,
    ratio_table: NDArray[np.float32],
    excluded_peer: int,
    parameters: Parameters,
) -> NDArray[np.float32]:
    """Return the log likelihood ratios of `rows` but those of `excluded_peer`, by [holder, age,
    series, index into `FAULT_RATES`]."""
    ratios = np.zeros((2, WINDOW_SLOTS, EXACT + 1, RATE_COUNT), np.float32)
    recent_ratios = np.zeros((2, RATE_COUNT, len(expectations.peer_slots)))
    peer_counts = np.zeros((WINDOW_SLOTS, NO_SERIES, 2))
    for row in rows:
        series, holder, age = row["series"], row["holder"], expectations.slot - row["slot"]
        if series == NO_SERIES or row["peer"] == excluded_peer:
            continue
        share, limit, is_unmatched = row["share_code"], row["limit_code"], row["state"] == UNMATCHED
        for rate in range(RATE_COUNT):
            ratios[holder, age, series, rate] += ratio_table[share, limit, int(is_unmatched), rate]
        if series == CREDIT:
            # A limit far above the share has a passing cause, such as a peer's fault.
            exact = share if limit <= 2 * share + _EXACT_MARGIN else limit
            for rate in range(RATE_COUNT):
                ratios[holder, age, EXACT, rate] += ratio_table[
                    share, exact, int(is_unmatched), rate
                ]
        if age < parameters.unreported_slots and series == CREDIT:
            recent_ratios[holder, :, row["peer"]] += ratio_table[share, limit, int(is_unmatched)]
        peer_counts[age, series, int(is_unmatched)] += holder == PEER
    _limit_late_slots(ratios[PEER], peer_counts, expectations, parameters)
    for holder in range(2):
        if not _is_widespread(recent_ratios[holder], parameters):
            _limit_ratios(ratios[holder, : parameters.unreported_slots], 0.0)
    # An altered row is also a missing one. That takes the place of the bank's own debits.
    ratios[OWN, :, BATCH] = ratios[PEER, :, CREDIT]
    return ratios


@compile_kernel
def _limit_late_slots(
    ratios: NDArray[np.float32],
    counts: NDArray[np.float64],
    expectations: Expectations,
    parameters: Parameters,
) -> None:
    """Limit the peers' `ratios` of the slots whose rows can all be late, and so are one event.

    `counts` has their rows by [age, series, is unmatched].
    """
    edge = ratios[expectations.slot - expectations.latest_slot :][:_EDGE_SLOTS]
    for due_age in range(len(edge)):
        late = expectations.late_shares[CREDIT, due_age] + 1e-9
        _limit_ratios(edge[due_age], max(np.log(parameters.late_slot_share / late), 0.0))
    for age in range(parameters.leading_slots):
        for direction in range(2):
            count = counts[age, direction, 0] + counts[age, direction, 1]
            is_stalled = counts[age, direction, 1] > parameters.stalled_shares[direction] * count
            if is_stalled and (count >= _MIN_STALLED_ROWS or direction == DEBIT):
                _limit_ratios(ratios[age, direction], parameters.slow_slot_limit)


@compile_inline_kernel
def _limit_ratios(ratios: NDArray[np.float32], limit: float) -> None:
    np.minimum(ratios, np.float32(limit), ratios)


@compile_kernel
def _is_widespread(ratios: NDArray[np.float64], parameters: Parameters) -> bool:
    """Return whether faults at some peers cannot explain their `ratios`, by [rate, peer]."""
    prior, evidence, remainder = parameters.faulty_peer_share, 0.0, 0.0
    for by_peer in ratios:
        total = by_peer.sum()
        if total > 0:
            explained = np.logaddexp(np.log(1 - prior), np.log(prior) + by_peer[by_peer != 0])
            evidence, remainder = max(evidence, total), max(remainder, total - explained.sum())
    return remainder >= min(parameters.widespread_level, _MAX_WIDESPREAD_SHARE * evidence)


@compile_kernel
def sum_excess(
    rows: Records,
    peer_count: int,
    holder: int,
    series: int,
    period: tuple[int, int],
    ratios: NDArray[np.float32],
) -> NDArray[np.float64]:
    """Return three sums by peer, of the rows of `holder` and `series` in the slots of `period`.

    They are the rows that were expected to match and the excess of unmatched ones, in both of which
    a high limit has little weight, and the `ratios`, which is one rate of `build_ratio_table`.
    """
    sums = np.zeros((3, peer_count))
    for row in rows:
        if (row["holder"], row["series"]) == (holder, series) and (
            period[0] <= row["slot"] <= period[1]
        ):
            share, limit = SHARES[row["share_code"]], SHARES[row["limit_code"]]
            weight = 1 / (1 + 20 * limit)
            sums[0, row["peer"]] += weight * (1 - share)
            sums[1, row["peer"]] += weight * ((row["state"] == UNMATCHED) - share)
            sums[2, row["peer"]] += ratios[
                row["share_code"], row["limit_code"], int(row["state"] == UNMATCHED)
            ]
    return sums


def is_refuted(
    counts: NDArray[np.float64],
    excess: NDArray[np.float64],
    ratios: NDArray[np.float64],
    parameters: Parameters,
) -> bool:
    """Return whether the results of `sum_excess` show faults of two peers, not one of this bank.

    A peer cannot report a fault that is too weak for its own evidence.
    """
    others, worst = np.split(np.argsort(ratios), [-2])
    is_lost = excess[worst].sum() > parameters.lost_pair_share * counts[worst].sum()
    return bool(ratios[others].sum() < -parameters.refuting_level and not is_lost)
