"""Tells a gap that a page limit has left between two deliveries from a pause of the bookings."""

import msgspec
import numpy as np

from fedspectra.arrays import Float64Array

_MIN_DEVIATION = 4.0
_MAX_DEVIATION = 6.0
"""Without the sign of a page limit, it takes two gaps to open an incident."""
_MIN_ROW_COUNT = 20


class PageLimit(msgspec.Struct):
    """The row counts of the last three deliveries, and of the last four that a gap followed."""

    row_counts: tuple[int, ...] = (0,)
    truncated_counts: tuple[int, ...] = ()

    def weigh_gaps(
        self, deviations: Float64Array, ratios: Float64Array, row_count: int | None
    ) -> None:
        """Adjust the `deviations` of the time gaps in the slots of a delivery of `row_count` rows.

        A gap is conclusive after a multiple of 100 rows, or of 10 that an earlier gap followed too.
        After three equal counts, the log likelihood `ratios` count even if the history has gaps.
        `row_count` is None if the delivery has later slots too.
        """
        count, slot = self.row_counts[-1], ratios.argmax()
        is_repeated = self.row_counts == (count,) * 3
        np.minimum(deviations, _MAX_DEVIATION, out=deviations)
        if count >= _MIN_ROW_COUNT and deviations[slot] >= _MIN_DEVIATION:
            if count % (10 if count in self.truncated_counts else 100) == 0:
                deviations[slot] = np.inf
            self.truncated_counts = (*self.truncated_counts[-3:], count)
        elif count % 10 == 0 and is_repeated and ratios[slot] >= _MAX_DEVIATION:
            deviations[slot] = _MAX_DEVIATION
        if row_count is not None:
            self.row_counts = (*self.row_counts[-2:], row_count)
