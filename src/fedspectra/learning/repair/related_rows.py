"""Narrows a comparison to the rows that can affect its result for a few rows of interest.

Rows are compared only with rows between the same two nodes. After an append, few rows have the
endpoints of an appended one, and a Bloom filter finds them in one read of the endpoints.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel, prefetch
from fedspectra.graph.row_keys import hash_undirected_pairs
from fedspectra.graph.version import Graph
from fedspectra.learning.repair.rows import Rows, count_rows, select_rows
from fedspectra.signature.grouping import Keys, Mask

MAX_ROW_SHARE = 0.03
"""With more rows of interest, the filter costs about as much as it saves."""
_KEYS_PER_WORD = 6
_PREFETCH_DISTANCE = 64


def find_related_rows(graph: Graph, create_mask: Callable[[slice], Mask]) -> Rows | range:
    """Return at least the rows between the endpoints of the rows that `create_mask` selects."""
    row_count = graph.transfer_count
    selected_count = count_rows(row_count, create_mask)
    if selected_count == 0:
        return np.empty(0, np.uint32)
    if selected_count > MAX_ROW_SHARE * row_count:
        return range(row_count)
    selected = graph.read_transfers(select_rows(row_count, create_mask), ())
    words = _create_filter(hash_undirected_pairs(selected.src, selected.dst))

    def test_rows(rows: slice) -> Mask:
        transfers = graph.slice_transfers(rows.start, rows.stop, ())
        return _test_keys(words, hash_undirected_pairs(transfers.src, transfers.dst))

    return select_rows(row_count, test_rows)


@compile_kernel
def _locate_key(key: np.uint64, word_count: int) -> tuple[np.uint64, np.uint64]:
    """Return the index of the word of `key`, and its three bits in that word."""
    one, mask, shift = np.uint64(1), np.uint64(63), np.uint64(32)
    bits = one << (key & mask) | one << (key >> np.uint64(6) & mask)
    bits |= one << (key >> np.uint64(12) & mask)
    return (key >> shift) * np.uint64(word_count) >> shift, bits


@compile_kernel
def _create_filter(keys: Keys) -> NDArray[np.uint64]:
    words = np.zeros(len(keys) // _KEYS_PER_WORD + 1, np.uint64)
    for key in keys:
        word, bits = _locate_key(key, len(words))
        words[word] |= bits
    return words


@compile_kernel
def _test_keys(words: NDArray[np.uint64], keys: Keys) -> Mask:
    is_member = np.empty(len(keys), np.bool_)
    for index in range(len(keys)):
        upcoming_key = keys[np.uint64(min(index + _PREFETCH_DISTANCE, len(keys) - 1))]
        prefetch(words, _locate_key(upcoming_key, len(words))[0])
        word, bits = _locate_key(keys[index], len(words))
        is_member[index] = words[word] & bits == bits
    return is_member
