"""Checksums of append-only arrays.

A checksum is the sum of each word times an odd function of its position, modulo 2**64. It detects
every change of one word. Being a sum, it is computed in parallel and extended by an append
without reading the earlier values. It guards against a failing disk, not against an attacker.
"""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_kernel, view_read_only

CHECKSUM_MODULUS = 2**64
_CHUNK_BYTES = 1 << 24
_READER_COUNT = 32
"""Each thread has one page fault in flight, and a disk needs more of them than there are cores."""


def compute_checksum(values: NDArray[Any], first_index: int = 0) -> int:
    """Return what `values` add to the checksum of an array that holds them from `first_index`."""
    words = values.view(np.uint32) if values.itemsize >= 4 else values.astype(np.uint32)
    return int(_sum_words(view_read_only(words), first_index * max(values.itemsize // 4, 1)))


def read_checksum(values: NDArray[Any], start: int) -> int:
    """Return what `values[start:]` add to the checksum, at the speed of the disk that has them."""
    chunk_size = _CHUNK_BYTES // max(values.itemsize, 4)
    if len(values) - start <= chunk_size:
        return compute_checksum(values[start:], start)
    with ThreadPoolExecutor(_READER_COUNT, "checksum") as pool:
        sums = pool.map(
            lambda first: compute_checksum(values[first : first + chunk_size], first),
            range(start, len(values), chunk_size),
        )
        return sum(sums) % CHECKSUM_MODULUS


@compile_kernel
def _sum_words(words: NDArray[np.uint32], first_word: int) -> np.uint64:
    total = np.uint64(0)
    for index in range(len(words)):
        factor = np.uint64(first_word + index + 1) * np.uint64(0x9E3779B97F4A7C15)
        total += np.uint64(words[index]) * (factor ^ (factor >> np.uint64(32)) | np.uint64(1))
    return total
