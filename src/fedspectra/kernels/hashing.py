"""The 64-bit mixing function of all hashes and samples."""

import numpy as np

from fedspectra.kernels.compilation import compile_kernel

MIX_INCREMENT = 0x9E3779B97F4A7C15
MIX_STEPS = tuple(
    (np.uint64(shift), np.uint64(multiplier))
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1))
)


@compile_kernel
def mix_bits(value: np.uint64) -> np.uint64:
    """Return the SplitMix64 output for state `value`: a bijection that mixes all 64 bits."""
    value += np.uint64(MIX_INCREMENT)
    for shift, multiplier in MIX_STEPS:
        value = (value ^ (value >> shift)) * multiplier
    return value
