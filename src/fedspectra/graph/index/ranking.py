"""The rule that chooses a node's sample from its transfers' content (journal/transfer-sample.md).

The sample is the `NEWEST_COUNT` latest transfers, and the lowest hashes of the others. Of equal
times, the larger amount counts as later. If none has a time, the largest is the only newest one.
The n-th copy of a transfer ranks after all earlier copies of any, so that one repeated transfer
cannot fill a sample. The order of the offers does not matter, and sampling a sample with one more
transfer equals sampling all transfers with that one.
"""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import Float32Array, Float64Array, UInt32Array, UInt64Array
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.kernels.hashing import mix_bits

SAMPLE_SIZE = 32
NEWEST_COUNT = 8
NO_ROW = 0xFFFFFFFF
NO_RANK = np.uint64(2**64 - 1)
_COPY_BIT_COUNT = np.uint64(6)
COPY_INCREMENT = np.uint64(1) << np.uint64(64) - _COPY_BIT_COUNT
"""Every hash is below this."""


class Ranking(NamedTuple):
    """The best transfers so far: the newest ones, and then the others by ascending rank."""

    times: Float64Array
    """Of the newest ones, descending, and -inf where there is none."""
    ranks: UInt64Array
    """`compute_tie_rank`, and then a hash plus `COPY_INCREMENT` per earlier copy; or `NO_RANK`."""
    rows: UInt32Array


@compile_kernel
def create_ranking(size: int) -> Ranking:
    """Return an empty ranking of `size` transfers."""
    rows = np.full(size, NO_ROW, np.uint32)
    return Ranking(np.full(NEWEST_COUNT, -np.inf), np.full(size, NO_RANK), rows)


@compile_inline_kernel
def clear_ranking(ranking: Ranking, start: int) -> None:
    """Remove the transfers from the index `start`."""
    for index in range(start, NEWEST_COUNT):
        ranking.times[index] = -np.inf
    for index in range(start, len(ranking.rows)):
        ranking.ranks[index], ranking.rows[index] = NO_RANK, NO_ROW


@compile_inline_kernel
def hash_transfer(
    own_key: np.uint64, partner_key: np.uint64, amount: np.float32, time: float
) -> np.uint64:
    """Return the hash of a transfer. Parsers round differently, so `time` counts to 0.001."""
    # Adding 0 turns -0.0 into 0.0.
    time_bits = np.float64(0.5 if np.isnan(time) else np.rint(time * 1000) + 0.0).view(np.uint64)
    amount_bits = np.float64(np.inf if np.isnan(amount) else amount + 0.0).view(np.uint64)
    bits = mix_bits(mix_bits(own_key ^ time_bits) + amount_bits)
    return mix_bits(bits ^ partner_key) >> _COPY_BIT_COUNT


@compile_inline_kernel
def compute_tie_rank(amount: np.float32, transfer_hash: np.uint64) -> np.uint64:
    """Return the rank among transfers of one time: by descending size, and then by hash."""
    size_bits = np.float32(0 if np.isnan(amount) else abs(amount)).view(np.uint32)
    return np.uint64(0x7FFFFFFF - size_bits) << np.uint64(33) | transfer_hash & np.uint64(2**33 - 1)


@compile_inline_kernel
def is_newer(ranking: Ranking, index: int, time: float, rank: np.uint64) -> bool:
    """Return whether a transfer precedes the newest one at `index`. An undated one never does."""
    other = ranking.times[index]
    return bool(time > other or (time == other and time > -np.inf and rank < ranking.ranks[index]))


@compile_inline_kernel
def offer_newest(ranking: Ranking, time: float, rank: np.uint64, row: int) -> None:
    """Insert a transfer among the newest ones, if it is one. Call it before any `offer_other`."""
    times, ranks, rows = ranking
    index = NEWEST_COUNT
    while index and is_newer(ranking, index - 1, time, rank):
        if index < NEWEST_COUNT:
            times[index], ranks[index] = times[index - 1], ranks[index - 1]
            rows[index] = rows[index - 1]
        index -= 1
    if index < NEWEST_COUNT:
        times[index], ranks[index], rows[index] = time, rank, row


@compile_inline_kernel
def offer_largest(ranking: Ranking, amount: np.float32, transfer_hash: np.uint64, row: int) -> None:
    """Keep the largest `amount` as the only newest transfer. Call it only if none is dated.

    With `NEWEST_COUNT` largest ones, legitimate hubs score as accounts that pay large amounts.
    """
    rank = compute_tie_rank(amount, transfer_hash)
    if rank < ranking.ranks[0] and not np.isnan(amount):
        ranking.times[0], ranking.ranks[0], ranking.rows[0] = 0.0, rank, row


@compile_inline_kernel
def count_newest(ranking: Ranking) -> int:
    count = 0
    for index in range(NEWEST_COUNT):
        count += ranking.times[index] > -np.inf
    return count


@compile_inline_kernel
def offer_other(
    ranking: Ranking, newest_count: int, rank: np.uint64, row: int, copy_increment: np.uint64
) -> None:
    """Insert a transfer after the first `newest_count`, unless it is among them or ranks last."""
    ranks, rows, last = ranking.ranks, ranking.rows, len(ranking.rows) - 1
    is_newest = False
    for index in range(newest_count):
        is_newest |= rows[index] == row
    while not is_newest and rank < ranks[last]:
        target = newest_count
        for index in range(np.uint64(newest_count), np.uint64(last)):
            target += ranks[index] < rank
        if copy_increment and ranks[target] == rank:
            rank += copy_increment
            continue
        for index in range(last, target, -1):
            ranks[np.uint64(index)] = ranks[np.uint64(index - 1)]
            rows[np.uint64(index)] = rows[np.uint64(index - 1)]
        ranks[target], rows[target] = rank, row
        return


@compile_kernel
def find_displaced(
    own_key: np.uint64, partner_keys: UInt64Array, amounts: Float32Array, times: Float64Array
) -> int:
    """Return the index of the one among `SAMPLE_SIZE + 1` transfers that their sample omits."""
    ranking, ranks = create_ranking(SAMPLE_SIZE), np.empty(len(times), np.uint64)
    for index in range(len(times)):
        ranks[index] = hash_transfer(own_key, partner_keys[index], amounts[index], times[index])
        offer_newest(ranking, times[index], compute_tie_rank(amounts[index], ranks[index]), index)
    if count_newest(ranking) == 0:
        for index in range(len(times)):
            offer_largest(ranking, amounts[index], ranks[index], index)
    newest_count = count_newest(ranking)
    for index in range(len(times)):
        offer_other(ranking, newest_count, ranks[index], index, COPY_INCREMENT)
    return SAMPLE_SIZE * (SAMPLE_SIZE + 1) // 2 - int(np.int64(ranking.rows.sum()))
