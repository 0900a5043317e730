"""A table of consecutive periods, and the changes that turn one such table into the next."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_kernel

SLOT_COUNT = 4 * 288
DAY_COUNT = 14
HOUR_SLOTS = 12
DEBIT, CREDIT = range(2)

MARKS = 0
"""The first column. Its bits are `UNKNOWN` and, by direction, `IRREGULAR` and `DEVIANT`."""
IRREGULAR, DEVIANT, UNKNOWN = np.array([1, 2], np.int32), np.array([4, 8], np.int32), 16
"""An irregular slot has a batch posting, and a deviant one differs from the sender's references
for another reason. An irregular day has not been compared."""
COUNTS, INSTANT_COUNTS = slice(1, 3), slice(3, 5)
"""The columns of a slot, by direction. The instant ones exist if the bank names that channel."""
EFFECTS, DISPERSION = slice(3, 5), 5
"""The columns of a day after `COUNTS`, in units of `EFFECT_UNIT`: those of all the sender's
references together."""
DAY_COLUMN_COUNT = 6
EFFECT_UNIT = 1 / 2000

Int32Array = NDArray[np.int32]


class Series(NamedTuple):
    """The periods before `end`, which is counted from 1970 on the clock of one bank."""

    end: int
    values: Int32Array
    """[column, period]"""

    def select_periods(self, start: int, stop: int, marks: int = UNKNOWN) -> Int32Array:
        """Return a copy of the periods `start:stop`. Those outside the series have only `marks`."""
        return _select_periods(
            self.values, start - self.end + self.values.shape[1], stop - start, marks
        )


def encode_changes(series: Series, previous: Series | None) -> list[int]:
    """Return each period in which `series` differs from `previous`, or from zeros without one.

    A period is its distance from the one before, or from the end, followed by its columns.
    """
    if previous is None or len(previous.values) != len(series.values):
        previous = Series(0, series.values[:, :0].copy())
    shift = series.end - previous.end - series.values.shape[1] + previous.values.shape[1]
    changes: list[int] = _encode_changes(series.values, previous.values, shift).tolist()
    return changes


def apply_changes(
    changes: list[int], previous: Series | None, end: int, shape: tuple[int, int]
) -> Series:
    """Return the series with `end` and `shape` that has `changes`, or raise ValueError."""
    if previous and len(previous.values) == shape[0]:
        values = previous.select_periods(end - shape[1], end, 0)
    else:
        values = np.zeros(shape, np.int32)
    if not _apply_changes(np.array(changes, np.int32), values):
        raise ValueError(
            f"changes has an incomplete period, a negative count, or a period outside the last "
            f"{shape[1]}"
        )
    return Series(end, values)


@compile_kernel
def _select_periods(values: Int32Array, first: int, length: int, marks: int) -> Int32Array:
    result = np.zeros((len(values), length), np.int32)
    result[MARKS] = marks
    low, high = max(first, 0), min(first + length, values.shape[1])
    for column in range(len(values) if low < high else 0):
        source, target = values[column, low:high], result[column, low - first : high - first]
        for index in range(len(source)):
            target[index] = source[index]
    return result


@compile_kernel
def _encode_changes(values: Int32Array, previous: Int32Array, shift: int) -> Int32Array:
    """Period `i` of `values` is period `i + shift` of `previous`."""
    column_count, length = values.shape
    base, differences = _select_periods(previous, shift, length, 0), np.zeros(length, np.int32)
    for column in range(column_count):
        for index in range(length):
            differences[index] |= values[column, index] ^ base[column, index]
    changes, count, last = np.empty((length, 1 + column_count), np.int32), 0, length
    for index in range(length - 1, -1, -1):
        if differences[index]:
            changes[count, 0], last = last - index, index
            for column in range(column_count):
                changes[count, 1 + column] = values[column, index]
            count += 1
    return changes[:count].ravel()


@compile_kernel
def _apply_changes(changes: Int32Array, values: Int32Array) -> bool:
    """Write `changes` into `values`, and return whether they are valid."""
    width, index = 1 + len(values), values.shape[1]
    for start in range(0, len(changes) - width + 1, width):
        index -= changes[start]
        if changes[start] < 1 or index < 0 or changes[start + 1 : start + 4].min() < 0:
            return False
        for column in range(len(values)):
            values[column, index] = changes[start + 1 + column]
    return len(changes) % width == 0
