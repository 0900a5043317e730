"""Matches the history of one pair, and selects its kind of hash."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.matching.collectors import CollectorTable
from fedspectra.matching.lags import MIN_POSTING_ROW_COUNT, estimate_lag
from fedspectra.matching.ledger import (
    ACCOUNTS,
    CREDIT,
    DEBIT,
    DELAYED,
    DISCARDED,
    MATCH,
    OWN,
    PEER,
    PROMPT,
    PROMPT_SLOTS,
    REFERENCE,
    ROW,
    UNMATCHED,
    Records,
    match_history,
)
from fedspectra.protocol.evidence import SLOTS_PER_DAY

DAY_COUNT = 7
ALL_ROWS, FAILED_ROWS, UNMATCHED_ROWS, NEARBY_FAILURES = range(4)
COUNTS_SHAPE = (DAY_COUNT, 4, 2, 2, 2)
"""[age in days, one of the four measures above, holder, direction, is bulk]. A debit also fails if
it is `DELAYED`, since batch clearing can keep it in flight beyond the window.
`NEARBY_FAILURES` sums, over the failed rows, the failed share of the `_NEARBY_ROW_COUNT` before."""
END_MARGIN_SLOTS = SLOTS_PER_DAY // 8
"""The latest rows of a history are not counted, because their counterparts may be merely late."""

NO_ROWS, NO_MATCHES = np.zeros(0, ROW), np.zeros(0, MATCH)

_START_MARGIN_SLOTS = _MIN_COUNTED_SLOTS = SLOTS_PER_DAY // 2
_NEARBY_ROW_COUNT = 12
_MIN_MATCHED_ROWS = 4
_MIN_MATCHED_SHARE = 0.35
_MIN_INSTANT_SLOT_COUNT, _MIN_INSTANT_SHARE = 8, 0.1
"""A pair's offset must be that of the matches in so many slots, and of this share of all."""
_OFFSET_SPREAD_SLOTS = 3
_PAIR_CREDITS, _MIN_DATED_SHARE = 100, 0.25
"""A pair with that many credits has half of the full weight in the usual share of leading ones, and
a pair shows its direct debits if it has this much of that share."""
_MIN_IN_FLIGHT_SHARE, _HIDDEN_LEADING_SHARE = 0.05, 0.3
"""With that share of its debits in flight, a bank clears in batches. If its timestamps hide that,
this share of the peers' credits is assumed to be direct debits."""
_REFERENCE_PENALTY = 0.03
"""References must match by this much more than accounts, since they miss a wrong account."""


class KnownFaults(NamedTuple):
    """What the bank's incidents say about its history."""

    excluded_slots: Sequence[range] = ()
    """The periods from which no baseline may be learned."""
    lasting_rates: Mapping[int, float] = {}
    """By holder: the rate of an open fault that is not excluded, as too little would remain."""
    is_accepted: bool = False
    """Whether an operator has accepted a difference, so that only a rise is a fault."""
    latest_slots: range = range(0)
    latest_rate: float = 0.0
    """With `latest_slots`: the latest incident that was not accepted, whatever has found it."""


class PairHistory(NamedTuple):
    """The result of `learn_pair`. The defaults stand for a pair that does not match."""

    key_kind: int | None = None
    counts: NDArray[np.float32] = np.zeros(COUNTS_SHAPE, np.float32)
    keyless_shares: tuple[float, float] = (0.0, 0.0)
    """By holder: the share of its rows whose counterpart lacks a reference."""
    unmatched_rows: Records = NO_ROWS
    row_count: int = 0
    """The most counted rows of any kind of hash."""
    offset: int | None = None
    """The slots by which the peer's history has an instant payment later, if it shows that."""
    leading_shares: tuple[float, float] | None = None
    """By holder: the share of its counted credits that precede their debits. It needs `offset`."""
    matches: Records = NO_MATCHES
    rows: Records = NO_ROWS
    posting_lags: tuple[int, int] = (0, 0)
    """By holder: the further slots that its credits wait, if all their debits are posted late."""


def learn_pair(
    rows_by_kind: Mapping[int, Records], slot: int, excluded_slots: Sequence[range]
) -> PairHistory:
    """Match both banks' sampled history as of `slot`. Rows in `excluded_slots` are not counted."""
    matched = {kind: match_history(rows) for kind, rows in rows_by_kind.items()}
    histories = {kind: rows for kind, (rows, _) in matched.items()}
    counts = {kind: _count_rows(each, slot, excluded_slots) for kind, each in histories.items()}
    row_count = int(max((each[:, ALL_ROWS].sum() for each in counts.values()), default=0))
    shares = np.zeros((2, 2))
    for kind, each in counts.items():
        # The second term bounds the share that matches by chance.
        shares[kind] = _compute_matched_shares(each) - min(len(histories[kind]) / (4 << 16), 0.3)
    is_usable = shares.max(axis=1) > _MIN_MATCHED_SHARE
    if not is_usable.any():
        return PairHistory(row_count=row_count)
    # Fees change the amounts of one direction. A loss in both may be a wrong join.
    is_better = shares[REFERENCE] > shares[ACCOUNTS] + _REFERENCE_PENALTY
    kind, keyless_shares = ACCOUNTS, (0.0, 0.0)
    if is_usable[REFERENCE] and (not is_usable[ACCOUNTS] or is_better.sum() == 1):
        kind = REFERENCE
        keyless_shares = _compute_keyless_shares(rows_by_kind, counts[kind])
    rows, matches = matched[kind]
    unmatched_rows = rows[np.isin(rows["state"], (UNMATCHED, DISCARDED))]
    offset = _find_offset(matches)
    return PairHistory(
        kind, counts[kind], keyless_shares, unmatched_rows, row_count, offset, None, matches, rows
    )


def learn_collectors(
    pairs: Mapping[int, PairHistory],
    collectors: CollectorTable,
    slot: int,
    excluded_slots: Sequence[range],
) -> dict[int, PairHistory]:
    """Add the own credits of `pairs` to `collectors`, and return `pairs` without the collectors'.

    The other arguments are those of `learn_pair`.
    """
    pairs = {peer: each._replace(posting_lags=_find_lags(each)) for peer, each in pairs.items()}
    timed = [i for i in pairs.values() if i.offset is not None and not i.posting_lags[OWN]]
    matches = np.concatenate([NO_MATCHES, *(each.matches for each in timed)])
    offsets = np.repeat([each.offset or 0 for each in timed], [len(i.matches) for i in timed])
    matches["peer_slot"] -= offsets.astype(np.int32)
    min_peer_share = _HIDDEN_LEADING_SHARE * _has_originator_times(timed, matches)
    matches = _select_dated_credits(matches)
    collectors.add_credits(matches, matches["peer_slot"] > matches["own_slot"] + PROMPT_SLOTS, slot)
    leading_share = collectors.compute_leading_share()
    results = {}
    for peer, pair in pairs.items():
        rows = pair.rows
        is_credit = (rows["holder"] == OWN) & (rows["direction"] == CREDIT)
        is_collection = is_credit & collectors.find_collectors(rows["account"])
        rows["is_repeat"] |= is_collection
        # This follows `_has_originator_times`, which must not miss the debits in flight.
        if is_shifted := abs(pair.offset or 0) > _OFFSET_SPREAD_SLOTS:
            _mark_prompt_rows(rows, pair.offset or 0)
        if is_shifted or is_collection.any():
            pair = pair._replace(counts=_count_rows(rows, slot, excluded_slots))
        if pair.offset is not None:
            debits = pair.matches[pair.matches["own_direction"] == DEBIT]
            leads = debits["own_slot"] - debits["peer_slot"] + pair.offset
            # A weekend has no batch credits, which follow their debits.
            peer_share = (leads > END_MARGIN_SLOTS).sum() / ((leads >= -PROMPT_SLOTS).sum() + 1)
            pair = pair._replace(
                leading_shares=(leading_share, max(float(peer_share), min_peer_share))
            )
        results[peer] = pair
    return results


def _has_originator_times(pairs: Sequence[PairHistory], matches: Records) -> bool:
    """Return whether the bank's debits clear in batches, but its credits show no such delay.

    It then gives a row the originator's timestamp, which hides a direct debit's lead. If its peers
    do so too, only the latest day of `pairs` shows debits in flight, and `matches` do not.
    """
    directions, delays = matches["own_direction"], matches["peer_slot"] - matches["own_slot"]
    is_batch = np.where(directions == DEBIT, delays, -delays) > PROMPT_SLOTS
    batch_shares = np.bincount(directions, is_batch, 2) / (np.bincount(directions, None, 2) + 1)
    latest = sum((each.counts[0, :, OWN].sum(axis=2) for each in pairs), np.zeros((4, 2)))
    failed_shares = latest[FAILED_ROWS] / (latest[ALL_ROWS] + 1)
    in_flight = max(batch_shares[DEBIT], failed_shares[DEBIT] - failed_shares[CREDIT])
    return bool(in_flight > max(_MIN_IN_FLIGHT_SHARE, batch_shares[CREDIT] / _MIN_DATED_SHARE))


def _select_dated_credits(matches: Records) -> Records:
    """Return the own credits of `matches`, without the peers at which far too few come first.

    Those give a direct debit the collector's timestamp, so their history hides its lead.
    """
    matches = matches[matches["own_direction"] == CREDIT]
    counts = np.bincount(matches["peer"])
    is_leading = matches["peer_slot"] > matches["own_slot"] + PROMPT_SLOTS
    leading_counts, weights = np.bincount(matches["peer"], is_leading), 1 / (counts + _PAIR_CREDITS)
    expected = counts * (weights @ leading_counts) / (weights @ counts + 1e-9)
    return np.asarray(matches[(leading_counts + 2 > _MIN_DATED_SHARE * expected)[matches["peer"]]])


def _find_lags(pair: PairHistory) -> tuple[int, int]:
    """Return the `posting_lags` of `pair`."""
    lags, matches = [0, 0], pair.matches
    if pair.offset is not None:
        delays = matches["peer_slot"].astype(np.int64) - matches["own_slot"] - pair.offset
        is_own = matches["own_direction"] == CREDIT
        for holder, each in ((OWN, delays[is_own]), (PEER, -delays[~is_own])):
            if len(each) >= MIN_POSTING_ROW_COUNT:
                lag = estimate_lag(np.sort(each))
                lags[holder] = lag * (lag > PROMPT_SLOTS)
    return lags[OWN], lags[PEER]


def _find_offset(matches: Records) -> int | None:
    """Return `PairHistory.offset`: the difference of the slots of `matches` that is most common.

    A file's rows share their slots, so each pair of slots counts once.
    """
    differences = matches["peer_slot"].astype(np.int64) - matches["own_slot"]
    differences = np.unique(differences << 32 | matches["own_slot"]) >> 32
    if not len(differences):
        return None
    counts = differences.searchsorted(differences + _OFFSET_SPREAD_SLOTS)
    counts -= np.arange(len(differences))
    start = int(counts.argmax())
    if counts[start] < max(_MIN_INSTANT_SLOT_COUNT, _MIN_INSTANT_SHARE * len(differences)):
        return None
    return int(differences[start + counts[start] // 2])


def _mark_prompt_rows(rows: Records, offset: int) -> None:
    """Make those `DELAYED` ones of a pair's matched `rows` `PROMPT` that only `offset` delays."""
    aligned = rows.copy()
    aligned["slot"] -= offset * (rows["holder"] == PEER)
    aligned["position"] = np.arange(len(rows))
    aligned, _ = match_history(aligned)
    indices = aligned["position"][aligned["state"] == PROMPT]
    rows["state"][indices[rows["state"][indices] == DELAYED]] = PROMPT


def _compute_matched_shares(counts: NDArray[np.float32]) -> NDArray[np.float64]:
    """Return the matched share of `counts` by the bank's direction, or 0 if too few rows match."""
    by_holder = counts.sum(axis=(0, 4))
    totals = by_holder[:, OWN] + by_holder[:, PEER, ::-1]
    matched = totals[ALL_ROWS] - totals[UNMATCHED_ROWS]
    return np.asarray(matched / (totals[ALL_ROWS] + 1) * (matched.sum() >= _MIN_MATCHED_ROWS))


def _compute_keyless_shares(
    rows_by_kind: Mapping[int, Records], counts: NDArray[np.float32]
) -> tuple[float, float]:
    """Return `PairHistory.keyless_shares`, given the `counts` of the hashes of references."""
    sizes = [np.bincount(each["holder"], minlength=2) + 1 for each in rows_by_kind.values()]
    coverage = (np.bincount(rows_by_kind[REFERENCE]["holder"], minlength=2) + 1) / np.max(sizes, 0)
    totals = counts.sum(axis=(0, 4))
    unmatched = coverage * (totals[UNMATCHED_ROWS] / (totals[ALL_ROWS] + 1)).min(axis=1)
    # A bank's rows without a reference that leave no unmatched row at the other lack it there too.
    shared = np.maximum(1 - coverage - unmatched[::-1], 0)
    own, peer = np.maximum(1 - coverage[::-1] - shared, 0) / coverage
    return float(own), float(peer)


def find_covered_rows(history: Records, slot: int) -> NDArray[np.bool_]:
    """Return whether each row of a matched `history` that ends at `slot` is in the period that both
    banks cover. The matched rows show that period, so the two banks' timestamps need not agree."""
    slots, states, is_covered = history["slot"], history["state"], np.zeros(len(history), np.bool_)
    for holder in (OWN, PEER):
        is_held = (history["holder"] == holder) & (states != DISCARDED)
        if len(matched := slots[is_held & (states != UNMATCHED)]):
            trimmed_count = len(matched) // 100
            first = max(matched[trimmed_count], slots[history["holder"] != holder][0])
            first, last = first + _START_MARGIN_SLOTS, matched[-1 - trimmed_count]
            last = min(last, slot - END_MARGIN_SLOTS)
            is_covered |= is_held & (slots >= first) & (slots <= last)
    return is_covered


def _count_rows(
    history: Records, slot: int, excluded_slots: Sequence[range]
) -> NDArray[np.float32]:
    """Return the counts of a matched `history` that ends at `slot`, in `COUNTS_SHAPE`.

    Only the rows of `find_covered_rows` count, without `excluded_slots`.
    """
    slots, states, is_counted = history["slot"], history["state"], find_covered_rows(history, slot)
    for excluded in excluded_slots:
        is_counted &= (slots < excluded.start) | (slots >= excluded.stop)
    if is_counted.any() and np.ptp(slots[is_counted]) < _MIN_COUNTED_SLOTS:
        is_counted[:] = False
    days = ((slot - END_MARGIN_SLOTS - slots) // SLOTS_PER_DAY).clip(0, DAY_COUNT - 1)
    cells = days * 8 + history["holder"] * 4 + history["direction"] * 2 + history["is_bulk"]
    is_unmatched = states == UNMATCHED
    has_failed = is_unmatched | ((states == DELAYED) & (history["direction"] == DEBIT))
    is_counted &= history["is_repeat"] == 0
    order = np.flatnonzero(is_counted)[np.argsort(cells[is_counted], kind="stable")]
    cells, has_failed = cells[order], has_failed[order]
    indices, failed_counts = np.arange(len(cells)), np.append(0, has_failed.cumsum())
    starts = np.maximum(indices - _NEARBY_ROW_COUNT, cells.searchsorted(cells))
    nearby_shares = (failed_counts[:-1] - failed_counts[starts]) / np.maximum(indices - starts, 1)
    weights = (None, has_failed, is_unmatched[order], has_failed * nearby_shares)
    counts = [np.bincount(cells, each, 8 * DAY_COUNT).reshape(-1, 8) for each in weights]
    return np.stack(counts, axis=1, dtype=np.float32).reshape(COUNTS_SHAPE)
