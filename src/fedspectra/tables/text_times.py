"""Parses dates and times from text, in ISO 8601 or in a locale's format."""

import math
import re
import time
from contextlib import suppress
from datetime import UTC, datetime
from functools import lru_cache

import polars as pl

from fedspectra.tables.context import AmbiguityError, FileContext
from fedspectra.tables.text import clean_text

_MONTH = "(?i:jan|feb|mar|apr|may|jun|jul|aug|sept?|oct|nov|dec)"
DATE_PREFIX = (
    r"^((\d{1,4}[-/.] ?\d{1,2}[-/.] ?\d{1,4}|\d{4}-?W\d\d-?\d?)([\sTtZ,+]|$)"
    r"|(19|20)\d\d-[0-3]\d\d$|\d{4}-?\d{3,4}[T ]\d\d(:?\d\d){0,2}([.,Z+-]|$)"
    r"|\d{4}-?\d\d-?\d\d-\d\d[.:]\d\d[.:]\d\d"
    rf"|\d\d?{_MONTH}(\d{{4}}|\d\d)\b|\d\d?/{_MONTH}/\d\d\b|[0-3]?\d/\p{{L}}{{3,9}}/(19|20)\d\d\b"
    rf"|(19|20)\d\d({_MONTH}|[-/. ]{_MONTH}\p{{L}}*[-/. ])[0-3]?\d(\b|T)"
    rf"|{_MONTH}\p{{L}}*[-/.][0-3]?\d[-/.](\d{{4}}|\d\d)\b"
    r"|(\p{L}{3,9},? )?(\d{1,2}[-. ]+\p{L}{3,9}|\p{L}{3,9}\.? \d{1,2})[-.,\s]+\d{2,4}\b)"
)
_DATE_AND_TIME = (
    r"^(?<date>.+?)(?:(?:[Tt]|,?\s+)(?<hour>\d{1,2}):(?<minute>[0-5]\d)"
    r"(?::(?<second>[0-6]\d)(?:[.,](?<fraction>\d{1,6})\d*)?)?\s*(?<meridiem>[AaPp][Mm])?"
    r"\s*(?:[Zz]|UTC|GMT)?(?:(?<sign>[+\u2212-])(?<offset_hour>\d\d?):?(?<offset_minute>\d\d)?)?"
    r"(?:\[[\w/+-]+\])?)?$"
)
_DIALECT_REWRITES = {
    # SAS: 31JAN2024:13:45:00 or 31JAN24; Apache: 31/Jan/2024:13:45:00
    r"^(\d\d?)/?(\p{L}{3,4})/?(\d{4}|\d\d)(?:[: ]|$)": "${1} ${2} ${3} ",
    r"^(\d{4})(\p{L}{3,4})(\d\d?)": "${1} ${2} ${3}",
    # Db2: 2024-01-31-13.45.00; FIX: 20240131-13:45:00
    r"^(\d{4}-?\d\d-?\d\d)-(\d\d[.:]\d\d[.:])": "${1} ${2}",
    # Oracle: 31-JAN-24 01.45.00.000000 PM
    r"(\d \d\d?)\.(\d\d)\.(\d\d)": "${1}:${2}:${3}",
    # java.util.Date and ctime: Wed Jan 31 13:45:00 UTC 2024
    r"^(\p{L}{3} \p{L}{3} +\d\d?) (\d\d:.+) (\d{4})$": "${1} ${3} ${2}",
    # Go: 13:45:00 +0100 CET, or +0400 +04, and optionally its monotonic clock
    r"( [+-]\d{4}) ([A-Za-z]{3,5}|[+-]\d\d(\d\d)?)( m=[+-][\d.]+)?$": "${1}",
    # SQL Server: 13:45:00:123
    r"(:\d\d:\d\d):(\d{3})": "${1}.${2}",
    # XML Schema: 2024-01-31Z
    r"^(\d{4}-\d\d-\d\d)(Z|\+\d\d:\d\d)$": "${1}T00:00${2}",
}
_DECADE_MICROSECONDS = 3653 * 86_400 * 10**6
_TWO_DIGIT_YEAR = r"^\d\d?\W+\w+\W+\d\d?$"
_ISO_FORMATS = {
    r"(\d{4})(\d\d)(\d\d)": "%Y %m %d",
    r"(\d{4})-?(\d{3})": "%Y %j",
    r"(\d{4})-?W(\d\d)-?(\d)?": "%G %V %u",
}
_UNAMBIGUOUS_FORMATS = (
    *("%Y %m %d", "%d %b %Y", "%d %B %Y", "%b %d %Y", "%B %d %Y"),
    *("%Y %b %d", "%Y %B %d", "%b %d %y", "%B %d %y"),
    *("%a %d %b %Y", "%A %d %B %Y", "%a %b %d %Y", "%A %B %d %Y"),
)
_ORDERED_FORMATS = {
    "day-first": ("%d %m %Y", "%d %m %y", "%d %b %y"),
    "month-first": ("%m %d %Y", "%m %d %y", "%d %b %y"),
    "year-first": ("%y %m %d", "%d %b %y"),
}


def parse_text_times(values: pl.Series, context: FileContext) -> pl.Series:
    """Return Float64 Unix seconds, and NaN for each missing value."""
    text = clean_text(values)
    rewritten = _insert_colons(_rewrite_dialects(text))
    fields = rewritten.str.extract_groups(_DATE_AND_TIME).struct.unnest()
    microseconds = _parse_dates(fields["date"], values, context) + _compute_time_of_day(fields)
    context.reject_values(
        values,
        text.is_not_null() & microseconds.is_null(),
        "is not a valid date in the format of the other values. Write it as 2024-01-31 13:45:00.",
    )
    context.reject_values(
        values,
        text.str.contains(r"(?i):\d\d([.,]\d+)?\s*\[")
        & ~text.str.contains(r"(?i)\[(etc/)?(utc|gmt)\]")
        & fields["sign"].is_null(),
        "names a zone but no offset. Write it as 2024-01-31T13:45:00+09:00, or in UTC.",
    )
    next_year = (time.time() + 366 * 86_400) * 1e6
    context.reject_values(
        values,
        (microseconds > next_year) & fields["date"].str.contains(_TWO_DIGIT_YEAR),
        "is ambiguous: it can be in the last century or in the future. Write four-digit years.",
    )
    return pl.Series(microseconds.to_numpy() / 1e6)


def _rewrite_dialects(text: pl.Series) -> pl.Series:
    """Rewrite the default formats of databases and runtimes so that `_DATE_AND_TIME` matches."""
    if not text.str.contains("|".join(_DIALECT_REWRITES)).any():
        return text
    for pattern, replacement in _DIALECT_REWRITES.items():
        text = text.str.replace(pattern, replacement)
    return text.str.strip_chars_end()


def _insert_colons(text: pl.Series) -> pl.Series:
    """Rewrite the ISO 8601 times T13, T1345 and T134500 as T13:00, T13:45 and T13:45:00."""
    date = r"^([\dW-]{7,10}[Tt]|\d{8} )"
    return (
        text.str.replace(date + r"(\d\d)(\d\d)(\d\d)", "${1}${2}:${3}:${4}")
        .str.replace(date + r"(\d\d)(\d\d)", "${1}${2}:${3}")
        .str.replace(date + r"(\d\d)($|[Zz+-])", "${1}${2}:00${3}")
    )


def _compute_time_of_day(fields: pl.DataFrame) -> pl.Series:
    """Return the microseconds since midnight UTC, and null for an invalid hour."""

    def read_field(name: str) -> pl.Expr:
        return pl.col(name).cast(pl.Int64, strict=False).fill_null(0)

    meridiem, hour = pl.col("meridiem").str.to_lowercase(), read_field("hour")
    seconds = read_field("minute") * 60 + read_field("second")
    hour_of_day = (
        pl.when(meridiem.is_null() & (hour * 3600 + seconds <= 86_400))
        .then(hour)
        .when(hour <= 12)
        .then(hour % 12 + 12 * (meridiem == "pm"))
    )
    offset = read_field("offset_hour") * 3600 + read_field("offset_minute") * 60
    seconds += hour_of_day * 3600 - pl.when(pl.col("sign") == "+").then(offset).otherwise(-offset)
    fields = fields.with_columns(pl.col("fraction").str.pad_end(6, "0"))
    return fields.select(seconds * 10**6 + read_field("fraction")).to_series()


def _parse_dates(dates: pl.Series, values: pl.Series, context: FileContext) -> pl.Series:
    """Return Unix microseconds, in the field order under which the most of `dates` are valid."""
    distinct = dates.drop_nulls().unique(maintain_order=True)
    order = context.get_format("date_order")
    orders = [order] if order else list(_ORDERED_FORMATS)
    if not order and distinct.str.contains(r"^\d+\.\d").any() and not _suggest_year_first(distinct):
        orders.remove("year-first")  # The locales that write 31.01.24 put the year last.
    is_year_first = context.options.date_order == "year-first"
    readings = {name: [_parse_date(d, name, is_year_first) for d in distinct] for name in orders}
    invalid_count = min(reading.count(None) for reading in readings.values())
    best = [name for name in orders if readings[name].count(None) == invalid_count]

    def expand_reading(name: str) -> pl.Series:
        reading = pl.Series(readings[name], dtype=pl.Int64)
        return dates.replace_strict(distinct, reading, default=None).cast(pl.Int64)

    rivals = [name for name in best if readings[name] != readings[best[0]]]
    if not order and len(best) == 1:
        context.set_format("date_order", best[0])
    elif rivals and not invalid_count:
        if (order := context.assume_format("date_order")) in best:
            return expand_reading(order)
        context.reject_values(
            values,
            expand_reading(best[0]) != expand_reading(rivals[0]),
            f"is ambiguous: the {' or the '.join(name.split('-')[0] for name in best)} can be "
            f"first. Pass {' or '.join(f'--date-order {name}' for name in best)}.",
            AmbiguityError,
        )
    return expand_reading(best[0])


def _suggest_year_first(dates: pl.Series) -> bool:
    """Return whether `dates` such as 25.12.02 are recent only with the year first."""
    now = time.time() * 1e6

    def are_recent(order: str, end: float) -> bool:
        times = (_parse_date(text, order, False) for text in dates)
        return all(each is not None and now - _DECADE_MICROSECONDS < each <= end for each in times)

    return are_recent("year-first", now) and not are_recent("day-first", math.inf)


@lru_cache(maxsize=1 << 17)
def _parse_date(text: str, order: str, is_year_first: bool) -> int | None:
    """Return Unix microseconds, or None. A two-digit year is one from 1969 to 2068.

    25-Dec-02 starts with its day, as in Oracle, unless an option has set `is_year_first`.
    """
    fields = re.sub(r"(?i)\bsept\b", "Sep", " ".join(re.findall(r"\w+", text)))
    formats: tuple[str, ...] = _UNAMBIGUOUS_FORMATS + _ORDERED_FORMATS[order]
    if is_year_first:
        formats = ("%y %b %d", "%y %B %d", *formats)
    for pattern, iso_format in _ISO_FORMATS.items():
        if match := re.fullmatch(pattern, text):
            fields, formats = " ".join(match.groups("1")), (iso_format,)
    for date_format in formats:
        with suppress(ValueError):
            parsed = datetime.strptime(fields, date_format).replace(tzinfo=UTC)
            return int(parsed.timestamp()) * 10**6
    return None
