"""A cache of lists of words that kernels fill, and that threads may share.

It is one array: the number of used words, the offset of each slot's list or 0, and the lists in the
order of their arrival. So a slot without a list takes only one word of memory.
"""

import numpy as np

from fedspectra.arrays import UInt32Array
from fedspectra.kernels.atomics import fetch_and_add, load_acquire, store_release
from fedspectra.kernels.compilation import compile_inline_kernel


def create_list_cache(slot_count: int, list_length: int) -> UInt32Array:
    """Return an empty cache for `slot_count` lists of `list_length` words."""
    cache = np.zeros(1 + slot_count * (1 + list_length), np.uint32)
    cache[0] = 1 + slot_count
    return cache


@compile_inline_kernel
def find_list(cache: UInt32Array, slot: np.int64) -> int:
    """Return the offset in `cache` of the list of `slot`, or 0 if it has none."""
    return int(np.int64(load_acquire(cache, (1 + slot,))))


@compile_inline_kernel
def store_list(cache: UInt32Array, slot: np.int64, words: UInt32Array) -> None:
    """Make `words` the list of `slot`, unless repeated stores to a slot have filled `cache`."""
    if load_acquire(cache, (0,)) < len(cache):
        offset = np.int64(fetch_and_add(cache, (0,), np.uint32(len(words))))
        if offset + len(words) <= len(cache):
            for index in range(len(words)):
                cache[offset + index] = words[index]
            store_release(cache, (1 + slot,), np.uint32(offset))
