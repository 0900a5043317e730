"""A bound on the timestamps of earlier rows, at which a backward scan for the newest ones ends."""

import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.kernels.threads import run_in_parallel

TIME_BLOCK_BITS = 8


def compute_max_times(times: Float64Array) -> Float64Array:
    """Return the running maximum of `times` at the end of each block. NaN counts as -inf."""

    def reduce_blocks(start: int, stop: int) -> Float64Array:
        starts = np.arange(0, stop - start, 1 << TIME_BLOCK_BITS)
        return np.fmax.reduceat(times[start:stop], starts)

    maxima = run_in_parallel(reduce_blocks, len(times), chunk_size=1 << 22)
    return np.asarray(np.fmax.accumulate(np.concatenate([[-np.inf], *maxima]))[1:])
