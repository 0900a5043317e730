"""The slices of a bank's traffic that have rows regularly: busy accounts, counterparties, rails."""

from functools import lru_cache
from typing import Self

import msgspec
import numpy as np
import polars as pl
from msgspec.structs import replace
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.signature.stream.rows import Rows
from fedspectra.tables.keys import compute_node_keys, mix_codes, recover_codes

OWN_ACCOUNTS, EXTERNAL_ACCOUNTS, SHARDS, CHANNELS, BANKS = (0, 1), (2, 3), (4, 5), (6, 7), (8, 9)
"""The groups of slices: accounts as senders and as receivers, and then the outbound and the inbound
rows of own account ids modulo `_SHARD_MODULUS`, of channels and of counterparty banks."""
GROUP_COUNT = 10
_SHARD_MODULUS = 80
"""A multiple of the usual numbers of shards: 2, 4, 5, 8, 10 and 16."""
_MAX_SLICE_COUNT = 4096
_MIN_ROW_COUNT = 30
_MIN_ROWS_PER_SLOT = 0.02
_MAX_REVERSE_SHARE = 0.15
_MIN_CHANCE_SHARE = 0.2
_MAX_RATE_RATIO = 1.5
"""The largest ratio of the rows per slot of the `RowIndex` to those of the panel."""
_TABLE_SIZE = 4 * _MAX_SLICE_COUNT


class Panel(msgspec.Struct, frozen=True):
    """The slices with the most rows in the history."""

    table_keys: NDArray[np.uint64]
    table_slices: NDArray[np.int16]
    """With `table_keys`, a hash table from key to slice index; -1 is an empty entry."""
    groups: NDArray[np.uint8]
    """Per slice: its group."""
    shares: Float64Array
    """Per slice: its share of the routine rows. A last element, 0, serves the index -1."""
    is_one_way: BoolArray
    """Likewise: whether it is an account that rarely has the opposite role."""
    rows_per_slot: float

    @classmethod
    def fit(
        cls, history: Rows, is_healthy: BoolArray, index_rows_per_slot: float
    ) -> tuple[Self, Float64Array]:
        """Select the slices from the rows of `history` that `is_healthy` selects.

        Return the panel, and each slice's `_estimate_rate_factors`. `index_rows_per_slot` sets the
        rows among which partners are counted. It omits closed hours at either end of `history`.
        """
        used_rows = np.flatnonzero(is_healthy & history.is_routine)
        min_count = max(_MIN_ROW_COUNT, _MIN_ROWS_PER_SLOT * history.slots.count)
        all_keys, candidates = list_slice_keys(history), []
        for column in range(all_keys.shape[1]):
            if column < len(OWN_ACCOUNTS):
                is_first = history.is_own[used_rows, column]
                column_groups = OWN_ACCOUNTS[column], EXTERNAL_ACCOUNTS[column]
            else:
                is_first = history.is_own[used_rows, 0]
                column_groups = (SHARDS, CHANNELS, BANKS)[column - len(OWN_ACCOUNTS)]
            for group, mask in zip(column_groups, (is_first, ~is_first), strict=True):
                keys, counts = np.unique_counts(all_keys[used_rows[mask], column])
                factors = _estimate_rate_factors(counts) ** (group < SHARDS[0])
                candidates.append((keys, counts, np.full(len(keys), group, np.uint8), factors))
        keys, counts, groups, factors = (
            np.concatenate(each) for each in zip(*candidates, strict=True)
        )
        selected = np.flatnonzero(counts >= min_count)
        selected = selected[np.argsort(-counts[selected], kind="stable")[:_MAX_SLICE_COUNT]]
        table = _build_table(keys[selected])
        opposites = _find_slices(*table, ~keys)
        reverse_counts = np.bincount(opposites + 1, counts, len(selected) + 1)[1:]
        is_one_way = reverse_counts < _MAX_REVERSE_SHARE * counts[selected]
        # A block of test accounts that appeared in the history has no share of its older rows.
        older_rows = used_rows[: len(used_rows) // 3 + 1]
        older_slices = _find_slices(*table, all_keys[older_rows].ravel())
        older_counts = np.bincount(older_slices + 1, minlength=len(selected) + 1)[1:]
        shares = np.append(np.minimum(counts[selected], 6 * older_counts) / (len(used_rows) + 1), 0)
        rows_per_slot = max(
            len(history.times) / history.slots.count, index_rows_per_slot / _MAX_RATE_RATIO
        )
        panel = cls(*table, groups[selected], shares, np.append(is_one_way, False), rows_per_slot)
        return panel, factors[selected]

    def remove_absent_accounts(self, graph: Graph) -> Self:
        """Return the panel without the keys of the accounts that are not in `graph`."""
        is_used = self.table_slices >= 0
        keys, slices = self.table_keys[is_used], self.table_slices[is_used]
        groups = self.groups[slices]
        is_kept = groups >= SHARDS[0]
        is_kept |= graph.find_nodes(np.where(groups % 2, ~keys, keys)) >= 0
        if is_kept.all():
            return self
        table_keys, indices = _build_table(keys[is_kept])
        table_slices = np.append(slices[is_kept], np.int16(-1))[indices]
        return replace(self, table_keys=table_keys, table_slices=table_slices)

    def find_slices(self, keys: NDArray[np.uint64]) -> NDArray[np.int16]:
        """Return the slice index of each of `keys`, or -1, in the shape of `keys`."""
        return _find_slices(self.table_keys, self.table_slices, keys.ravel()).reshape(keys.shape)


def _estimate_rate_factors(counts: NDArray[np.intp]) -> Float64Array:
    """Return, for each of a group's row `counts`, its expected future rate over its past one.

    Where accounts are alike, the busiest ones of a history were so by chance, and would then seem
    to fall silent. The share of the variance that chance explains is shrunk to the mean.
    """
    chance_share = min(counts.mean() / (counts.var() + 1e-9), 1.0) if len(counts) else 0.0
    if chance_share < _MIN_CHANCE_SHARE:
        return np.ones(len(counts))
    return np.asarray(1 - chance_share * np.maximum(1 - counts.mean() / counts, 0))


def list_slice_keys(rows: Rows) -> NDArray[np.uint64]:
    """Return `[n, 4 or 5]`: the keys of each row's sender, receiver, shard, channel and bank.

    The key of an account in one role is the complement of its key in the other.
    """
    senders, receivers = rows.endpoint_keys.T
    transfers, channels = rows.transfers, rows.is_own[:, 0] + 2 * rows.is_own[:, 1]
    if transfers.channel is not None:
        channels = channels * 256 + transfers.channel
    own_ids = recover_codes(np.where(rows.is_own[:, 0], senders, receivers))
    shards = own_ids % _SHARD_MODULUS * 2 + rows.is_own[:, 0]
    # No account has an id this close to the smallest integer.
    codes = (shards + (-(1 << 63) + (1 << 20)), channels + -(1 << 63))
    columns = [senders, ~receivers, *(mix_codes(each.view(np.uint64)) for each in codes)]
    if transfers.src_bank is not None and transfers.dst_bank is not None:
        bank_keys = _hash_bank_codes(rows.bank_codes)
        columns.append(
            np.where(
                rows.is_own[:, 0], bank_keys[transfers.dst_bank], ~bank_keys[transfers.src_bank]
            )
        )
    return np.column_stack(columns)


@lru_cache(maxsize=1024)
def _hash_bank_codes(codes: tuple[str, ...]) -> NDArray[np.uint64]:
    return mix_codes(compute_node_keys(pl.Series(codes)))


@compile_kernel
def _build_table(keys: NDArray[np.uint64]) -> tuple[NDArray[np.uint64], NDArray[np.int16]]:
    table_keys, slices = np.zeros(_TABLE_SIZE, np.uint64), np.full(_TABLE_SIZE, -1, np.int16)
    for index, key in enumerate(keys):
        entry = _probe_table(table_keys, slices, key)
        table_keys[entry], slices[entry] = key, index
    return table_keys, slices


@compile_kernel
def _find_slices(
    table_keys: NDArray[np.uint64], table_slices: NDArray[np.int16], keys: NDArray[np.uint64]
) -> NDArray[np.int16]:
    slices = np.empty(len(keys), np.int16)
    for index, key in enumerate(keys):
        slices[index] = table_slices[_probe_table(table_keys, table_slices, key)]
    return slices


@compile_inline_kernel
def _probe_table(
    table_keys: NDArray[np.uint64], table_slices: NDArray[np.int16], key: np.uint64
) -> int:
    """Return the entry that has `key`, or the empty one where it belongs."""
    entry = int(np.int64(key & np.uint64(_TABLE_SIZE - 1)))
    while table_slices[entry] >= 0 and table_keys[entry] != key:
        entry = (entry + 1) % _TABLE_SIZE
    return entry
