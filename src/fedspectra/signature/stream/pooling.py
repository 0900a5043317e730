"""Pools consecutive slots with few rows, so that a score spans 5 minutes to several hours.

An accumulator subtracts its drift once per score. With a row per slot, that would exceed the
evidence of any fault.
"""

from collections.abc import Mapping
from typing import Self

import msgspec
import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.detection.stream_parameters import STREAM_PARAMETERS as PARAMETERS
from fedspectra.signature.stream.measures import MEASURE_TYPES
from fedspectra.signature.stream.measures.base import Moments
from fedspectra.signature.stream.rows import Rows

_MIN_COUNTS = {
    each.statistic.name: np.array([[each.min_row_count], [each.min_routine_row_count]])
    for each in MEASURE_TYPES
    if each.min_row_count or each.min_routine_row_count
}
"""By pooled statistic: the rows, and the routine rows, that a score needs."""


class Pool(msgspec.Struct, frozen=True):
    """The sums of the slots since the last score."""

    counts: Float64Array = msgspec.field(default_factory=lambda: np.zeros(2))
    """The rows and the routine rows."""
    sums: dict[str, Float64Array] = {}
    """By statistic: its `total`, `exposure` and `variance`."""

    def add_slots(
        self, rows: Rows, moments: Mapping[str, Moments], is_final: bool = False
    ) -> tuple[Self, dict[str, Moments]]:
        """Return the pool after the slots of `rows`, and their `moments` with the sums of each
        complete pool in its last slot. With `is_final`, every slot completes a pool."""
        min_row_count = 0 if is_final else PARAMETERS.min_pooled_row_count
        counts = np.array([rows.row_counts, rows.routine_counts])
        pool, pooled = self, dict(moments)
        if self.counts[0] or counts[0].min() < min_row_count:
            is_last, row_count = np.zeros(rows.slots.count, np.bool_), self.counts[0]
            for slot, count in enumerate(rows.row_counts.tolist()):
                if (row_count := row_count + count) >= min_row_count:
                    is_last[slot], row_count = True, 0.0
            starts, sums = np.append(0, np.flatnonzero(is_last) + 1), {}

            def sum_pools(
                values: Float64Array, carried: Float64Array | float
            ) -> tuple[Float64Array, Float64Array]:
                """Return the `[..., slot]` sums of the complete pools, and the remainder."""
                padded = np.concatenate([values, np.zeros_like(values[..., :1])], axis=-1)
                totals, result = np.add.reduceat(padded, starts, axis=-1), np.zeros_like(values)
                totals[..., 0] += carried
                result[..., is_last] = totals[..., :-1]
                return result, totals[..., -1].copy()

            counts, remaining_counts = sum_pools(counts, self.counts)
            for name in filter(_MIN_COUNTS.__contains__, moments):
                values = np.array(np.broadcast_arrays(*moments[name][:3]), np.float64)
                (total, exposure, variance), sums[name] = sum_pools(values, self.sums.get(name, 0))
                pooled[name] = Moments(total, exposure, variance, *moments[name][3:])
            pool = type(self)(remaining_counts, sums if remaining_counts[0] else {})
        for name in filter(_MIN_COUNTS.__contains__, moments):
            if not (has_score := (counts >= _MIN_COUNTS[name]).all(axis=0)).all():
                total, exposure, variance = has_score * np.array(
                    np.broadcast_arrays(*pooled[name][:3])
                )
                pooled[name] = Moments(total, exposure, variance, *moments[name][3:])
        return pool, pooled
