"""Converts numeric times: Unix time in any unit, 20240131, serial dates, or step numbers."""

import time

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.protocol.errors import InputError
from fedspectra.tables.columns import normalize_name
from fedspectra.tables.context import ASSUMED_PREFIX, AmbiguityError, FileContext
from fedspectra.tables.numbers import convert_numbers
from fedspectra.tables.text import is_text
from fedspectra.tables.text_times import parse_text_times

MIN_CALENDAR_SECONDS, MAX_CALENDAR_SECONDS = 315_532_800, 4_102_444_800
"""The years 1980 to 2099 in Unix seconds."""

_TICKS_PER_SECOND = {"s": 1.0, "ms": 1e3, "us": 1e6, "ns": 1e9}
_COMPACT_DIGIT_COUNTS = [8, 12, 14, 17]
"""20240131 to 20240131134500000. As Unix time, each is a date before 1980 or after 2099."""
_UNIX_LIKE_DIGIT_COUNTS = [10, 16]
"""2024013113 and 2024013113450000. As Unix time, each is a date from 2033 to 2036."""
_SECONDS_PER_YEAR = 365.25 * 86_400
_MAX_YEARS_AHEAD = 5
_MIN_DOTNET_TICKS, _MAX_DOTNET_TICKS = 6.3e17, 6.5e17
"""The years 1997 to 2060 in .NET's ticks. As Unix nanoseconds, they are 1989 and 1990."""
_UNDELIMITED_DATE_WIDTHS = {"year-last": 8, "short-year": 6}
"""31012024 or 01312024, and 240131 as in SWIFT messages."""
_SHORT_DATES = "dates of six digits"
_NOTATION = "notation in the"
"""Starts the name of the format that is "short dates" or "day counts" for a column."""
_UNIX_EPOCH_SERIAL_DATE = 25_569
_MIN_SERIAL_DATE, _MAX_SERIAL_DATE = 32_874, 54_789
"""The years 1990 to 2049, in a spreadsheet's days."""
_MIN_DAY_NUMBER, _MAX_DAY_NUMBER = 14_610, 25_567
"""The years 2010 to 2039, in days since 1970."""
_SAMPLE_SIZE = 1000


def convert_numeric_times(values: pl.Series, context: FileContext) -> pl.Series:
    """Return Float64 Unix seconds for numbers that are calendar times, and others unchanged."""
    numbers = convert_numbers(values, context, pl.Float64()).to_numpy()
    if is_text(values) and not context.options.time_unit:
        _reject_rounded_times(text := values.cast(pl.String), context)
        if text.head(_SAMPLE_SIZE).str.contains(r"^0[1-9]\d{4}$").any():
            context.set_format(_SHORT_DATES, "present")  # A number has no leading zero.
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
    reject_year_last_times(sample, context)
    seconds = sample / _find_ticks_per_second(sample)
    if np.mean((seconds >= MIN_CALENDAR_SECONDS) & (seconds < MAX_CALENDAR_SECONDS)) > 0.5:
        context.set_format(name, "calendar times")
        return _classify_unix_times(sample, seconds, context)
    is_serial = sample.min() >= _MIN_SERIAL_DATE and sample.max() < _MAX_SERIAL_DATE
    notation = "serial-date" if is_serial else find_date_notation(sample)
    if (order := context.options.date_order) and _are_short_dates(sample, order):
        notation = "short-year"
        if is_serial and _are_serial_dates(sample, name, context):
            notation = "serial-date"
    elif is_serial and _are_recent_short_dates(sample) and not scale:
        # 041225 among 031225 and 061225 is no serial date.
        has_short_dates = context.table.find_formats(_SHORT_DATES)
        if has_short_dates or not _are_serial_dates(sample, name, context):
            notation = "short-year"
    assumed_name = f"{ASSUMED_PREFIX}{_NOTATION} {name}"
    if notation == "short-year" and _are_day_numbers(sample, name, context):
        notation = None
        # An assumed notation must not turn the dates of the other parts into steps.
        is_assumed = not scale and assumed_name in context.formats
        if is_assumed and context.assume_format(name, "step numbers") == "step numbers":
            return "step"
    if notation:
        if notation == "short-year" and assumed_name not in context.formats:
            context.set_format(_SHORT_DATES, "present")
            context.set_format(f"{_NOTATION} {name}", "short dates")
        elif notation == "serial-date" and assumed_name not in context.formats:
            context.set_format(f"{_NOTATION} {name}", "day counts")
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


def _are_serial_dates(sample: NDArray[np.float64], name: str, context: FileContext) -> bool:
    """Return whether `sample`, which also has the form of short dates such as 042005, is serial."""
    if context.get_format(_SHORT_DATES):
        return False
    if context.options.date_order == "year-first":  # The years would be 2003 to 2005.
        return True
    if (notation := _infer_day_notation(sample, name, context)) is None:
        notation = "short dates" if context.options.date_order else "day counts"
        context.set_format(f"{ASSUMED_PREFIX}{_NOTATION} {name}", notation)
    return notation == "day counts"


def _are_day_numbers(sample: NDArray[np.float64], name: str, context: FileContext) -> bool:
    """Return whether `sample`, which has the form of short dates such as 020825, counts days."""
    if sample.min() < _MIN_DAY_NUMBER or sample.max() >= _MAX_DAY_NUMBER:
        return False
    if context.get_format(_SHORT_DATES):
        return False
    if notation := _infer_day_notation(sample, name, context):
        return notation == "day counts"
    raise AmbiguityError(
        f"{context.origin}: the time {sample[0]:.0f} can be a date such as 020825 or a number of "
        "days since 1970. Write the times as 2024-01-31, or pass --time-unit step."
    )


def _infer_day_notation(sample: NDArray[np.float64], name: str, context: FileContext) -> str | None:
    """Return "short dates", "day counts" or, if nothing decides, None for a `sample` of either.

    The evidence is, in this order: `sample`, the parts that decide by themselves, the values of all
    undecided parts, and a year that is not recent. `name` is the format of the column's scale.
    """
    if notation := _compare_digit_variation(sample):
        return notation
    notation_name, value_name = f"{_NOTATION} {name}", f"ambiguous day in the {name}"
    if "step numbers" in context.table.find_formats(name):
        return "day counts"
    if notation := context.get_format(notation_name) or context.assume_format(notation_name):
        return notation
    context.set_format(value_name, f"{sample[0]:.0f}")
    days = np.append(sample, [float(each) for each in context.table.find_formats(value_name)])
    notation = _compare_digit_variation(days)
    if notation is None and not _are_recent_short_dates(days):
        notation = "day counts"
    if notation:
        # A determined format has the stored parts read again if they assumed another value.
        prefix = ASSUMED_PREFIX if np.isin(days, sample).all() else ""
        context.set_format(prefix + notation_name, notation)
    return notation


def _compare_digit_variation(numbers: NDArray[np.float64]) -> str | None:
    """Return "day counts" if the last two digits vary most, "short dates" if the others do."""
    day_count, year_count = (len(np.unique(each)) for each in np.divmod(numbers, 100))
    if day_count == year_count:
        return None
    return "day counts" if year_count > day_count else "short dates"


def _classify_unix_times(
    sample: NDArray[np.float64], seconds: NDArray[np.float64], context: FileContext
) -> str:
    """Return "unix" or "compact" for the `sample` that is `seconds` as Unix time, or refuse it."""
    years_ahead = (np.median(seconds) - time.time()) / _SECONDS_PER_YEAR
    if years_ahead > 1 and _are_compact_dates(sample, _UNIX_LIKE_DIGIT_COUNTS):
        return "compact"
    if years_ahead > _MAX_YEARS_AHEAD or _MIN_DOTNET_TICKS <= np.median(sample) < _MAX_DOTNET_TICKS:
        raise InputError(
            f"{context.origin}: as Unix time, {sample[len(sample) // 2]:.0f} and the other times "
            f"are in the year {1970 + int(np.median(seconds) // _SECONDS_PER_YEAR)}. Write them as "
            "2024-01-31 13:45:00, or pass --time-unit if they are Unix times or steps."
        )
    return "unix"


def _are_short_dates(sample: NDArray[np.float64], order: str) -> bool:
    """Return whether all of `sample` are dates of six digits in `order`, less a leading zero."""
    first, second, third = sample // 10_000, sample // 100 % 100, sample % 100
    month, day = {
        "day-first": (second, first),
        "month-first": (first, second),
        "year-first": (second, third),
    }[order]
    is_date = (month >= 1) & (month <= 12) & (day >= 1) & (day <= 31)
    return bool(np.all(is_date & (first >= 1) & (first < 100) & (sample % 1 == 0)))


def _are_recent_short_dates(sample: NDArray[np.float64]) -> bool:
    """Return whether all of `sample` are dates such as 310124 or 013124, from 2015 to 2031."""
    is_valid = _are_short_dates(sample, "day-first") or _are_short_dates(sample, "month-first")
    return is_valid and bool(np.all((sample % 100 >= 15) & (sample % 100 <= 31)))


def _find_ticks_per_second(numbers: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the unit that puts each Unix time between the years 1973 and 5138."""
    scales = np.array(list(_TICKS_PER_SECOND.values()))
    return scales[np.searchsorted(scales[:-1] * 1e11, np.fmax(numbers, 0), side="right")]


def find_date_notation(sample: NDArray[np.float64]) -> str | None:
    """Return "compact" or a key of `_UNDELIMITED_DATE_WIDTHS`, or None for other numbers."""

    def are_valid(month: NDArray[np.float64], day: NDArray[np.float64]) -> bool:
        return bool(np.all((month >= 1) & (month <= 12) & (day >= 1) & (day <= 31)))

    if _are_compact_dates(sample, _COMPACT_DIGIT_COUNTS):
        return "compact"
    if np.any(sample % 1):
        return None
    high, low = np.divmod(sample, 10_000)
    first, second = np.divmod(high, 100)
    if np.all((low >= 1990) & (low < 2050) & (first > 0)):  # 112026 is November 20.
        return "year-last" if are_valid(first, second) or are_valid(second, first) else None
    is_short_year = np.all((high >= 15) & (high <= 31)) and _are_short_dates(sample, "year-first")
    return "short-year" if is_short_year or _are_recent_short_dates(sample) else None


def _parse_undelimited_dates(
    values: pl.Series, numbers: NDArray[np.float64], width: int, context: FileContext
) -> NDArray[np.float64]:
    """Return the Unix seconds of dates of `width` digits, under the rules for delimited dates."""
    digits = _read_integers(values, numbers).set(pl.Series(numbers <= 0), None).cast(pl.String)
    text = digits.str.zfill(width).str.replace(r"^(..)(..)", "${1}-${2}-")
    try:
        return parse_text_times(text, context).to_numpy()
    except InputError as error:
        raise type(error)(f"{error} If the numbers are not dates, pass --time-unit step.") from None


def reject_year_last_times(sample: NDArray[np.float64], context: FileContext) -> None:
    """Refuse times such as 31012024134500, which would be Unix milliseconds or steps."""
    for scale in (10**4, 10**6):
        dates, times = np.divmod(sample, scale)
        hours, rest = np.divmod(times * (10**6 // scale), 10**4)
        is_time = (hours < 24) & (rest < 6000) & (rest % 100 < 60)
        is_time &= (dates >= 10**6) & (dates < 10**8)
        if is_time.all() and find_date_notation(dates) == "year-last":
            raise InputError(
                f"{context.origin}: times such as {sample[0]:.0f} have a date with the year last. "
                "Write them as 2024-01-31 13:45:00, or pass --time-unit if they are Unix times or "
                "steps."
            )


def _reject_rounded_times(text: pl.Series, context: FileContext) -> None:
    """Refuse values such as 1.70671E+12, which a spreadsheet cut to six digits."""
    if (is_rounded := text.str.contains(r"^\d([.,]\d{1,5})?E\+(09|1\d)$")).any():
        problem = "is a rounded time. Export all its digits, or pass --time-unit to accept it."
        context.reject_values(text, is_rounded, problem)


def _are_compact_dates(sample: NDArray[np.float64], allowed_counts: list[int]) -> bool:
    digit_counts = np.floor(np.log10(sample)) + 1
    dates = sample // 10 ** np.maximum(digit_counts - 8, 0)
    year, month, day = dates // 10_000, dates // 100 % 100, dates % 100
    is_date = (year >= 1900) & ((year < 2100) | (year == 9999)) & (month >= 1) & (month <= 12)
    is_date &= (day >= 1) & (day <= 31) & np.isin(digit_counts, allowed_counts)
    return bool(is_date.mean() > 0.9)


def _parse_compact_dates(
    values: pl.Series, numbers: NDArray[np.float64], context: FileContext
) -> NDArray[np.float64]:
    text = _read_integers(values, numbers).cast(pl.String)
    has_format = text.str.len_bytes().is_in(_COMPACT_DIGIT_COUNTS + _UNIX_LIKE_DIGIT_COUNTS)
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
