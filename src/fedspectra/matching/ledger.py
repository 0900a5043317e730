"""The recent sampled rows of a bank and its peers, and which of them have matched."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.protocol.evidence import SLOTS_PER_DAY

OWN, PEER = HOLDERS = 0, 1
DEBIT, CREDIT = 0, 1
ACCOUNTS, REFERENCE = KEY_KINDS = 0, 1
"""What a hash covers: both accounts and the amount, or `end_to_end_id`."""
WINDOW_SLOTS = 3 * SLOTS_PER_DAY // 2
"""The age up to which a row is evidence."""
PENDING_SLOTS = 7 * SLOTS_PER_DAY
"""The age up to which a debit can match. Batch clearing can pause for four days, and then the
export."""
_MAX_CREDIT_LEAD = 5 * SLOTS_PER_DAY
"""The same for a credit, which precedes its debit if it is collected before a weekend."""
PROMPT_SLOTS = 6
MAX_LEAD = 255
BATCH, NO_SERIES = 2, 3
"""The `series` of a row is its direction, `BATCH` for a peer's credit whose debit would be old, or
`NO_SERIES` if it is no evidence."""

ROW = np.dtype(
    [
        ("slot", "i4"),
        ("position", "u4"),  # Of an own row in the stream of all the bank's rows, modulo 2 ** 32.
        ("account", "u4"),  # Of an own row: its payee's index in the `CollectorTable`.
        ("peer", "u2"),
        ("hash", "u2"),
        ("holder", "u1"),
        ("direction", "u1"),
        ("is_bulk", "u1"),
        ("is_repeat", "u1"),  # It is no evidence: see `Group.is_repeat`.
        ("state", "u1"),
        ("lead", "u1"),  # The slots by which its counterpart preceded it, up to `MAX_LEAD`.
        ("series", "u1"),  # `rate_rows` sets this field and the next two.
        ("share_code", "u1"),
        ("limit_code", "u1"),
    ],
    align=True,
)
UNMATCHED, PROMPT, DELAYED, DISCARDED = range(4)
"""The states of a row. It is `PROMPT` if its counterpart arrived within `PROMPT_SLOTS` of it."""
MATCH = np.dtype(
    [
        ("own_slot", "i4"),
        ("peer_slot", "i4"),
        ("earlier_row", "i4"),  # The index in `Ledger.rows` of the first to arrive, or -1.
        ("position", "u4"),
        ("account", "u4"),
        ("peer", "u2"),
        ("own_direction", "u1"),
        ("is_retracted", "u1"),  # The record undoes an earlier match, which was a collision.
    ]
)
"""Two matching rows, with the `position` and the `account` of the own one."""
_UNMATCHED_ROW = np.dtype(
    [
        ("cell", "i8"),
        ("serial", "i8"),
        ("slot", "i4"),
        ("holder", "i4"),
        ("position", "u4"),
        ("account", "u4"),
    ]
)
_DELAYED_MATCH = np.dtype(
    [("earlier", _UNMATCHED_ROW), ("later", _UNMATCHED_ROW), ("cell", "i8"), ("expiry_slot", "i8")]
)
_REVISION_SLOTS = 36
"""A delayed match can be revised for as long as its delay, but at most this if the debit led."""

Records = NDArray[np.void]


class _Pending(NamedTuple):
    """What a later row can change, sorted by cell."""

    unmatched: Records = np.zeros(0, _UNMATCHED_ROW)
    delayed: Records = np.zeros(0, _DELAYED_MATCH)
    """The `DELAYED` matches that can still be revised."""


class Ledger:
    """The ROW records of the last `WINDOW_SLOTS`, and the older rows that can still match."""

    def __init__(self) -> None:
        self._buffer = np.zeros(0, ROW)
        self._start = self._stop = 0
        self._first_serial = 0
        """The number of rows that were added before `rows[0]`."""
        self._pending = _Pending()

    @property
    def rows(self) -> Records:
        return self._buffer[self._start : self._stop]

    def add_rows(self, added: Records, slot: int) -> Records:
        """Advance the window to `slot`, append the rows `added`, and return their MATCH records."""
        expired_count = _count_expired_rows(self.rows, slot - WINDOW_SLOTS)
        self._start += expired_count
        self._first_serial += expired_count
        start = len(self.rows)
        if self._stop + len(added) > len(self._buffer):
            buffer = np.zeros(2 * (start + len(added)), ROW)
            buffer[:start] = self.rows
            self._buffer, self._start, self._stop = buffer, 0, start
        self._buffer[self._stop : self._stop + len(added)] = added
        self._stop += len(added)
        self._pending, matches = _match_rows(
            self._pending, self.rows, start, self._first_serial, slot
        )
        return matches

    def replace_peers(self, peers: list[int], unmatched: Records, slot: int) -> None:
        """Discard the rows of `peers`, and let later rows match their `unmatched` history."""
        self.rows["state"][np.isin(self.rows["peer"], peers)] = DISCARDED
        kept = _Pending(*(each[~np.isin(each["cell"] >> 17, peers)] for each in self._pending))
        # Negative serial numbers keep these rows out of the window.
        self._pending, _ = _match_rows(kept, unmatched, 0, -len(unmatched), slot)


def match_history(rows: Records) -> tuple[Records, Records]:
    """Return the ROW records `rows` in the order of their slots, with the `state` of each, and
    their final MATCH records."""
    rows = rows.take(np.argsort(rows["slot"], kind="stable"))
    _, matches = _match_rows(_Pending(), rows, 0, 0, 0)
    # Only the last record of an earlier row can stand.
    _, indices = np.unique(matches["earlier_row"][::-1], return_index=True)
    matches = matches[::-1][indices]
    return rows, matches[matches["is_retracted"] == 0]


@compile_kernel
def _count_expired_rows(rows: Records, expired_slot: int) -> int:
    count = 0
    while count < len(rows) and rows[count]["slot"] <= expired_slot:
        count += 1
    return count


def _match_rows(
    pending: _Pending, rows: Records, start: int, first_serial: int, slot: int
) -> tuple[_Pending, Records]:
    """Match each of `rows[start:]` with the latest unmatched row of the other holder in its cell.

    A cell is a peer, a hash and a paying bank. Returns `pending` as of `slot`, and MATCH records.
    """
    added = rows[start:]
    payers = added["holder"] ^ added["direction"]
    cells = added["peer"].astype(np.int64) << 17 | added["hash"].astype(np.int64) << 1 | payers
    order = np.argsort(cells, kind="stable")
    unmatched, delayed, matches = _merge_rows(
        pending, rows, cells[order], start + order, first_serial, slot
    )
    _discard_reversals(unmatched, rows, first_serial)
    return _Pending(unmatched, delayed), matches


@compile_kernel
def _merge_rows(
    pending: _Pending,
    rows: Records,
    cells: NDArray[np.int64],
    indices: NDArray[np.int64],
    first_serial: int,
    present_slot: int,
) -> tuple[Records, Records, Records]:
    """The loop of `_match_rows`. The new rows are at `indices`, and have the sorted `cells`.

    A new row can collide with an old unmatched one just before its own counterpart arrives. That
    counterpart then revises the match, or else every lost row would move forward in time.
    """
    old_unmatched, old_delayed = pending
    unmatched = np.empty(len(old_unmatched) + len(cells), _UNMATCHED_ROW)
    delayed = np.empty(len(old_delayed) + len(cells), _DELAYED_MATCH)
    matches, scratch = np.empty(2 * len(cells), MATCH), np.empty(2, _UNMATCHED_ROW)
    size = cursor = delayed_size = delayed_cursor = match_count = 0
    for position in range(len(cells) + 1):
        cell = cells[position] if position < len(cells) else 1 << 62
        while cursor < len(old_unmatched) and old_unmatched[cursor]["cell"] <= cell:
            unmatched[size] = old_unmatched[cursor]
            size += unmatched[size]["slot"] > present_slot - PENDING_SLOTS
            cursor += 1
        while delayed_cursor < len(old_delayed) and old_delayed[delayed_cursor]["cell"] <= cell:
            delayed[delayed_size] = old_delayed[delayed_cursor]
            delayed_size += delayed[delayed_size]["expiry_slot"] > present_slot
            delayed_cursor += 1
        if position == len(cells):
            break
        row, new, other = rows[indices[position]], scratch[0], scratch[1]
        slot, holder = row["slot"], row["holder"]
        new["cell"], new["serial"] = cell, first_serial + indices[position]
        new["slot"], new["holder"] = slot, holder
        new["position"], new["account"] = row["position"], row["account"]
        while size and row["direction"] == DEBIT and _is_expired(unmatched[size - 1], cell, row):
            size -= 1
        last, revised = unmatched[max(size - 1, 0)], delayed[max(delayed_size - 1, 0)]
        if size and last["cell"] == cell and last["holder"] != holder:
            _copy_entry(last, other)
            size -= 1
            if slot - other["slot"] > PROMPT_SLOTS:
                added = delayed[delayed_size]
                _copy_entry(other, added["earlier"])
                _copy_entry(new, added["later"])
                max_delay = PENDING_SLOTS if row["direction"] == DEBIT else _REVISION_SLOTS
                added["cell"] = cell
                added["expiry_slot"] = slot + min(slot - other["slot"], max_delay)
                delayed_size += 1
        elif (
            delayed_size
            and (revised["cell"], revised["earlier"]["holder"]) == (cell, holder)
            and slot < revised["expiry_slot"]
        ):
            _copy_entry(revised["later"], other)
            _copy_entry(revised["earlier"], unmatched[size])
            _set_state(rows, revised["earlier"]["serial"] - first_serial, UNMATCHED)
            _set_match(matches[match_count], revised["earlier"], other, first_serial, True)
            size, delayed_size, match_count = size + 1, delayed_size - 1, match_count + 1
        else:
            row["state"] = UNMATCHED
            _copy_entry(new, unmatched[size])
            size += 1
            continue
        row["state"] = PROMPT if abs(slot - other["slot"]) <= PROMPT_SLOTS else DELAYED
        row["lead"] = min(max(slot - other["slot"], 0), MAX_LEAD)
        _set_state(rows, other["serial"] - first_serial, row["state"])
        _set_match(matches[match_count], other, new, first_serial, False)
        match_count += 1
    return unmatched[:size], delayed[:delayed_size], matches[:match_count]


@compile_kernel
def _discard_reversals(unmatched: Records, rows: Records, first_serial: int) -> None:
    """Discard each of a bank's `unmatched` debits that it has reversed, and the reversal.

    The other bank never sees a rejected payment. A hash does not depend on the direction. Both rows
    can still match, since their hashes may only collide.
    """
    for index in range(1, len(unmatched)):
        first, second = unmatched[index - 1], unmatched[index]
        if first["cell"] ^ second["cell"] == 1 and first["holder"] == second["holder"]:
            debit, credit = (first, second) if first["holder"] == OWN else (second, first)
            if debit["slot"] <= credit["slot"]:
                _set_state(rows, debit["serial"] - first_serial, DISCARDED)
                _set_state(rows, credit["serial"] - first_serial, DISCARDED)


@compile_inline_kernel
def _is_expired(entry: np.void, cell: int, debit: np.void) -> bool:
    """Return whether `entry` is a credit in the `cell` of `debit`, but too old to match it."""
    is_credit = entry["cell"] == cell and entry["holder"] != debit["holder"]
    return bool(is_credit and debit["slot"] - entry["slot"] > _MAX_CREDIT_LEAD)


@compile_inline_kernel
def _copy_entry(source: np.void, target: np.void) -> None:
    target["cell"], target["serial"] = source["cell"], source["serial"]
    target["slot"], target["holder"] = source["slot"], source["holder"]
    target["position"], target["account"] = source["position"], source["account"]


@compile_inline_kernel
def _set_match(
    match: np.void, earlier: np.void, later: np.void, first_serial: int, is_retracted: bool
) -> None:
    """Make `match` the MATCH record of the two `_UNMATCHED_ROW` records."""
    own, peer = (earlier, later) if earlier["holder"] == OWN else (later, earlier)
    match["own_slot"], match["peer_slot"] = own["slot"], peer["slot"]
    match["earlier_row"] = max(earlier["serial"] - first_serial, -1)
    match["position"], match["account"] = own["position"], own["account"]
    match["peer"], match["own_direction"] = own["cell"] >> 17, own["cell"] & 1
    match["is_retracted"] = is_retracted


@compile_inline_kernel
def _set_state(rows: Records, index: int, state: int) -> None:
    """Set the state of `rows[index]`, if `index` is in range. A pending row may be elsewhere."""
    if 0 <= index < len(rows):
        rows[index]["state"] = state
