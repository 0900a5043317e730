"""How likely each row is to be unmatched without a fault at this bank.

A row gets two shares. Its `share_code` is the expectation, to which a fault adds. Its `limit_code`
is the most that a healthy bank can have. A *group* is the rows of one peer, holder and slot.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.matching.baseline import Baseline
from fedspectra.matching.ledger import (
    BATCH,
    CREDIT,
    DEBIT,
    DISCARDED,
    NO_SERIES,
    OWN,
    PEER,
    PROMPT_SLOTS,
    UNMATCHED,
    WINDOW_SLOTS,
    Records,
)
from fedspectra.matching.parameters import Parameters
from fedspectra.matching.shares import AGE_BINS, CODE_COUNT, IN_FLIGHT, LATE, SHARES, encode_share

EPISODE = np.dtype([("holder", "i4"), ("first", "i4"), ("last", "i4"), ("rate", "f4")])
"""The slots in which a peer may have a fault, with the `holder` as that peer sees it."""

_NEARBY_SLOTS = 6
_EPISODE_MARGIN_SLOTS = 3
"""The banks' export lags differ, so an episode also explains so many slots around it."""
_PRIOR_BATCH_ROWS = 2
"""The weight of all peers' batch share in that of one group."""
_MAX_IN_FLIGHT_SHARE = 0.9
"""A peer reports more while it has seen no debits, and a matched one then refutes no fault."""
_HELD_SHARE = 0.02
"""So many credits follow their debits late without any batch, as after a screening."""


class Expectations(NamedTuple):
    """All that can explain an unmatched row without a fault at this bank."""

    slot: int
    """The present slot."""
    baseline: Baseline
    export_gaps: NDArray[np.float64]
    export_delay: int
    latest_slot: int
    is_due: NDArray[np.bool_]
    late_shares: NDArray[np.float64]
    """With the four fields before it, the bank's `ExportProgress`."""
    pair_late_shares: NDArray[np.float64]
    """See `PairLags.compute_late_shares`."""
    lags: NDArray[np.int64]
    """See `PairLags.lags`."""
    leading_shares: NDArray[np.float64]
    """By [holder, peer]: that bank's `CollectorTable.compute_leading_share`."""
    peer_slots: NDArray[np.int64]
    peer_watermarks: NDArray[np.int64]
    peer_shares: NDArray[np.uint8]
    peer_episodes: Records
    """With the three fields before it, the latest `Status` of each peer. A rate of 0 is none. The
    pair's lag is subtracted from the watermark."""


class _Group(NamedTuple):
    """What the rows of a group have in common."""

    early_share: float
    """The share of a posting's credits that can still precede their debits."""
    batch_share: float
    """The share of their matched credits whose debits were much earlier."""
    volume_factor: float
    """By how much the share of lasting differences rises, because there are few other rows."""
    late: float
    in_flight: float
    excess: float
    """The rate of the peer's own episode."""
    leading_share: float
    """The share of the credits that belong to collectors which are not known yet."""
    leading_factor: float
    """By how much that share is higher among the credits that did not come in batches."""


@compile_kernel
def rate_rows(rows: Records, expectations: Expectations, parameters: Parameters) -> None:
    """Set the `series`, the `share_code` and the `limit_code` of `rows`."""
    own_delays = expectations.export_gaps - 1 + expectations.export_delay
    batch_shares, volume_factors, leading_factors = _describe_slots(
        rows, expectations, own_delays, parameters
    )
    peer_credits, stop = np.zeros((WINDOW_SLOTS, 2, 2)), 0
    backlog_age = np.append(0, np.flatnonzero(~expectations.is_due))[-1]
    while stop < len(rows):
        start, first = stop, rows[stop]
        peer, holder, slot = first["peer"], first["holder"], first["slot"]
        age, matched_count, batch_count = min(expectations.slot - slot, WINDOW_SLOTS - 1), 0, 0
        while stop < len(rows):
            row = rows[stop]
            if row["peer"] != peer or row["holder"] != holder or row["slot"] != slot:
                break
            row["series"], row["limit_code"] = NO_SERIES, CODE_COUNT - 1
            matched_count += _is_matched_credit(row)
            batch_count += _is_batch_credit(row, own_delays[age], expectations.lags)
            stop += 1
        due_age = _get_due_age(first, expectations)
        if due_age < 0:
            continue
        batch_share = batch_count + _PRIOR_BATCH_ROWS * batch_shares[holder, age]
        batch_share /= matched_count + _PRIOR_BATCH_ROWS
        late, in_flight = _get_late_shares(first, due_age, expectations)
        excess, factor = _get_excess(first, expectations), volume_factors[holder, age]
        early_share = parameters.leading_share * (due_age < parameters.leading_slots)
        if holder == PEER and due_age < backlog_age:
            early_share = 1.0  # The debits of a batch are older, and so can be in the backlog.
        leading = expectations.leading_shares[holder, peer], leading_factors[holder, age]
        group = _Group(early_share, batch_share, factor, late, in_flight, excess, *leading)
        rated_kind, series, share_code, limit_code = -1, NO_SERIES, 0, 0
        for index in range(start, stop):
            row = rows[index]
            if row["state"] == DISCARDED:
                continue
            if rated_kind != 2 * row["direction"] + row["is_bulk"]:
                rated_kind = 2 * row["direction"] + row["is_bulk"]
                series, share, limit = _rate_row(row, group, expectations.baseline, parameters)
                share_code = encode_share(share)
                limit_code = encode_share(limit + parameters.tolerance_floor)
            row["series"] = NO_SERIES if row["is_repeat"] else series
            row["share_code"], row["limit_code"] = share_code, limit_code
            if _is_peer_credit(row):
                peer_credits[age, _is_in_job(row), int(row["state"] == UNMATCHED)] += 1
    job_shares = _compute_job_shares(peer_credits, expectations.baseline.job_share)
    for row in rows:
        if _is_peer_credit(row):
            share = job_shares[expectations.slot - row["slot"], _is_in_job(row)]
            if share:
                row["limit_code"] = encode_share(SHARES[row["limit_code"]] + share)


@compile_inline_kernel
def _rate_row(
    row: np.void, group: _Group, baseline: Baseline, parameters: Parameters
) -> tuple[int, float, float]:
    """Return the series of `row`, and its expected and its greatest unmatched share."""
    holder, is_bulk = row["holder"], row["is_bulk"]
    share = baseline.shares[row["peer"], holder, row["direction"], is_bulk]
    if row["direction"] == DEBIT:
        if (is_bulk and group.early_share) or group.in_flight > _MAX_IN_FLIGHT_SHARE:
            return NO_SERIES, 1.0, 1.0
        share = min(max(share, group.in_flight) + group.excess, 1.0)
        # Own debits are in flight for as long as the bank chooses, so only repair uses them.
        series = NO_SERIES if holder == OWN else DEBIT
        return series, share, 1 - (1 - share) ** parameters.debit_tolerance
    exponent = baseline.exponents[holder, is_bulk] * (1.0 if is_bulk else group.volume_factor)
    # The late shares include the direct debits that have matched.
    leading = group.leading_share * group.leading_factor * parameters.leading_tolerances[is_bulk]
    leading = min(leading, 1.0) * (1 - group.batch_share)
    limit = 1 - (1 - share) ** exponent + parameters.late_tolerance * group.excess
    limit += max(parameters.late_tolerance * group.late, leading)
    limit += group.early_share * (1.0 if is_bulk else max(group.batch_share - _HELD_SHARE, 0.0))
    is_batch = holder == PEER and group.batch_share > parameters.batch_share
    return (
        BATCH if is_batch else CREDIT,
        share + max(group.late, min(group.leading_share, leading)),
        limit,
    )


@compile_inline_kernel
def _get_due_age(row: np.void, expectations: Expectations) -> int:
    """Return the slots from `row` to the other bank's watermark, or less than 0 if it isn't due."""
    age = expectations.slot - row["slot"]
    if age >= WINDOW_SLOTS:
        return -1
    if row["holder"] == OWN:
        if expectations.export_gaps[age] > WINDOW_SLOTS:
            return -1  # It can be so old that its counterpart has expired.
        return int(expectations.peer_watermarks[row["peer"]] - row["slot"])
    due_age = int(expectations.latest_slot - row["slot"])
    lag = int(expectations.lags[PEER, row["peer"]])
    is_due = due_age >= lag and expectations.is_due[due_age] and expectations.is_due[due_age - lag]
    return due_age - lag if is_due else -1


@compile_inline_kernel
def _get_late_shares(row: np.void, due_age: int, expectations: Expectations) -> tuple[float, float]:
    """Return the shares of the credits and of the debits of the group of `row` yet to match."""
    peer, shares = row["peer"], expectations.peer_shares
    if row["holder"] == OWN:
        late = SHARES[shares[peer, LATE, AGE_BINS[due_age]]]
        if due_age < expectations.pair_late_shares.shape[1]:
            late = max(late, expectations.pair_late_shares[peer, due_age])
        return late, late
    age_bin = AGE_BINS[max(expectations.peer_slots[peer] - row["slot"], 0)]
    in_flight, late_shares = (
        SHARES[shares[peer, IN_FLIGHT, age_bin]],
        expectations.late_shares,
    )
    return late_shares[CREDIT, due_age], max(in_flight, late_shares[DEBIT, due_age])


@compile_inline_kernel
def _get_excess(row: np.void, expectations: Expectations) -> float:
    """Return the highest rate of the peer's episodes that can leave `row` unmatched."""
    first = last = row["slot"]
    if row["holder"] == OWN:
        first -= int(expectations.export_gaps[expectations.slot - last]) - 1
    excess = 0.0
    for index in range(expectations.peer_episodes.shape[1]):
        episode = expectations.peer_episodes[row["peer"], index]
        if not episode["rate"]:
            break
        is_near = max(episode["first"] - last, first - episode["last"]) <= _EPISODE_MARGIN_SLOTS
        if is_near and episode["holder"] != row["holder"]:
            excess = max(excess, episode["rate"])
    return excess


@compile_kernel
def _describe_slots(
    rows: Records,
    expectations: Expectations,
    own_delays: NDArray[np.float64],
    parameters: Parameters,
) -> tuple[NDArray[np.float64], NDArray[np.float64], NDArray[np.float64]]:
    """Return the `batch_share`, the `volume_factor` and the `leading_factor` of all peers' rows, by
    [holder, age].

    The payments of a sponsored institution never match, and keep coming while the bank pays little.
    So do direct debits.
    """
    matched_counts, batch_counts = np.zeros((2, WINDOW_SLOTS)), np.zeros((2, WINDOW_SLOTS))
    single_counts, prompt_counts = np.zeros((2, WINDOW_SLOTS)), np.zeros((2, WINDOW_SLOTS))
    oldest_age, baseline = 0, expectations.baseline
    for row in rows:
        age, holder = expectations.slot - row["slot"], row["holder"]
        if age < WINDOW_SLOTS and row["direction"] == CREDIT:
            is_batch = _is_batch_credit(row, own_delays[age], expectations.lags)
            matched_counts[holder, age] += _is_matched_credit(row)
            batch_counts[holder, age] += is_batch
            single_counts[holder, age] += not row["is_bulk"]
            prompt_counts[holder, age] += not (row["is_bulk"] or row["is_repeat"] or is_batch)
            oldest_age = max(oldest_age, age)
    factors, leading_factors = np.ones((2, WINDOW_SLOTS)), np.ones((2, WINDOW_SLOTS))
    ages = slice(0, oldest_age + 1)
    factors[PEER, ages] = _compute_factors(
        single_counts[PEER, ages], baseline.usual_credits, _NEARBY_SLOTS
    )
    for holder in range(2):
        leading_factors[holder, ages] = _compute_factors(
            prompt_counts[holder, ages], baseline.peak_credits[holder], parameters.leading_radius
        )
    return batch_counts / (matched_counts + 1), factors, leading_factors


@compile_kernel
def _compute_factors(
    counts: NDArray[np.float64], usual_count: float, radius: int
) -> NDArray[np.float64]:
    """Return `usual_count` over the mean of `counts` within `radius` of each index, at least 1."""
    factors = np.ones(len(counts))
    for index in range(len(counts)):
        nearby = counts[max(index - radius, 0) : index + radius + 1]
        factors[index] = max(usual_count * len(nearby) / (nearby.sum() + 1), 1.0)
    return factors


@compile_kernel
def _compute_job_shares(counts: NDArray[np.float64], usual_share: float) -> NDArray[np.float64]:
    """Return what the bank's unmatched jobs add to the limit of its peers' credits, by [age, is in
    a job]. `counts` is by [age, is in a job, is unmatched].

    A fault affects single payments too. A payroll that is booked as one debit does not, but the
    peers that get few of its rows cannot tell those from single ones.
    """
    shares, nearby = np.zeros((WINDOW_SLOTS, 2)), np.zeros((2, 2))
    for age in range(-_NEARBY_SLOTS, WINDOW_SLOTS):
        for edge, sign in ((age + _NEARBY_SLOTS, 1), (age - _NEARBY_SLOTS - 1, -1)):
            for cell in range(4 * (0 <= edge < WINDOW_SLOTS)):
                nearby[cell // 2, cell % 2] += sign * counts[edge, cell // 2, cell % 2]
        singles, jobs = nearby[0, 0] + nearby[0, 1], nearby[1, 0] + nearby[1, 1]
        if age >= 0 and jobs:
            pooled = (nearby[0, 1] + nearby[1, 1]) / (singles + jobs)
            error = np.sqrt(pooled * (1 - pooled) * (1 / (singles + 1) + 1 / jobs))
            share = max(nearby[1, 1] / jobs - nearby[0, 1] / (singles + 1) - error, usual_share)
            shares[age, 0], shares[age, 1] = share * jobs / (singles + jobs), share
    return shares


@compile_inline_kernel
def _is_matched_credit(row: np.void) -> bool:
    return bool(row["direction"] == CREDIT and UNMATCHED < row["state"] < DISCARDED)


@compile_inline_kernel
def _is_batch_credit(row: np.void, own_delay: float, lags: NDArray[np.int64]) -> bool:
    """Return whether `row` came long after its debit. The bank's export explains `own_delay`."""
    max_lead = PROMPT_SLOTS + own_delay * (row["holder"] == OWN)
    max_lead += lags[1 - row["holder"], row["peer"]]
    return _is_matched_credit(row) and row["lead"] > max_lead


@compile_inline_kernel
def _is_peer_credit(row: np.void) -> bool:
    return bool(row["holder"] == PEER and DEBIT < row["series"] < NO_SERIES)


@compile_inline_kernel
def _is_in_job(row: np.void) -> int:
    return int(row["is_bulk"] or row["series"] == BATCH)
