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


def find_latest_time(times: Float64Array, max_times: Float64Array, limit: float) -> float:
    """Return the latest of `times` up to `limit`, or -inf.

    It reads `times` only from the first block that has a later one.
    """
    block_count = int(max_times.searchsorted(limit, "right"))
    rest = times[block_count << TIME_BLOCK_BITS :]

    def reduce_chunk(start: int, stop: int) -> float:
        return float(rest[start:stop].max(initial=-np.inf, where=rest[start:stop] <= limit))

    maxima = run_in_parallel(reduce_chunk, len(rest), chunk_size=1 << 20)
    return float(max([*maxima, max_times[block_count - 1] if block_count else -np.inf]))
