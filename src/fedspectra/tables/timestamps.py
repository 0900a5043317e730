"""Converts a time column of any type to Unix seconds. A time without an offset is taken as UTC."""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import chain

import numpy as np
import polars as pl
import pyarrow as pa

from fedspectra.tables.context import FileContext
from fedspectra.tables.numeric_times import (
    MIN_CALENDAR_SECONDS,
    convert_numeric_times,
    get_scale_name,
)
from fedspectra.tables.text import clean_text, is_text
from fedspectra.tables.text_times import DATE_PREFIX, parse_text_times

_SAMPLE_SIZE = 1000
_ID_SAMPLE_SIZE = 64
OTHER_CALENDAR_YEARS = (range(80, 140), range(1300, 1500), range(2400, 2700), range(5700, 5900))
"""Our time in the Minguo, the Hijri and Persian, the Buddhist and the Hebrew calendars."""
_OTHER_EVENT_YEARS = (*OTHER_CALENDAR_YEARS, range(2075, 2099))
"""A loan can mature in these years of the Vikram calendar, but no transfer is made."""
_MAX_UNCHECKED_SECONDS = 100 * 365 * 86_400


def convert_timestamps(
    values: pl.Series, context: FileContext, other_years: Sequence[range] = _OTHER_EVENT_YEARS
) -> pl.Series:
    """Return Float64 Unix seconds to the microsecond, or step numbers. An empty cell is NaN.

    Dates that are mostly in `other_years` are refused as those of another calendar.
    """
    if values.dtype in (pl.Datetime, pl.Date):
        seconds = _convert_datetimes(values)
    elif not is_text(values):
        return convert_numeric_times(values, context)
    elif (datetimes := _parse_common_iso_format(values.cast(pl.String))) is not None:
        seconds = _convert_datetimes(datetimes)
    elif context.has_records and (is_number := _find_numbers_among_dates(values)) is not None:
        seconds = _convert_mixed_times(values, is_number, context)
    elif _has_dates(values):
        seconds = parse_text_times(values, context)
    else:
        return convert_numeric_times(values, context)
    if values.null_count() < len(values):
        context.set_format(get_scale_name(values), "calendar times")
        _reject_other_calendar(values, seconds, other_years, context)
    return seconds.alias(values.name)


def reject_copied_ids(
    values: pl.Series, endpoints: Iterable[pl.Series], context: FileContext
) -> None:
    """Refuse times that repeat one of the `endpoints`. The bank publishes its latest time."""
    if not values.dtype.is_numeric() and values.dtype != pl.String:
        return
    sample = values.head(_ID_SAMPLE_SIZE)
    numbers = sample.cast(pl.Float64, strict=False)
    for ids in endpoints:
        is_copy = (numbers == ids.head(len(sample)).cast(pl.Float64, strict=False)).fill_null(False)
        # Small step numbers can equal small ids by chance.
        if (is_copy & (numbers >= MIN_CALENDAR_SECONDS)).sum() > len(sample) / 2:
            problem = f"is the row's {ids.name}, not a time. Map another with --column."
            context.reject_values(sample, is_copy, problem)


def _reject_other_calendar(
    values: pl.Series, seconds: pl.Series, other_years: Sequence[range], context: FileContext
) -> None:
    times = seconds.drop_nans().to_numpy()
    if not len(times) or (times.min() >= 0 and times.max() < _MAX_UNCHECKED_SECONDS):
        return
    days = (np.nan_to_num(seconds.to_numpy()) // 86_400 + 2).astype("datetime64[D]")
    years = days.astype("datetime64[Y]")
    # A placeholder such as 2499-12-31 is at the turn of a year.
    is_date = seconds.is_not_nan().to_numpy() & ((days - years).astype(int) > 3)
    is_other = is_date & np.isin(years.astype(int) + 1970, [*chain(*other_years)])
    if 2 * np.count_nonzero(is_other) > np.count_nonzero(is_date):
        problem = "has the year of another calendar. Write the dates in the Gregorian calendar."
        context.reject_values(values, pl.Series(is_other), problem)


def _find_numbers_among_dates(values: pl.Series) -> pl.Series | None:
    """Return whether each of `values` is a number of Unix time's size, if dates are among them."""
    is_number = (values.cast(pl.Float64, strict=False) >= MIN_CALENDAR_SECONDS).fill_null(False)
    return is_number if is_number.any() and _has_dates(values.filter(~is_number)) else None


def _convert_mixed_times(
    values: pl.Series, is_number: pl.Series, context: FileContext
) -> pl.Series:
    """Convert the records of two writers as they would be in two parts."""
    context.set_format(get_scale_name(values), "calendar times")
    numbers = convert_numeric_times(values.set(~is_number, None), context)
    return numbers.zip_with(is_number, parse_text_times(values.set(is_number, None), context))


def _has_dates(values: pl.Series) -> bool:
    sample = clean_text(values.head(_SAMPLE_SIZE))
    return (sample if sample.count() else clean_text(values)).str.contains(DATE_PREFIX).any()


def _convert_datetimes(values: pl.Series) -> pl.Series:
    microseconds = values.cast(pl.Datetime("us", getattr(values.dtype, "time_zone", None)))
    return pl.Series(microseconds.to_physical().to_numpy() / 1e6)


def _parse_common_iso_format(text: pl.Series) -> pl.Series | None:
    """Return datetimes, or None unless Arrow parses all of `text`: 30 times faster than a regex."""
    values = text.to_arrow()
    for unit in ("us", "ns"):
        for time_zone in (None, "UTC"):
            with suppress(pa.ArrowInvalid):
                values[:100].cast(data_type := pa.timestamp(unit, time_zone))
                return pl.Series(values.cast(data_type))
    return None
