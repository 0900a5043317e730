"""The bank's accounts whose credits precede their debits, as those of direct debits do.

An unmatched credit of such a *collector* may be days ahead of its debit, so it is no evidence.
"""

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.matching.ledger import CREDIT, NO_SERIES, OWN, UNMATCHED, Records
from fedspectra.matching.shares import CODE_COUNT
from fedspectra.protocol.evidence import SLOTS_PER_DAY

_MAX_TABLE_BITS, _CELLS_PER_ACCOUNT = 20, 8
_MIN_LEADING_SHARE = 0.05
"""An account is a collector if this share of its matched credits came first."""
_MIN_BANK_SHARE = 0.005
"""A bank has direct debits if this share of all its matched credits came first."""
_MAX_COUNT = 1 << 14
_DAY_COUNT = 7
_DAY_WEIGHTS = 0.4 ** np.arange(_DAY_COUNT)
"""By age in days. On the first days of a history, no collector was known yet."""
_PRIOR_CREDITS = 20
_MIN_SETTLED_SHARE = 0.25
"""A slot is settled once this share of a peak day's collections has matched among later credits."""
_REPEAT_SLOTS = 36
"""After an account's unmatched credit, its further ones of so many slots are the same event."""
_MATCHED, _LEADING = range(2)
_ALL, _UNKNOWN = range(2)
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)

Accounts = NDArray[np.uint32]
"""Indices into `CollectorTable.counts`. Several accounts can share one."""


class CollectorTable:
    """Learns the collectors of a bank with `account_count` accounts from its matched credits."""

    def __init__(self, account_count: int) -> None:
        self._bit_count = min(
            (_CELLS_PER_ACCOUNT * account_count | 1).bit_length(), _MAX_TABLE_BITS
        )
        self.counts = np.zeros((1 << self._bit_count, 2), np.uint16)
        """Credits by [account, `_MATCHED` or `_LEADING`]. Both are halved at `_MAX_COUNT`."""
        self._known_slots = np.zeros(len(self.counts), np.int32)
        """By account: the slot of the debit that has made it a collector."""
        self._totals, self._slot = np.zeros((_DAY_COUNT * SLOTS_PER_DAY, 2, 2)), 0
        """Credits by [age in `_slot`, `_ALL` or `_UNKNOWN`, `_MATCHED` or `_LEADING`]. They are
        `_UNKNOWN` if their account was no collector when they arrived."""

    def compute_leading_share(self) -> float:
        """Return the share of the other accounts' credits that come first, on a peak day.

        The latest days cannot show it, as their direct debits have not matched yet.
        """
        days = self._totals.reshape(_DAY_COUNT, SLOTS_PER_DAY, 2, 2).sum(axis=1)
        recent = np.tensordot(_DAY_WEIGHTS, days, 1) + 1e-9
        matched, leading = days[:, _ALL].max(axis=0) * recent[_UNKNOWN] / recent[_ALL]
        return float(np.clip(leading / (matched + _PRIOR_CREDITS), 0, 1))

    def find_settled_slot(self) -> int:
        """Return the latest slot whose direct debits have had a settlement, as later ones show."""
        counts = self._totals[:, _ALL, _LEADING]
        matched_count, leading_count = self._totals[:, _ALL].sum(axis=0)
        if leading_count <= _MIN_BANK_SHARE * matched_count:
            return self._slot
        peak_count = counts.reshape(_DAY_COUNT, -1).sum(axis=1).max()
        return self._slot - int((counts.cumsum() > _MIN_SETTLED_SHARE * peak_count).argmax())

    def hash_accounts(self, node_keys: NDArray[np.uint64]) -> Accounts:
        """Return the index of each of `node_keys`."""
        hashes = node_keys.astype(np.uint64) * _HASH_MULTIPLIER
        return (hashes >> np.uint64(64 - self._bit_count)).astype(np.uint32)

    def find_collectors(self, accounts: Accounts) -> BoolArray:
        """Return whether each of `accounts` is a collector."""
        matched, leading = self.counts[accounts].T
        return np.asarray(leading > _MIN_LEADING_SHARE * matched)

    def add_credits(self, matches: Records, is_leading: BoolArray, slot: int) -> None:
        """Advance to `slot`, and count the own credits of the MATCH records `matches`.

        One account's credits of one peer and slot count once, as they do as evidence.
        """
        if (elapsed := min(slot - self._slot, len(self._totals))) > 0:
            self._totals = np.roll(self._totals, elapsed, axis=0)
            self._totals[:elapsed], self._slot = 0, slot
        indices = np.flatnonzero(matches["own_direction"] == CREDIT)
        fields = "account", "peer", "own_slot"
        indices = indices[np.lexsort([matches[each][indices] for each in fields])]
        is_repeat = np.zeros(len(indices), np.bool_)
        is_repeat[1:] = np.all([np.diff(matches[each][indices]) == 0 for each in fields], axis=0)
        state = self.counts, self._known_slots, self._totals
        indices = indices[~is_repeat]
        _add_credits(*state, matches[indices], is_leading[indices], self._slot)

    def retract_credits(self, matches: Records) -> None:
        """Undo the leading own credits of `matches`, whose hashes had only collided."""
        is_leading = matches["own_slot"] < matches["peer_slot"]
        matches = matches[is_leading & (matches["own_direction"] == CREDIT)]
        _retract_credits(self.counts, self._known_slots, self._totals, matches, self._slot)


@compile_kernel
def exclude_collections(
    rows: Records, counts: NDArray[np.uint16], settled_slot: int, has_fault: bool
) -> None:
    """Take the `series` from those own credits of the rated `rows` that can be direct debits.

    They are those of collectors, and those that follow an unmatched one of their account. So a new
    collector's file counts as one row. Those others all count if the bank `has_fault`, which may be
    confined to their accounts, or if their first one has stayed unmatched up to `settled_slot`.
    """
    next_slots = np.zeros(len(counts), np.int32)
    for row in rows:
        if row["holder"] != OWN or row["direction"] != CREDIT:
            continue
        account = row["account"]
        if _is_collector(counts, account):
            row["series"], row["limit_code"] = NO_SERIES, CODE_COUNT - 1
        elif row["slot"] < next_slots[account] and not has_fault:
            row["series"] = NO_SERIES
        elif row["series"] != NO_SERIES and row["state"] == UNMATCHED:
            first_slot = next_slots[account] - _REPEAT_SLOTS
            can_collect = not next_slots[account] or first_slot > settled_slot
            next_slots[account] = row["slot"] + _REPEAT_SLOTS if can_collect else 1


@compile_inline_kernel
def _is_collector(counts: NDArray[np.uint16], account: int) -> bool:
    return bool(counts[account, _LEADING] > _MIN_LEADING_SHARE * counts[account, _MATCHED])


@compile_kernel
def _add_credits(
    counts: NDArray[np.uint16],
    known_slots: NDArray[np.int32],
    totals: NDArray[np.float64],
    matches: Records,
    is_leading: BoolArray,
    slot: int,
) -> None:
    for index, match in enumerate(matches):
        account = match["account"]
        was_collector = _is_collector(counts, account)
        is_known = was_collector and known_slots[account] < match["own_slot"]
        age = slot - match["own_slot"]
        if 0 <= age < len(totals):
            totals[age, : 2 - is_known, : 1 + is_leading[index]] += 1
        if counts[account, _MATCHED] == _MAX_COUNT:
            counts[account, _MATCHED] //= 2
            counts[account, _LEADING] //= 2
        counts[account, _MATCHED] += 1
        counts[account, _LEADING] += is_leading[index]
        if is_leading[index] and (not was_collector or match["peer_slot"] < known_slots[account]):
            known_slots[account] = match["peer_slot"]


@compile_kernel
def _retract_credits(
    counts: NDArray[np.uint16],
    known_slots: NDArray[np.int32],
    totals: NDArray[np.float64],
    matches: Records,
    slot: int,
) -> None:
    for match in matches:
        account, age = match["account"], slot - match["own_slot"]
        if counts[account, _LEADING]:
            counts[account] -= np.uint16(1)
            for group in range(2 - (known_slots[account] < match["own_slot"])):
                if 0 <= age < len(totals) and totals[age, group, _LEADING]:
                    totals[age, group] -= 1
