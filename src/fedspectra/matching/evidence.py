"""The likelihood ratio of a fault at this bank in each slot, and the status that its peers get."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_kernel
from fedspectra.matching.ledger import (
    CREDIT,
    DEBIT,
    DELAYED,
    DISCARDED,
    OWN,
    PEER,
    UNMATCHED,
    WINDOW_SLOTS,
    Records,
)
from fedspectra.matching.parameters import Parameters

FAULT_RATES = np.array([0.01, 0.025, 0.06, 0.15, 0.35, 0.7, 0.97])
AGE_EDGES = np.array([0, 3, 5, 8, 14, 28, 60, 150, WINDOW_SLOTS])
LATE = 2
SHARES_SHAPE = (3, 2, len(AGE_EDGES) - 1)
"""A bank's unmatched shares with all its peers but the most discordant one, by [series, direction,
age bin]. The series `OWN` and `PEER` are the excess over the expected share of that holder's rows,
and `LATE` is the share of the peers' rows that the bank is yet to export."""
MAX_SHARE_CODE = 255
"""A share is stored in a byte, as this multiple of its square root."""

_AGE_BINS = np.repeat(np.arange(SHARES_SHAPE[2]), np.diff(AGE_EDGES))
_SHARES = (np.arange(MAX_SHARE_CODE + 1) / MAX_SHARE_CODE) ** 2
_LATE_EDGES = np.array([0, 1, 2, 4, 7, 14, 40, 150, WINDOW_SLOTS])
_LATE_BINS = np.repeat(np.arange(SHARES_SHAPE[2]), np.diff(_LATE_EDGES))
_MIN_STALLED_ROWS = 8
_NEARBY_SLOTS = 6
_SMOOTHING_ROWS = 10
"""The weight of the next older age bin in a bin's share."""


class Expectations(NamedTuple):
    """All that can explain an unmatched row without a fault at this bank."""

    slot: int
    """The present slot."""
    baseline: NDArray[np.float64]
    """See `compute_baseline`."""
    usual_credits: float
    """The peers' credits per slot in the history, without bulk rows."""
    watermark: int
    latest_slot: int
    late_shares: NDArray[np.float64]
    """With the two fields before it, the bank's `ExportProgress`."""
    pair_late_shares: NDArray[np.float64]
    """See `PeerLateness.compute_shares`."""
    peer_slots: NDArray[np.int64]
    peer_watermarks: NDArray[np.int64]
    peer_shares: NDArray[np.uint8]
    """With the two fields before it, the latest `Status` of each peer."""


def build_ratio_table(parameters: Parameters) -> NDArray[np.float32]:
    """Return the log likelihood ratio of one row, by [direction, share code, is unmatched, rate].

    With an expected unmatched share e, a fault of rate r leaves 1 - (1 - e)(1 - r) unmatched. The
    null hypothesis is e with its tolerances. A rate within the tolerances has a ratio of 0.
    """
    expected = ((np.arange(MAX_SHARE_CODE) + 0.5) / MAX_SHARE_CODE)[:, None] ** 2
    exponents = np.array(parameters.tolerance_exponents)[:, None, None]
    null = 1 - (1 - expected) ** exponents * (1 - parameters.tolerance_floor)
    faulty = np.maximum(1 - (1 - expected) * (1 - FAULT_RATES), null)
    return np.stack(
        [np.log((1 - faulty) / (1 - null)), np.log(faulty / null)], axis=2, dtype=np.float32
    )


@compile_kernel
def sum_evidence(
    rows: Records,
    expectations: Expectations,
    ratio_table: NDArray[np.float32],
    excluded_peer: int,
    parameters: Parameters,
) -> tuple[NDArray[np.float32], NDArray[np.float64]]:
    """Sum the `rows` that are due, except those of `excluded_peer`, and update their expectations.

    Returns:
        The log likelihood ratios by [holder, age, direction, index into `FAULT_RATES`], and the
        weighted sums by [holder, direction, age bin, matchable or excess rows, peer].
    """
    baseline, peer_shares = expectations.baseline, expectations.peer_shares
    ratios = np.zeros((2, WINDOW_SLOTS, 2, len(FAULT_RATES)), np.float32)
    sums = np.zeros((2, 2, SHARES_SHAPE[2], 2, len(baseline)))
    recent_ratios = np.zeros((2, len(FAULT_RATES), len(baseline)))
    due_counts = np.zeros((WINDOW_SLOTS, 2, 2))
    credit_factors, batch_shares = _describe_credits(rows, expectations)
    for row in rows:
        peer, holder, direction, slot = row["peer"], row["holder"], row["direction"], row["slot"]
        age, expected = expectations.slot - slot, baseline[peer, holder, direction, row["is_bulk"]]
        watermark = expectations.peer_watermarks[peer] if holder == OWN else expectations.watermark
        is_settled = watermark - slot >= parameters.bulk_delay_slots
        is_due = is_settled if row["is_bulk"] else watermark >= slot
        if not is_due or age >= WINDOW_SLOTS or row["state"] == DISCARDED or peer == excluded_peer:
            continue
        peer_bin = _AGE_BINS[max(expectations.peer_slots[peer] - slot, 0)]
        excess_code = max(peer_shares[peer, 1 - holder, direction, peer_bin], row["peer_excess"])
        excess = _SHARES[excess_code]
        if excess > parameters.lasting_excess:
            row["peer_excess"] = excess_code
        if holder == OWN:
            late = _SHARES[peer_shares[peer, LATE, direction, _LATE_BINS[watermark - slot]]]
            if watermark - slot < expectations.pair_late_shares.shape[1]:
                late = max(late, expectations.pair_late_shares[peer, watermark - slot])
        else:
            late = expectations.late_shares[direction, expectations.latest_slot - slot]
        if direction == DEBIT:
            expected = max(expected, excess, late)
        else:
            if not row["is_bulk"]:
                bulk_share = min(baseline[peer, holder, CREDIT, 1], 1.0)
                if not is_settled:
                    bulk_share = max(bulk_share, parameters.leading_share)
                expected *= credit_factors[holder, age]
                expected += batch_shares[holder, age] * bulk_share
            expected += excess + late
        row["expected_match"] = 255 * max(1 - expected, 0)
        is_unmatched = int(row["state"] == UNMATCHED)
        # Own debits are in flight for as long as the bank chooses. Payees are told their share.
        is_evidence = holder == PEER or direction == CREDIT
        explained = expected * is_evidence
        if explained < 1:
            weight = 1 / (1 + 20 * explained)
            sums[holder, direction, _AGE_BINS[age], 0, peer] += weight * (1 - explained)
            sums[holder, direction, _AGE_BINS[age], 1, peer] += weight * (is_unmatched - explained)
        if expected < 1 and is_evidence:
            code = int(np.sqrt(expected) * MAX_SHARE_CODE)
            for rate in range(len(FAULT_RATES)):
                ratio = ratio_table[direction, code, is_unmatched, rate]
                ratios[holder, age, direction, rate] += ratio
            if age < parameters.unreported_slots and direction == CREDIT:
                recent_ratios[holder, :, peer] += ratio_table[direction, code, is_unmatched]
            due_counts[age, direction, is_unmatched] += holder == PEER
    for age in range(parameters.bulk_delay_slots):
        for direction in range(2):
            matched_count, unmatched_count = due_counts[age, direction]
            count, share = matched_count + unmatched_count, parameters.stalled_shares[direction]
            if (
                count >= _MIN_STALLED_ROWS or direction == DEBIT
            ) and unmatched_count > share * count:
                for rate in range(len(FAULT_RATES)):
                    ratio = ratios[PEER, age, direction, rate]
                    ratios[PEER, age, direction, rate] = min(ratio, parameters.slow_slot_limit)
    for holder in range(2):
        if not _is_widespread(recent_ratios[holder], parameters):
            recent = ratios[holder, : parameters.unreported_slots]
            recent[:] = np.minimum(recent, 0)
    return ratios, sums


@compile_kernel
def _is_widespread(ratios: NDArray[np.float64], parameters: Parameters) -> bool:
    """Return whether faults at some peers cannot explain their `ratios`, by [rate, peer]."""
    prior, evidence, remainder = parameters.faulty_peer_share, 0.0, 0.0
    for by_peer in ratios:
        evidence = max(evidence, by_peer.sum())
        explained = np.logaddexp(np.log(1 - prior), np.log(prior) + by_peer)
        remainder = max(remainder, (by_peer - explained).sum())
    return remainder >= min(parameters.widespread_level, 0.4 * evidence)


@compile_kernel
def _describe_credits(
    rows: Records, expectations: Expectations
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the factor on the baseline of single credits, and their share from batch clearing.

    Both are by [holder, age]. The payments of a sponsored institution never match, and keep coming
    while the bank itself pays little.
    """
    counts = np.zeros((2, 2, WINDOW_SLOTS))
    delayed_counts = np.zeros((2, WINDOW_SLOTS))
    oldest_age = 1
    for row in rows:
        age = expectations.slot - row["slot"]
        if age < WINDOW_SLOTS and not row["is_bulk"]:
            counts[row["holder"], row["direction"], age] += 1
            if row["direction"] == CREDIT and row["state"] == DELAYED:
                delayed_counts[row["holder"], age] += 1
            oldest_age = max(oldest_age, age)
    factors = np.ones((2, WINDOW_SLOTS))
    usual_credits = expectations.usual_credits
    for age in range(oldest_age + 1):
        start, stop = max(age - _NEARBY_SLOTS, 1), min(age + _NEARBY_SLOTS, oldest_age) + 1
        credit_count = counts[PEER, CREDIT, start:stop].sum()
        factors[PEER, age] = max(usual_credits * (stop - start) / (credit_count + 1), 1.0)
    return factors, np.maximum(delayed_counts / (counts[:, CREDIT] + 1) - 0.02, 0)


@compile_kernel
def encode_shares(sums: NDArray[np.float64], expectations: Expectations) -> NDArray[np.uint8]:
    """Return the codes of this bank's shares in `SHARES_SHAPE`, from `sums` of `sum_evidence`."""
    codes = np.zeros(SHARES_SHAPE, np.uint8)
    for series in range(3):
        for direction in range(2):
            share = 0.0
            for age_bin in range(SHARES_SHAPE[2] - 1, -1, -1):
                if series == LATE:
                    share = expectations.late_shares[direction, _LATE_EDGES[age_bin]]
                else:
                    rows, excess = sums[series, direction, age_bin]
                    worst = np.argmax(excess)
                    share = excess.sum() - excess[worst] + _SMOOTHING_ROWS * share
                    share = max(share / (rows.sum() - rows[worst] + _SMOOTHING_ROWS), 0.0)
                codes[series, direction, age_bin] = np.sqrt(min(share, 1.0)) * MAX_SHARE_CODE + 0.5
    return codes
