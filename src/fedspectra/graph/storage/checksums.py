"""Checksums of append-only arrays.

A checksum is the sum of each word times an odd function of its position, modulo 2**64. It detects
every change of one word. Being a sum, it is computed in parallel and extended by an append
without reading the earlier values. It guards against a failing disk, not against an attacker.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel, run_in_parallel

CHECKSUM_MODULUS = 2**64
_CHUNK_BYTES = 1 << 24


def compute_checksum(values: NDArray[Any], first_index: int = 0) -> int:
    """Return what `values` add to the checksum of an array that holds them from `first_index`."""

    def sum_chunk(start: int, stop: int) -> int:
        chunk = values[start:stop]
        words = chunk.view(np.uint32) if values.itemsize >= 4 else chunk.astype(np.uint32)
        first_word = (first_index + start) * max(values.itemsize // 4, 1)
        words.flags.writeable = False  # One kernel then serves read-only values too.
        return int(_sum_words(words, first_word))

    sums = run_in_parallel(
        sum_chunk, len(values), chunk_size=_CHUNK_BYTES // max(values.itemsize, 4)
    )
    return sum(sums) % CHECKSUM_MODULUS


@compile_kernel
def _sum_words(words: NDArray[np.uint32], first_word: int) -> np.uint64:
    total = np.uint64(0)
    for index in range(len(words)):
        factor = np.uint64(first_word + index + 1) * np.uint64(0x9E3779B97F4A7C15)
        total += np.uint64(words[index]) * (factor ^ (factor >> np.uint64(32)) | np.uint64(1))
    return total
