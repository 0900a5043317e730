"""Fast approximations for input encoding, of scalars or vectors.

An input encoding only has to be monotonic and to compress the tails. Reading the logarithm from
the float32 bits does both in two instructions.
"""

import numpy as np

from fedspectra.kernels.compilation import compile_inline_kernel
from fedspectra.kernels.simd import (
    Vector,
    absolute,
    floor,
    to_float,
    view_as_integer,
    where,
)

_BITS_OF_ONE = np.int32(127 << 23)
_MANTISSA_UNIT = np.float32(2.0**-23)
_COUNT_SCALE = np.float32(1 / 3)
_PACKED_BITS = np.int32(~0xFF)


@compile_inline_kernel
def approximate_log2(value: Vector) -> Vector:
    """Return log2 of a positive `value`: exact at powers of two, and linear between them."""
    return to_float(view_as_integer(to_float(value)) - _BITS_OF_ONE) * _MANTISSA_UNIT


@compile_inline_kernel
def encode_count(count: Vector) -> Vector:
    """Return a logarithm of `count` that is 0 at 0 and 1 at 7."""
    return approximate_log2(1 + count) * _COUNT_SCALE


@compile_inline_kernel
def pack_count(count: Vector) -> Vector:
    """Return `count` in the upper 24 bits of a word: exactly below 65,536, else within 0.004%."""
    return view_as_integer(to_float(1 + count)) & _PACKED_BITS


@compile_inline_kernel
def encode_packed_count(word: Vector) -> Vector:
    """Return the `encode_count` of a result of `pack_count`. It ignores the lowest byte."""
    return to_float((word & _PACKED_BITS) - _BITS_OF_ONE) * (_MANTISSA_UNIT * _COUNT_SCALE)


@compile_inline_kernel
def compress_tails(value: Vector) -> Vector:
    """Return `value` on [-1, 1], and a logarithm with its sign outside."""
    magnitude = approximate_log2(1 + absolute(value))
    return where(value >= 0, magnitude, 0 - magnitude)


@compile_inline_kernel
def approximate_sine(phase: Vector) -> Vector:
    """Return sin(2 pi `phase`) as two parabolas, with an error below 0.06."""
    offset = phase - floor(phase + 0.5)
    return 16 * offset * (0.5 - absolute(offset))
