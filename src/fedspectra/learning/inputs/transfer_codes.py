"""A transfer's time and amount in one 32-bit code, relative to the bank's window and median."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import UInt32Array
from fedspectra.graph.transfers import Column, Transfers
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.kernels.simd import Vector, to_float
from fedspectra.learning.inputs.approximations import approximate_log2

COLUMNS: tuple[Column, ...] = ("amount", "timestamp")
AMOUNT_BIT_COUNT = 15
"""The low bits of a code. A step is at most 0.1% of the amount."""
_MAX_AMOUNT_CODE = (1 << AMOUNT_BIT_COUNT) - 1
_MAX_TIME_CODE = (1 << 32 - AMOUNT_BIT_COUNT) - 1
_MIN_AMOUNT, _AMOUNT_STEP = -12.0, 32 / (_MAX_AMOUNT_CODE + 1)
_MIN_TIME, _TIME_STEP = -0.25, 1.5 / (_MAX_TIME_CODE + 1)


class TransferScale(NamedTuple):
    """The bank's units."""

    median_amount: float
    window_start: float
    window_length: float


def estimate_scale(samples: list[Transfers]) -> TransferScale:
    """Return the scale of a bank, from `samples` of its transfers."""
    amounts, timestamps = map(np.concatenate, zip(*map(_get_columns, samples), strict=True))
    amounts = np.sort(np.abs(amounts[np.isfinite(amounts) & (amounts != 0)]))
    timestamps = np.sort(timestamps[np.isfinite(timestamps)])
    median_amount = float(amounts[len(amounts) // 2]) if len(amounts) else 1.0
    # Quantiles, because one placeholder date such as 1970 would stretch the window.
    tail = len(timestamps) // 100
    start, end = timestamps[[tail, -1 - tail]] if len(timestamps) else (0.0, 0.0)
    return TransferScale(median_amount, float(start), float(end - start) or 1.0)


def encode_transfers(chunks: list[Transfers], scale: TransferScale) -> UInt32Array:
    """Return the code of each transfer of `chunks`, in one array."""
    codes, start = np.empty(sum(map(len, chunks)), np.uint32), 0
    for transfers in chunks:
        encode_columns(*_get_columns(transfers), scale, codes[start:])
        start += len(transfers)
    return codes


def get_first_code(position: float) -> int:
    """Return the lowest code of a transfer at `position` in the window, which is from 0 to 1."""
    time_code = np.clip((position - _MIN_TIME) / _TIME_STEP, 0, _MAX_TIME_CODE + 1)
    return int(time_code) << AMOUNT_BIT_COUNT


def _get_columns(transfers: Transfers) -> tuple[NDArray[np.float32], NDArray[np.float64]]:
    count, amounts, timestamps = len(transfers), transfers.amount, transfers.timestamp
    return (
        np.full(count, np.nan, np.float32) if amounts is None else amounts,
        np.full(count, np.nan) if timestamps is None else timestamps,
    )


@compile_kernel
def encode_columns(
    amounts: NDArray[np.float32],
    timestamps: NDArray[np.float64],
    scale: TransferScale,
    codes: UInt32Array,
) -> None:
    per_window, per_median = 1 / scale.window_length, 1 / scale.median_amount
    for index in range(len(amounts)):
        time = (timestamps[index] - scale.window_start) * per_window
        time = ((time if np.isfinite(time) else 0.5) - _MIN_TIME) * (1 / _TIME_STEP)
        ratio = abs(amounts[index]) * per_median
        amount = (approximate_log2(ratio if np.isfinite(ratio) else 1.0) - _MIN_AMOUNT) * (
            1 / _AMOUNT_STEP
        )
        time_code = np.int32(min(max(time + 0.5, 0.0), _MAX_TIME_CODE))
        amount_code = np.int32(min(max(amount + 0.5, 0.0), _MAX_AMOUNT_CODE))
        codes[index] = time_code << AMOUNT_BIT_COUNT | amount_code


@compile_inline_kernel
def decode_times(codes: Vector) -> Vector:
    """Return the positions in the bank's time window, from 0 to 1; 0.5 if missing."""
    return to_float(codes >> AMOUNT_BIT_COUNT) * np.float32(_TIME_STEP) + np.float32(_MIN_TIME)


@compile_inline_kernel
def decode_amounts(codes: Vector) -> Vector:
    """Return log2 of the amounts over the bank's median amount; 0 if missing."""
    return to_float(codes & _MAX_AMOUNT_CODE) * np.float32(_AMOUNT_STEP) + np.float32(_MIN_AMOUNT)
