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
export. A credit can only within `WINDOW_SLOTS`, or else old ones would take debits in flight."""
PROMPT_SLOTS = 6
MAX_LEAD = 255

ROW = np.dtype(
    [
        ("slot", "i4"),
        ("position", "u4"),  # Of an own row in the stream of all the bank's rows, modulo 2 ** 32.
        ("peer", "u2"),
        ("hash", "u2"),
        ("holder", "u1"),
        ("direction", "u1"),
        ("is_bulk", "u1"),
        ("is_repeat", "u1"),  # Another transfer of its export and pair represents its account.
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
MATCH = np.dtype([("own_slot", "i4"), ("peer_slot", "i4"), ("earlier_row", "i4")])
"""Two matching rows. `earlier_row` is the index in `Ledger.rows` of the first to arrive, or -1."""
_UNMATCHED_ROW = np.dtype([("cell", "i8"), ("serial", "i8"), ("slot", "i4"), ("holder", "i4")])
_DELAYED_MATCH = np.dtype(
    [*_UNMATCHED_ROW.descr, ("later_serial", "i8"), ("later_slot", "i4"), ("expiry_slot", "i4")]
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


def match_history(rows: Records) -> Records:
    """Return the ROW records `rows` in the order of their slots, with the `state` of each."""
    rows = rows.take(np.argsort(rows["slot"], kind="stable"))
    _match_rows(_Pending(), rows, 0, 0, 0)
    return rows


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
    matches = np.empty(len(cells), MATCH)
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
        row, serial = rows[indices[position]], first_serial + indices[position]
        slot, holder = row["slot"], row["holder"]
        while size and row["direction"] == DEBIT and _is_expired(unmatched[size - 1], cell, row):
            size -= 1
        other, revised = unmatched[max(size - 1, 0)], delayed[max(delayed_size - 1, 0)]
        if size and other["cell"] == cell and other["holder"] != holder:
            other_slot, other_serial = other["slot"], other["serial"]
            size -= 1
            if slot - other_slot > PROMPT_SLOTS:
                added = delayed[delayed_size]
                added["cell"], added["serial"] = cell, other_serial
                added["slot"], added["holder"] = other_slot, other["holder"]
                added["later_slot"], added["later_serial"] = slot, serial
                max_delay = PENDING_SLOTS if row["direction"] == DEBIT else _REVISION_SLOTS
                added["expiry_slot"] = slot + min(slot - other_slot, max_delay)
                delayed_size += 1
        elif (
            delayed_size
            and (revised["cell"], revised["holder"]) == (cell, holder)
            and slot < revised["expiry_slot"]
        ):
            other_slot, other_serial = revised["later_slot"], revised["later_serial"]
            _set_fields(unmatched[size], cell, revised["serial"], revised["slot"], holder)
            _set_state(rows, revised["serial"] - first_serial, UNMATCHED)
            size, delayed_size = size + 1, delayed_size - 1
        else:
            row["state"] = UNMATCHED
            _set_fields(unmatched[size], cell, serial, slot, holder)
            size += 1
            continue
        row["state"] = PROMPT if abs(slot - other_slot) <= PROMPT_SLOTS else DELAYED
        row["lead"] = min(max(slot - other_slot, 0), MAX_LEAD)
        _set_state(rows, other_serial - first_serial, row["state"])
        match = matches[match_count]
        match["own_slot"] = slot if holder == OWN else other_slot
        match["peer_slot"] = other_slot if holder == OWN else slot
        match["earlier_row"] = max(other_serial - first_serial, -1)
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
    return bool(is_credit and debit["slot"] - entry["slot"] > WINDOW_SLOTS)


@compile_inline_kernel
def _set_fields(entry: np.void, cell: int, serial: int, slot: int, holder: int) -> None:
    entry["cell"], entry["serial"], entry["slot"], entry["holder"] = cell, serial, slot, holder


@compile_inline_kernel
def _set_state(rows: Records, index: int, state: int) -> None:
    """Set the state of `rows[index]`, if `index` is in range. A pending row may be elsewhere."""
    if 0 <= index < len(rows):
        rows[index]["state"] = state
