"""Converts timestamps to Unix seconds. A time without an offset is taken as UTC."""

import re
from contextlib import suppress
from datetime import UTC, datetime

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from fedspectra.graph.tables.buffers import mark_nulls, view_values
from fedspectra.graph.tables.context import FileContext, clean_text, is_text
from fedspectra.graph.tables.numbers import convert_numbers
from fedspectra.graph.tables.source import DateOrder

DATE_PREFIX = (
    r"^(\d{1,4}[-/.] ?\d{1,2}[-/.] ?\d{1,4}(\s|T|Z|,|$)"
    r"|(\p{L}{3,9},? )?(\d{1,2}[-. ]+\p{L}{3,9}|\p{L}{3,9}\.? \d{1,2})[-.,\s]+\d{2,4}\b)"
)
_DATE_AND_TIME = (
    r"^(?<date>.+?)(?:(?:T|,?\s+)(?<hour>\d{1,2}):(?<minute>[0-5]\d)"
    r"(?::(?<second>[0-6]\d(?:[.,]\d+)?))?\s*(?<meridiem>[AaPp][Mm])?\s*(?:Z|UTC|GMT)?"
    r"(?:(?<sign>[+-])(?<offset_hour>\d\d):?(?<offset_minute>\d\d)?)?)?$"
)
_TICKS_PER_SECOND = {"s": 1.0, "ms": 1e3}
_UNAMBIGUOUS_FORMATS = (
    *("%Y %m %d", "%d %b %Y", "%d %B %Y", "%b %d %Y", "%B %d %Y", "%d %b %y"),
    *("%a %d %b %Y", "%A %d %B %Y", "%a %b %d %Y", "%A %B %d %Y"),
)
_ORDERED_FORMATS: dict[DateOrder, tuple[str, ...]] = {
    "day-first": ("%d %m %Y", "%d %m %y"),
    "month-first": ("%m %d %Y", "%m %d %y"),
}


def convert_timestamps(values: pl.Series, context: FileContext) -> pl.Series:
    """Return Float64 Unix seconds, or the values themselves for a numeric column."""
    if values.dtype in (pl.Datetime, pl.Date):
        datetimes = values.cast(pl.Datetime("ms")) if values.dtype == pl.Date else values
        seconds = pl.Series(convert_datetimes(datetimes.to_arrow()))
    elif is_text(values) and _has_dates(values):
        seconds = _parse_timestamps(values.cast(pl.String), context)
    else:
        return convert_numbers(values, context, pl.Float64())
    return (seconds.fill_null(np.nan) if seconds.has_nulls() else seconds).alias(values.name)


def _has_dates(values: pl.Series) -> bool:
    return clean_text(values.drop_nulls().head(1000)).str.contains(DATE_PREFIX).any()


def convert_datetimes(values: pa.TimestampArray) -> NDArray[np.float64]:
    """Return Unix seconds, rounded down to microseconds, and NaN for each null."""
    ticks = view_values(values) // 1000 if values.type.unit == "ns" else view_values(values)
    return mark_nulls(ticks / _TICKS_PER_SECOND.get(values.type.unit, 1e6), values)


def parse_iso_timestamps(text: pa.Array) -> NDArray[np.float64] | None:
    """Return Unix seconds if all of `text` is ISO 8601, with offsets or without."""
    for time_zone in (None, "UTC"):
        with suppress(pa.ArrowInvalid):
            for sample in (text[:100], text):
                datetimes = sample.cast(pa.timestamp("ns", time_zone))
            return convert_datetimes(datetimes)
    return None


def _parse_timestamps(values: pl.Series, context: FileContext) -> pl.Series:
    # Arrow parses ISO 8601 about 30 times faster than the general pattern below.
    if (iso_seconds := parse_iso_timestamps(values.to_arrow())) is not None:
        return pl.Series(iso_seconds)

    text = clean_text(values)
    fields = text.str.extract_groups(_DATE_AND_TIME).struct.unnest()
    seconds = _parse_dates(fields["date"], values, context) + _compute_time_of_day(fields)
    context.reject_values(
        values,
        text.is_not_null() & seconds.is_null(),
        "is not a valid date in the format of the other values. Write it as 2024-01-31 13:45:00.",
    )
    return seconds


def _compute_time_of_day(fields: pl.DataFrame) -> pl.Series:
    """Return the seconds since midnight UTC, and null for an invalid hour."""

    def read_field(name: str) -> pl.Expr:
        return pl.col(name).str.replace(",", ".").cast(pl.Float64, strict=False).fill_null(0.0)

    meridiem, hour = pl.col("meridiem").str.to_lowercase(), read_field("hour")
    hour_of_day = (
        pl.when(meridiem.is_null() & (hour < 24))
        .then(hour)
        .when(hour <= 12)
        .then(hour % 12 + 12 * (meridiem == "pm"))
    )
    offset = read_field("offset_hour") * 3600 + read_field("offset_minute") * 60
    signed_offset = pl.when(pl.col("sign") == "-").then(-offset).otherwise(offset)
    return fields.select(
        hour_of_day * 3600 + read_field("minute") * 60 + read_field("second") - signed_offset
    ).to_series()


def _parse_dates(dates: pl.Series, values: pl.Series, context: FileContext) -> pl.Series:
    distinct_dates = dates.drop_nulls().unique(maintain_order=True).to_list()
    orders = [context.date_order] if context.date_order else list(_ORDERED_FORMATS)
    readings: dict[DateOrder, pl.Series] = {}
    for order in orders:
        seconds = [_parse_date(date, order) for date in distinct_dates]
        readings[order] = dates.replace_strict(
            distinct_dates, seconds, default=None, return_dtype=pl.Float64
        )
    best, *others = sorted(orders, key=lambda order: readings[order].null_count())
    if others and readings[others[0]].null_count() > readings[best].null_count():
        context.date_order = best
    elif others:
        context.reject_values(
            values,
            readings[best] != readings[others[0]],
            "is ambiguous: the day or the month can be first. Pass --date-order day-first or "
            "--date-order month-first.",
        )
    return readings[best]


def _parse_date(date: str, order: DateOrder) -> float | None:
    fields = " ".join(re.findall(r"\w+", date))
    for date_format in _UNAMBIGUOUS_FORMATS + _ORDERED_FORMATS[order]:
        with suppress(ValueError):
            return datetime.strptime(fields, date_format).replace(tzinfo=UTC).timestamp()
    return None
