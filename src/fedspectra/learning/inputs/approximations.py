"""Fast approximations for input encoding.

An input encoding only has to be monotonic and to compress the tails. Reading the logarithm from
the float32 bits does both in two instructions, and vectorizes.
"""

import numpy as np

from fedspectra.graph.compute import compile_kernel

_BITS_OF_ONE = np.int32(127 << 23)
_MANTISSA_UNIT = np.float32(2.0**-23)


@compile_kernel
def approximate_log2(value: float | np.float32) -> np.float32:
    """Return log2 of a positive `value`: exact at powers of two, and linear between them."""
    bits = np.float32(value).view(np.int32)
    return np.float32(np.int32(bits - _BITS_OF_ONE)) * _MANTISSA_UNIT


@compile_kernel
def compress_tails(value: np.float32) -> np.float32:
    """Return `value` on [-1, 1], and a logarithm with its sign outside."""
    magnitude = approximate_log2(np.float32(1) + abs(value))
    return magnitude if value >= 0 else -magnitude


@compile_kernel
def approximate_sine(phase: np.float32) -> np.float32:
    """Return sin(2 pi `phase`) as two parabolas, with an error below 0.06."""
    offset = phase - np.floor(phase + np.float32(0.5))
    sine: np.float32 = np.float32(16) * offset * (np.float32(0.5) - abs(offset))
    return sine
