"""Converts numeric times: Unix time in any unit, 20240131, serial dates, or step numbers."""

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.protocol.errors import InputError
from fedspectra.tables.columns import normalize_name
from fedspectra.tables.context import FileContext
from fedspectra.tables.numbers import convert_numbers
from fedspectra.tables.text import is_text
from fedspectra.tables.text_times import parse_text_times

MIN_CALENDAR_SECONDS, MAX_CALENDAR_SECONDS = 315_532_800, 4_102_444_800
"""The years 1980 to 2099 in Unix seconds."""

_TICKS_PER_SECOND = {"s": 1.0, "ms": 1e3, "us": 1e6, "ns": 1e9}
_COMPACT_DIGIT_COUNTS = [8, 12, 14, 17]
"""20240131 to 20240131134500000. As Unix time, each is a date before 1980 or after 2099."""
_UNDELIMITED_DATE_WIDTHS = {"year-last": 8, "short-year": 6}
"""31012024 or 01312024, and 240131 as in SWIFT messages."""
_UNIX_EPOCH_SERIAL_DATE = 25_569
_MIN_SERIAL_DATE, _MAX_SERIAL_DATE = 32_874, 54_789
"""The years 1990 to 2049, in a spreadsheet's days."""
_SAMPLE_SIZE = 1000


def convert_numeric_times(values: pl.Series, context: FileContext) -> pl.Series:
    """Return Float64 Unix seconds for numbers that are calendar times, and others unchanged."""
    numbers = convert_numbers(values, context, pl.Float64()).to_numpy()
    if is_text(values) and not context.options.time_unit:
        _reject_rounded_times(values.head(_SAMPLE_SIZE).cast(pl.String), context)
    unit = context.options.time_unit or _infer_unit(numbers, get_scale_name(values), context)
    if unit == "serial-date":
        numbers = np.round((numbers - _UNIX_EPOCH_SERIAL_DATE) * 86_400, 3)
    elif unit == "compact":
        numbers = _parse_compact_dates(values, numbers, context)
    elif unit in _UNDELIMITED_DATE_WIDTHS:
        numbers = _parse_undelimited_dates(values, numbers, _UNDELIMITED_DATE_WIDTHS[unit], context)
    elif unit != "step":
        scales = _TICKS_PER_SECOND.get(unit) or _find_ticks_per_second(numbers)
        seconds = numbers / scales
        if np.any(scales == 1e9):  # Float64 does not hold nanoseconds exactly.
            microseconds = (_read_integers(values, numbers) // 1000).to_numpy()
            seconds = np.where(scales == 1e9, microseconds / 1e6, seconds)
        numbers = seconds
    return pl.Series(values.name, numbers)


def get_scale_name(values: pl.Series) -> str:
    """Return the name of the format that is "calendar times" or "step numbers" for a column."""
    return f"scale of {normalize_name(values.name)}"


def _infer_unit(numbers: NDArray[np.float64], name: str, context: FileContext) -> str:
    """Return "unix", "step" or the name of a date notation, and record the format `name`."""
    sample = numbers[numbers > 0]  # 0 and -1 are common placeholders.
    sample = sample[:: len(sample) // _SAMPLE_SIZE + 1]
    scale = context.get_format(name)
    if len(sample) == 0 or scale == "step numbers":
        return "step"
    seconds = sample / _find_ticks_per_second(sample)
    if np.mean((seconds >= MIN_CALENDAR_SECONDS) & (seconds < MAX_CALENDAR_SECONDS)) > 0.5:
        context.set_format(name, "calendar times")
        return "unix"
    is_serial = sample.min() >= _MIN_SERIAL_DATE and sample.max() < _MAX_SERIAL_DATE
    if notation := "serial-date" if is_serial else _find_date_notation(sample):
        # A step counter passes through these ranges too, which the other part files then show.
        if (scale or context.assume_format(name, "calendar times")) == "step numbers":
            return "step"
        return notation
    if scale and name not in context.formats:
        raise InputError(
            f"{context.origin}: the earlier times look like dates, but {sample[-1]:.15g} does "
            "not. Pass --time-unit step or --time-unit serial-date."
        )
    context.set_format(name, scale or "step numbers")
    return "unix" if scale else "step"


def _find_ticks_per_second(numbers: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the unit that puts each Unix time between the years 1973 and 5138."""
    scales = np.array(list(_TICKS_PER_SECOND.values()))
    return scales[np.searchsorted(scales[:-1] * 1e11, np.fmax(numbers, 0), side="right")]


def _find_date_notation(sample: NDArray[np.float64]) -> str | None:
    """Return "compact" or a key of `_UNDELIMITED_DATE_WIDTHS`, or None for other numbers."""

    def are_valid(month: NDArray[np.float64], day: NDArray[np.float64]) -> bool:
        return bool(np.all((month >= 1) & (month <= 12) & (day >= 1) & (day <= 31)))

    if _are_compact_dates(sample):
        return "compact"
    if np.any(sample % 1):
        return None
    high, low = np.divmod(sample, 10_000)
    first, second = np.divmod(high, 100)
    if np.all((low >= 1990) & (low < 2050)):
        return "year-last" if are_valid(first, second) or are_valid(second, first) else None
    is_short_year = np.all((high >= 15) & (high <= 31)) and are_valid(low // 100, low % 100)
    return "short-year" if is_short_year else None


def _parse_undelimited_dates(
    values: pl.Series, numbers: NDArray[np.float64], width: int, context: FileContext
) -> NDArray[np.float64]:
    """Return the Unix seconds of dates of `width` digits, under the rules for delimited dates."""
    digits = _read_integers(values, numbers).set(pl.Series(numbers <= 0), None).cast(pl.String)
    text = digits.str.zfill(width).str.replace(r"^(..)(..)", "${1}-${2}-")
    try:
        return parse_text_times(text, context).to_numpy()
    except InputError as error:
        raise InputError(f"{error} If the numbers are not dates, pass --time-unit step.") from None


def _reject_rounded_times(text: pl.Series, context: FileContext) -> None:
    """Refuse a column of values such as 1.70671E+12, which a spreadsheet cut to six digits."""
    if (is_rounded := text.str.contains(r"^\d([.,]\d{1,5})?E\+1\d$")).all():
        problem = "is a rounded time. Export all its digits, or pass --time-unit to accept it."
        context.reject_values(text, is_rounded, problem)


def _are_compact_dates(sample: NDArray[np.float64]) -> bool:
    digit_counts = np.floor(np.log10(sample)) + 1
    dates = sample // 10 ** np.maximum(digit_counts - 8, 0)
    year, month, day = dates // 10_000, dates // 100 % 100, dates % 100
    is_date = (year >= 1900) & ((year < 2100) | (year == 9999)) & (month >= 1) & (month <= 12)
    is_date &= (day >= 1) & (day <= 31) & np.isin(digit_counts, _COMPACT_DIGIT_COUNTS)
    return bool(is_date.mean() > 0.9)


def _parse_compact_dates(
    values: pl.Series, numbers: NDArray[np.float64], context: FileContext
) -> NDArray[np.float64]:
    text = _read_integers(values, numbers).cast(pl.String)
    has_format = text.str.len_bytes().is_in(_COMPACT_DIGIT_COUNTS)
    times = text.str.pad_end(17, "0").str.to_datetime(
        "%Y%m%d%H%M%S%3f", time_unit="us", strict=False
    )
    context.reject_values(
        values,
        (times.is_null() | ~has_format) & pl.Series(numbers > 0),
        "is not a date such as 20240131, unlike the other values. Correct it, or pass "
        "--time-unit step.",
    )
    return np.asarray(times.to_physical().to_numpy() / 1e6)


def _read_integers(values: pl.Series, numbers: NDArray[np.float64]) -> pl.Series:
    """Return `values` as Int64: exactly if they are integers, and otherwise from `numbers`."""
    exact = (values.cast(pl.String) if is_text(values) else values).cast(pl.Int64, strict=False)
    return exact.fill_null(pl.Series(numbers).cast(pl.Int64, strict=False))
