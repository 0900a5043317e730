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
_MEAN_AGE_SLOTS = 2 * SLOTS_PER_DAY
_PRIOR_CREDITS = 20
_REPEAT_SLOTS = 36
"""After an account's unmatched credit, its further ones of so many slots are the same event."""
_MATCHED, _LEADING = range(2)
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
        self._totals, self._slot = np.zeros(2), 0
        """The same for all accounts while they were no collectors, with a decay up to `_slot`."""

    @property
    def leading_share(self) -> float:
        """The share of the other accounts' credits that come first, and so show a new collector."""
        return float(max(self._totals[_LEADING], 0) / (self._totals[_MATCHED] + _PRIOR_CREDITS))

    def hash_accounts(self, node_keys: NDArray[np.uint64]) -> Accounts:
        """Return the index of each of `node_keys`."""
        hashes = node_keys.astype(np.uint64) * _HASH_MULTIPLIER
        return (hashes >> np.uint64(64 - self._bit_count)).astype(np.uint32)

    def find_collectors(self, accounts: Accounts) -> BoolArray:
        """Return whether each of `accounts` is a collector."""
        matched, leading = self.counts[accounts].T
        return np.asarray(leading > _MIN_LEADING_SHARE * matched)

    def add_credits(
        self, accounts: Accounts, is_leading: BoolArray, ages: NDArray[np.float64], slot: int
    ) -> None:
        """Count credits that have matched `ages` slots before `slot`, oldest first.

        The weight of a credit in `leading_share` falls with its age.
        """
        self._totals *= np.exp(min(self._slot - slot, 0) / _MEAN_AGE_SLOTS)
        self._slot = slot
        weights = np.exp(-ages / _MEAN_AGE_SLOTS)
        _add_credits(self.counts, self._totals, accounts, is_leading, weights)

    def retract_credits(self, accounts: Accounts) -> None:
        """Undo a leading credit of each of `accounts`, whose hash had only collided."""
        _retract_credits(self.counts, self._totals, accounts)


@compile_kernel
def exclude_collections(rows: Records, counts: NDArray[np.uint16], has_fault: bool) -> None:
    """Take the `series` from those own credits of the rated `rows` that can be direct debits.

    They are those of collectors, and those that follow an unmatched one of their account. So a new
    collector's file counts as one row. Those others all count if the bank `has_fault`, which may be
    confined to their accounts, or if they go on for longer at a bank without direct debits.
    """
    next_slots = np.zeros(len(counts), np.int32)
    has_collectors = counts[:, _LEADING].sum() > _MIN_BANK_SHARE * counts[:, _MATCHED].sum()
    for row in rows:
        if row["holder"] != OWN or row["direction"] != CREDIT:
            continue
        account = row["account"]
        if _is_collector(counts, account):
            row["series"], row["limit_code"] = NO_SERIES, CODE_COUNT - 1
        elif row["slot"] < next_slots[account] and not has_fault:
            row["series"] = NO_SERIES
        elif row["series"] != NO_SERIES and row["state"] == UNMATCHED:
            can_collect = has_collectors or not next_slots[account]
            next_slots[account] = row["slot"] + _REPEAT_SLOTS * can_collect


@compile_inline_kernel
def _is_collector(counts: NDArray[np.uint16], account: int) -> bool:
    return bool(counts[account, _LEADING] > _MIN_LEADING_SHARE * counts[account, _MATCHED])


@compile_kernel
def _add_credits(
    counts: NDArray[np.uint16],
    totals: NDArray[np.float64],
    accounts: Accounts,
    is_leading: BoolArray,
    weights: NDArray[np.float64],
) -> None:
    for index, account in enumerate(accounts):
        if not _is_collector(counts, account):
            totals[_MATCHED] += weights[index]
            totals[_LEADING] += weights[index] * is_leading[index]
        if counts[account, _MATCHED] == _MAX_COUNT:
            counts[account, _MATCHED] //= 2
            counts[account, _LEADING] //= 2
        counts[account, _MATCHED] += 1
        counts[account, _LEADING] += is_leading[index]


@compile_kernel
def _retract_credits(
    counts: NDArray[np.uint16], totals: NDArray[np.float64], accounts: Accounts
) -> None:
    for account in accounts:
        if counts[account, _LEADING]:
            counts[account, _MATCHED] -= 1
            counts[account, _LEADING] -= 1
            totals[_LEADING] -= not _is_collector(counts, account)
