"""Conversion of integer and text ids to 64-bit codes and node keys.

An id in the signed 64-bit range is its own code, whether it is stored as an integer or as
canonical decimal text, so 7 joins "7" but not "007". Any other id's code is a 64-bit hash.
"""

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel, mix_bits, run_in_parallel

_MINUS = ord("-")
_ZERO = ord("0")
_MAX_DIGIT_COUNT = 19


def encode_ids(ids: pl.Series) -> NDArray[np.uint64]:
    """Return the code of each id, and 0 for a null."""
    if ids.dtype.is_integer():
        integers = (ids.fill_null(0) if ids.has_nulls() else ids).cast(pl.Int64, strict=False)
        if not integers.has_nulls():
            return integers.to_numpy(writable=True).view(np.uint64)
    text = ids.cast(pl.String)
    offsets, characters = export_text(text.fill_null("0") if text.has_nulls() else text)
    codes = np.empty(len(ids), np.uint64)
    run_in_parallel(_encode_text, len(ids), offsets, characters, codes, chunk_size=1 << 18)
    return codes


def export_text(text: pl.Series) -> tuple[NDArray[np.int64], NDArray[np.uint8]]:
    """Return `offsets` and the UTF-8 `characters[offsets[i]:offsets[i + 1]]` of each value."""
    array = text.to_arrow(compat_level=pl.CompatLevel.oldest())
    _, offsets, characters = array.buffers()
    return np.frombuffer(offsets, np.int64)[array.offset :], np.frombuffer(characters, np.uint8)


def compute_node_keys(ids: pl.Series) -> NDArray[np.uint64]:
    """Return each id's node key: well mixed, and the same in every snapshot and at every bank."""
    keys = encode_ids(ids)
    run_in_parallel(_mix_codes, len(keys), keys, chunk_size=1 << 18)
    return keys


@compile_kernel
def _mix_codes(start: int, stop: int, codes: NDArray[np.uint64]) -> None:
    for index in range(start, stop):
        codes[index] = mix_bits(codes[index])


@compile_kernel
def _read_word(characters: NDArray[np.uint8], start: int, size: int) -> np.uint64:
    """Return `size` bytes as a big-endian integer. With a constant 8, this is one load."""
    word = np.uint64(0)
    for offset in range(size):
        word = word << np.uint64(8) | np.uint64(characters[np.uint64(start) + np.uint64(offset)])
    return word


@compile_kernel
def _encode_text(
    start: int,
    stop: int,
    offsets: NDArray[np.int64],
    characters: NDArray[np.uint8],
    codes: NDArray[np.uint64],
) -> None:
    for index in range(start, stop):
        first, end = offsets[index], offsets[index + 1]
        is_negative = end > first and characters[first] == _MINUS
        position = first + is_negative
        is_integer = 0 < end - position <= _MAX_DIGIT_COUNT and (
            characters[position] != _ZERO or end - first == 1
        )
        code = np.uint64(0)
        while is_integer and position < end:
            digit = np.uint64(characters[position]) - np.uint64(_ZERO)
            is_integer = digit < np.uint64(10)
            code = code * np.uint64(10) + digit
            position += 1
        if is_integer and code < np.uint64(1 << 63) + np.uint64(is_negative):
            codes[index] = np.uint64(0) - code if is_negative else code
            continue
        code = mix_bits(np.uint64(end - first))
        for word_start in range(first, end - 7, 8):
            code = mix_bits(code ^ _read_word(characters, word_start, 8))
        tail_size = (end - first) & 7
        if tail_size:
            code = mix_bits(code ^ _read_word(characters, end - tail_size, tail_size))
        codes[index] = code


def recover_codes(keys: NDArray[np.uint64]) -> NDArray[np.int64]:
    """Return the code of each node key, by reversing the steps of `mix_bits`."""
    for shift, multiplier in ((31, 0x94D049BB133111EB), (27, 0xBF58476D1CE4E5B9), (30, 1)):
        keys = (keys ^ keys >> shift ^ keys >> 2 * shift) * np.uint64(pow(multiplier, -1, 2**64))
    return (keys - np.uint64(0x9E3779B97F4A7C15)).view(np.int64)
