"""The kernel that converts text ids to 64-bit codes, by the rules in `ids`."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.kernels.hashing import mix_bits

_MINUS = ord("-")
_ZERO = ord("0")
_UPPER_Z = ord("Z")
_POINT = ord(".")
_MAX_DIGIT_COUNT = 19

_DIGIT, _UPPER, _LOWER, _NOT_HEX, _SPACE, _UUID_PUNCTUATION, _OTHER = (1 << bit for bit in range(7))
_CHARACTER_CLASSES = np.full(256, _OTHER, np.uint8)
_CHARACTER_CLASSES[list(b"0123456789")] = _DIGIT
_CHARACTER_CLASSES[list(b"ABCDEF")] = _UPPER
_CHARACTER_CLASSES[list(b"abcdef")] = _LOWER
_CHARACTER_CLASSES[ord("G") : ord("Z") + 1] = _UPPER | _NOT_HEX
_CHARACTER_CLASSES[ord("g") : ord("z") + 1] = _LOWER | _NOT_HEX
_CHARACTER_CLASSES[ord(" ")] = _SPACE
_CHARACTER_CLASSES[list(b"-{}")] = _UUID_PUNCTUATION
_MIN_IBAN_LENGTH, _MAX_PRINTED_IBAN_LENGTH = 15, 42


@compile_kernel
def _read_word(characters: NDArray[np.uint8], start: int, size: int) -> np.uint64:
    """Return `size` bytes as a big-endian integer. With a constant 8, this is one load."""
    word = np.uint64(0)
    for offset in range(size):
        word = word << np.uint64(8) | np.uint64(characters[np.uint64(start) + np.uint64(offset)])
    return word


@compile_kernel
def encode_text_range(
    start: int,
    stop: int,
    offsets: NDArray[np.int64],
    characters: NDArray[np.uint8],
    codes: NDArray[np.uint64],
) -> None:
    """Fill `codes[start:stop]`. Id i is the UTF-8 `characters[offsets[i]:offsets[i + 1]]`."""
    folded = np.empty(_MAX_PRINTED_IBAN_LENGTH, np.uint8)
    text, may_fold = characters[offsets[start] : offsets[stop]], False
    for index in range(len(text)):
        may_fold |= (text[index] < _ZERO) | (text[index] > _UPPER_Z)
    for index in range(start, stop):
        first, end = offsets[index], offsets[index + 1]
        is_integer, code = _parse_integer(characters, first, end)
        if is_integer:
            codes[index] = code
            continue
        length = _fold_iban_or_uuid(characters, first, end, folded) if may_fold else 0
        if length:
            codes[index] = _hash_text(folded, 0, length)
        else:
            codes[index] = _hash_text(characters, first, end)


@compile_inline_kernel
def _parse_integer(characters: NDArray[np.uint8], first: int, end: int) -> tuple[bool, np.uint64]:
    """Return whether `characters[first:end]` is a canonical 64-bit integer, and its bits.

    It may have a fraction of zeros, except of three, which can be a group of thousands.
    """
    point = end - 1
    while point > first and characters[point] == _ZERO:
        point -= 1
    if point > first and characters[point] == _POINT and end - point - 1 not in (0, 3):
        end = point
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
    is_integer = is_integer and code < np.uint64(1 << 63) + np.uint64(is_negative)
    return bool(is_integer), np.uint64(0) - code if is_negative else code


@compile_inline_kernel
def _fold_iban_or_uuid(
    characters: NDArray[np.uint8], first: int, end: int, folded: NDArray[np.uint8]
) -> int:
    """Write the id's digits and upper-cased letters to `folded`, and return their count.

    Return 0 if the id is neither an IBAN nor a UUID. An id in mixed case is neither.
    """
    if not _MIN_IBAN_LENGTH <= end - first <= _MAX_PRINTED_IBAN_LENGTH:
        return 0
    length, classes = 0, 0
    for position in range(first, end):
        character = characters[np.uint64(position)]
        character_class = _CHARACTER_CLASSES[character]
        folded[np.uint64(length)] = character - (32 if character_class & _LOWER else 0)
        length += 1 if character_class < _SPACE else 0
        classes |= character_class
    is_uuid = length == 32 and end - first in (32, 36, 38) and not classes & (_NOT_HEX | _SPACE)
    is_iban = length >= _MIN_IBAN_LENGTH and not classes & _UUID_PUNCTUATION
    is_iban = is_iban and max(folded[2], folded[3]) <= _ZERO + 9 < min(folded[0], folded[1])
    is_mixed_case = classes & (_UPPER | _LOWER) == _UPPER | _LOWER
    return length if (is_uuid or is_iban) and not is_mixed_case and not classes & _OTHER else 0


@compile_kernel
def _hash_text(characters: NDArray[np.uint8], first: int, end: int) -> np.uint64:
    code = mix_bits(np.uint64(end - first))
    for word_start in range(first, end - 7, 8):
        code = mix_bits(code ^ _read_word(characters, word_start, 8))
    tail_size = (end - first) & 7
    if tail_size:
        code = mix_bits(code ^ _read_word(characters, end - tail_size, tail_size))
    return code
