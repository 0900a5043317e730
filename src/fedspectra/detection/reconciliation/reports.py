"""A bank's control totals, with their counterparties in the order of the pair state."""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Int64Array
from fedspectra.detection.reconciliation.state import PairState
from fedspectra.protocol.totals import ControlTotals, Series


class BankTotals(NamedTuple):
    """The totals of one update, and the sequence number of its snapshot."""

    snapshot: int
    totals: ControlTotals


class Counts(NamedTuple):
    """A decoded `Series`. The arrays are [period, direction, counterparty], and NaN if unknown."""

    periods: Int64Array
    all_channels: NDArray[np.float16]
    instant: NDArray[np.float16] | None
    elapsed_share: float
    """The share of the last period that is counted."""


class Report(NamedTuple):
    """The decoded `ControlTotals` of the member with index `bank`."""

    bank: int
    snapshot: int
    slots: Counts | None
    late_share: float | None
    half_hours: Counts | None
    days: Counts | None


def decode_report(state: PairState, bank: int, sent: BankTotals) -> Report:
    """Return `sent` of `bank`. A member that they lack, such as a new one, is unknown."""
    snapshot, totals = sent
    member_keys = state.member_keys.tobytes()

    def decode_layer(content: bytes) -> NDArray[np.float16]:
        counts = np.frombuffer(content, "<f2").reshape(-1, 2, len(totals.member_keys) // 4)
        if totals.member_keys == member_keys:
            counts = counts.copy()
        else:
            columns = _find_columns(totals.member_keys, member_keys)
            counts = np.where(columns < 0, np.float16("nan"), counts.take(columns, axis=2))
        counts[:, :, bank] = np.nan
        return counts

    def decode_series(series: Series | None, elapsed_share: float = 1.0) -> Counts | None:
        if series is None:
            return None
        counts = decode_layer(series.counts)
        instant = decode_layer(series.instant_counts) if series.instant_counts else None
        return Counts(
            np.arange(series.end - len(counts), series.end), counts, instant, elapsed_share
        )

    slots = decode_series(totals.slots, totals.elapsed_share)
    half_hours, days = decode_series(totals.half_hours), decode_series(totals.days)
    return Report(bank, snapshot, slots, totals.late_share, half_hours, days)


def needs_days(state: PairState, report: Report | None, totals: ControlTotals) -> bool:
    """Return whether the bank that sent `totals` is to add its days next time.

    `report` is their decoded form, or None if the bank is not yet a member in `state`.
    """
    if totals.days or report is None:
        return not totals.days
    last_day = np.array([totals.complete_days - 1])
    is_stored = state.days.is_reported[last_day % len(state.days.periods), report.bank]
    # A bank that was ahead of the others has sent days that were not yet in range.
    is_missing = bool((state.days.has_periods(last_day) & ~is_stored).any())
    has_new_day = totals.complete_days != int(state.reported_days[report.bank])
    # A stream without slots can show only by its days that it has corrected their rows.
    lacks_slots = report.slots is None and report.late_share is not None
    is_correctable = lacks_slots and bool(state.has_daily_fault[report.bank])
    return is_missing or has_new_day or is_correctable or has_outdated_day(state, report.bank)


def has_outdated_day(state: PairState, bank: int) -> bool:
    """Return whether `bank` must count its last day again, now that most banks have completed it.

    Rows with the next day's date can make a day look complete while its rows still arrive.
    """
    last_day = int(state.reported_days[bank]) - 1
    return bool(state.has_early_day[bank]) and last_day in state.days.list_covered_periods()


def select_channel(state: PairState, bank: int, counts: Counts) -> NDArray[np.float16]:
    """Return the instant `counts` where both banks name that channel, and else all of them."""
    if not state.has_channel[bank]:
        return counts.all_channels
    instant = np.float16("nan") if counts.instant is None else counts.instant
    return np.where(state.has_channel, instant, counts.all_channels)


@lru_cache(maxsize=4)
def _find_columns(reported_keys: bytes, member_keys: bytes) -> Int64Array:
    """Return the index in `reported_keys` of each of `member_keys`, or -1."""
    indices = {key: index for index, key in enumerate(np.frombuffer(reported_keys, "<u4").tolist())}
    return np.array(
        [indices.get(key, -1) for key in np.frombuffer(member_keys, np.uint32).tolist()]
    )
