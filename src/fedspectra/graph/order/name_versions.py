"""The default version of a part file: a date or a number in its name."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from datetime import date
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

from fedspectra.tables.source import DateOrder

RANDOM_ID = re.compile(
    r"(?i)[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}"
    r"|(?<![\da-z])(?!\d\d?(feb|dec)\d)(?=[a-f]*\d+[a-f])[\da-f]{8,}(?![\da-z])"
)
"""A UUID, or a hexadecimal hash."""
_EXTENSION = re.compile(r"(\.(csv|tsv|txt|jsonl?|ndjson|parquet|pq|gz|bz2|zstd?|snappy))+$")
_SHARD_NUMBER = re.compile(
    r"(?<![a-z])(part|partition|shard|chunk|split|slice|bucket|task|worker"
    r"|account|alert|branch|case|customer|region|team|ticket)(_?id)?[-_=. ]?\d+"
    r"|\d+[-_]of[-_]\d+|\d{4}_part_\d\d|(?<!\d)0\d{11}(?!\d)|\.\d\d?$"
)
"""A shard's or an entity's number, "1-of-4", Redshift's, BigQuery's, or that of a rotated file."""
_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
_FIELDS = {
    "Y": r"(?P<year>(19|20)\d\d)",
    "m": r"(?P<month>\d\d?)",
    "d": r"(?P<day>\d\d?)",
    "mm": r"(?P<month>\d\d)",
    "dd": r"(?P<day>\d\d)",
    "yy": r"(?P<year>[1-9]\d)",
    "b": rf"(?<![a-z])(?P<month>{'|'.join(_MONTHS)})[a-z]{{0,6}}",
    "s": r"(?P<separator>[-_./])(month=)?",
    "same": r"(?P=separator)(day=)?",
    "o": r"[-_. ]?",
    "start": r"(?<!\d[-_./ t])",
}
_DAY_FORMATS: list[tuple[DateOrder, str]] = [
    ("year-first", "{Y}{s}{m}{same}{d}"),
    ("day-first", "{d}{s}{m}{same}{Y}"),
    ("month-first", "{m}{s}{d}{same}{Y}"),
    ("year-first", "{Y}{mm}{dd}"),
    ("day-first", "{dd}{mm}{Y}"),
    ("month-first", "{mm}{dd}{Y}"),
    ("day-first", "{d}{o}{b}{o}{Y}"),
    ("month-first", "{b}{o}{d}{o}{Y}"),
    ("year-first", "{Y}{o}{b}{o}{d}"),
    ("year-first", "{start}{yy}{s}{mm}{same}{dd}"),
    ("day-first", "{start}{dd}{s}{mm}{same}{yy}"),
    ("month-first", "{start}{mm}{s}{dd}{same}{yy}"),
]
_SHORT_FORMATS: list[tuple[DateOrder, str]] = [
    ("year-first", "{Y}{s}{m}"),
    ("year-first", "{Y}{mm}"),
    ("year-first", "{Y}{o}{b}"),
    ("month-first", "{b}{o}{Y}"),
    ("year-first", "{yy}{mm}{dd}"),
    ("day-first", "{dd}{mm}{yy}"),
    ("month-first", "{mm}{dd}{yy}"),
]
_TIME = (
    r"(?P<time>[-_. ]?\d{4}(\d\d(\d{3})?)?|(?<=/\d\d)/\d\d(?=/)|[-_. ]?v\d\d?"
    r"|(t|/hour=)\d\d?([-:_]?\d\d){0,2}|[-_ ]\d\d([-:_.]\d\d){1,2})?"
)
_DATE_PATTERNS = [
    [
        (order, re.compile(rf"(?<!\d){pattern.format(**_FIELDS)}{suffix}(?!\d)"))
        for order, pattern in formats
    ]
    for formats, suffix in ((_DAY_FORMATS, _TIME), (_SHORT_FORMATS, ""))
]
_TWELVE_HOUR_TIME = re.compile(
    r"[-_,.t\s]*(at[-_\s])?(?P<hour>\d\d??)(?P<rest>([-:_.h]?\d\d){0,2}([-_.]?\d{3})?)"
    r"[-_.\s]?(?P<half>[ap])\.?m\.?(?![a-z])"
)
_VALID_TIME = re.compile(r"([01]\d|2[0-4])[0-5]\d[0-5]\d")
_UTC_OFFSET = re.compile(
    r"(?P<hours>[_ ]?\+[01]\d|-(0[3-9]|1[0-2]))[:_.-]?(?P<minutes>00|30|45)(?!\d)"
)
"""After a minus sign, other digits are more likely a shard's number."""
_WEEK_OR_QUARTER = re.compile(r"(?<!\d)20(\d\d)[-_]?[wq](\d\d?)(?!\d)")
_UNIX_TIME = re.compile(r"[12]\d{9}(\d{3}){0,3}")
_MAX_MEAN_STEP = 1000
"""Numbers that are further apart on average are random, not those of a counter."""
_CYCLE_LENGTHS = (12, 24, 31, 53, 60, 99, 366, 999, 9999)
"""The highest values of calendar fields, and of counters with a fixed width."""
_MIN_CYCLE_SPAN = 6
"""That of the days of a week."""
_MIN_RESTART_FALL = 2
"""Two files that swap their arrivals are no restart."""
_MIN_RESTART_GAP = 10
_VERSIONS_PER_LATE_FILE = 8
"""A series with more late files than one in this many arrives in no order that shows a restart."""
_LEAP_YEAR = 2000
_MARK = "\0"

Version = tuple[int, ...]


class NameVersion(NamedTuple):
    series: str
    """Equal for the names that differ only in version, shard number, UUID and extension."""
    version: Version
    is_counter: bool = False
    """Whether `version` is a number that can restart, and not a date or a Unix time."""
    suffix: Version = ()
    """The numbers after the date, which can be an hour, a counter or a shard number."""


class NameReadings(NamedTuple):
    family: str
    """As `NameVersion.series`, but also for names whose order is ambiguous."""
    readings: tuple[Version, ...]
    """The name's position in each order that the names of `family` can have."""


class _ParsedName(NamedTuple):
    series: str
    readings: dict[str, int]
    """The ordinal of the date by each `DateOrder` in which it is valid, or the "number"."""
    time: str = ""
    """The text after the date that can be a time of day, or a revision such as "v2"."""
    digits: str = ""
    """The "number" with its leading zeros."""
    prefix: Version = ()
    suffix: Version = ()
    """The other numbers before and after the date, without those that are marked as a shard's."""
    utc_offset: int = 0
    """That of `time`, in minutes."""


def infer_versions(names: Iterable[str], date_order: DateOrder | None) -> dict[str, NameVersion]:
    """Return the series and version of each of the relative paths `names` that has them.

    A name's version is its date with any time of day, or else its only number. A series has no
    versions if its dates have several orders and `date_order` does not select one, or if its
    numbers can be dates without a year that have another order.
    """
    versions = {}
    for series, group in _group_names(names).items():
        ordered = _order_series([*group.values()], date_order)
        for (name, parsed), version in zip(group.items(), ordered, strict=False):
            is_counter = bool(parsed.digits) and not _UNIX_TIME.fullmatch(parsed.digits)
            versions[name] = NameVersion(series, version, is_counter, parsed.suffix)
    return versions


def infer_readings(
    names: Iterable[str], versions: Mapping[str, NameVersion]
) -> dict[str, NameReadings]:
    """Return the orders that `names` can have beyond their `versions` from `infer_versions`."""
    results = {}
    for family, group in _group_names(names).items():
        kinds = set.intersection(*({*each.readings} for each in group.values())) - {"number"}
        calendar_orders = _find_calendar_orders({each.digits for each in group.values()})
        for name, parsed in group.items():
            if name in versions:
                starts = [versions[name].version]
            elif calendar_orders:
                starts = [(order.index(parsed.digits),) for order in calendar_orders]
            elif parsed.readings:
                starts = [(parsed.readings[kind],) for kind in sorted(kinds)]
            else:
                starts = [()]
            readings = tuple(start + parsed.suffix + parsed.prefix for start in starts)
            results[name] = NameReadings(family, readings)
    return results


def find_restart(arrivals: Mapping[int, int]) -> int | None:
    """Return the highest number of a counter that can have followed its restart, if any.

    `arrivals` has the ingest that first read each number. After a restart the low numbers arrive
    last, or are much closer to the high ones around the end of a cycle than in numeric order.
    """
    numbers = sorted(arrivals)
    lowest, highest = numbers[0], numbers[-1]
    steps = [*pairwise(numbers)]
    late_numbers = [low for low, high in steps if arrivals[low] > arrivals[high]]
    min_span = _MIN_CYCLE_SPAN if lowest <= 1 else max(lowest, _MIN_RESTART_GAP)
    max_late_count = 1 + len(numbers) // _VERSIONS_PER_LATE_FILE
    if highest - lowest >= _MIN_RESTART_FALL and len(late_numbers) <= max_late_count:
        for last in reversed(late_numbers):
            restart = min(arrivals[number] for number in numbers if number <= last)
            previous = max(arrivals[number] for number in numbers if number > last)
            # Only a long fall shows a restart that was within the ingest of the higher numbers.
            if previous < restart or (previous == restart and highest - lowest >= min_span):
                return last
    gap, last = max(((high - low, low) for low, high in steps), default=(0, 0))
    distances = [lowest + length - highest for length in _CYCLE_LENGTHS if length >= highest]
    return last if distances and gap >= _MIN_RESTART_GAP and gap > 2 * distances[0] else None


def _group_names(names: Iterable[str]) -> dict[str, dict[str, _ParsedName]]:
    """Return those of `names` that have a date or numbers, by series."""
    groups: defaultdict[str, dict[str, _ParsedName]] = defaultdict(dict)
    for name in names:
        if parsed := _parse_name(name):
            groups[parsed.series][name] = parsed
    return groups


def _order_series(names: list[_ParsedName], date_order: DateOrder | None) -> list[Version]:
    """Return the version of each of the `names` of one series, or none if they have no order."""
    kinds = set.intersection(*({*name.readings} for name in names))
    readings = [
        [name.readings[kind] for name in names]
        for kind in ([date_order] if date_order in kinds else sorted(kinds, reverse=True))
    ]
    if len({tuple(sorted(range(len(names)), key=each.__getitem__)) for each in readings}) != 1:
        return []
    numbers = readings[0]
    if kinds == {"number"}:
        calendar_orders = _find_calendar_orders({name.digits for name in names})
        if any(order != sorted(order) for order in calendar_orders):
            return []
        is_counter = max(numbers) - min(numbers) <= _MAX_MEAN_STEP * len(names)
        is_time = all(_UNIX_TIME.fullmatch(str(number)) for number in numbers)
        return [(number,) for number in numbers] if is_counter or is_time else []
    if (times := _read_times(names)) is None:
        return [(number, 0) for number in numbers]
    offsets = (name.utc_offset for name in names)
    return [*map(_convert_to_utc, numbers, times, offsets)]


def _convert_to_utc(day: int, time: int, utc_offset: int) -> Version:
    """Return the ordinal `day` and the HHMMSSmmm `time`, less `utc_offset` minutes."""
    if not utc_offset:
        return day, time
    (hour, minute), milliseconds = divmod(time // 10**5, 100), time % 10**5
    days, minutes = divmod(60 * hour + minute - utc_offset, 24 * 60)
    return day + days, (minutes // 60 * 100 + minutes % 60) * 10**5 + milliseconds


def _find_calendar_orders(numbers: set[str]) -> list[list[str]]:
    """Return the orders of `numbers` as MMDD or DDMM dates, or none unless all are such dates.

    The format and the first date are those that give the series the shortest duration. So is
    another choice with a file every month for under half a year, unless the first is daily.
    """
    if {*map(len, numbers)} != {4}:
        return []
    numeric_order = sorted(numbers)
    candidates: list[tuple[int, bool, list[str]]] = []
    for month, day in ((slice(2), slice(2, 4)), (slice(2, 4), slice(2))):
        with suppress(ValueError):  # A number is no date in this format.
            dates = sorted(
                (date(_LEAP_YEAR, int(each[month]), int(each[day])), each) for each in numbers
            )
            ordered = [number for _, number in dates]
            for index, (first_date, _) in enumerate(dates):
                duration = (dates[index - 1][0] - first_date).days % 366
                rotated = ordered[index:] + ordered[:index]
                candidates.append((duration, rotated != numeric_order, rotated))
    shortest = sorted(candidates)[:1]
    if shortest and shortest[0][0] >= len(numbers):
        shortest += (each for each in candidates if each[0] <= 31 * (len(numbers) - 1) < 183)
    return [[*order] for order in dict.fromkeys(tuple(order) for _, _, order in shortest)]


def _read_times(names: list[_ParsedName]) -> list[int] | None:
    """Return each name's time of day or revision as HHMMSSmmm, or None if those have no order.

    Shard numbers are consecutive, and have no separator or marker of a time. Other digits that are
    no valid time can be random, and a revision does not compare with a time of its day.
    """
    days = [max(name.readings.values()) for name in names]
    plain_numbers = sorted(
        (day, int(match[1]))
        for day, name in zip(days, names, strict=True)
        if (match := re.fullmatch(r"[-_. ](00\d+)", name.time))
    )
    if any(later == (day, number + 1) for (day, number), later in pairwise(plain_numbers)):
        return None
    digits = [re.sub(r"\D", "", name.time).zfill(2).ljust(9, "0") for name in names]
    kinds = {(day, "v" in name.time) for day, name in zip(days, names, strict=True) if name.time}
    are_valid = all(
        "v" in name.time or _VALID_TIME.match(each)
        for name, each in zip(names, digits, strict=True)
    )
    return [*map(int, digits)] if are_valid and len(kinds) == len(dict(kinds)) else None


@lru_cache(maxsize=1 << 16)
def _parse_name(name: str) -> _ParsedName | None:
    text = _EXTENSION.sub("", RANDOM_ID.sub("*", name.lower()))
    text = _WEEK_OR_QUARTER.sub(lambda match: str(54 * int(match[1]) + int(match[2])), text)
    for patterns in _DATE_PATTERNS:
        if dates := [*_iter_dates(text, patterns)]:
            first = min((match for _, match, _ in dates), key=lambda m: (m.start(), -m.end()))
            readings = {order: day for order, match, day in dates if match.span() == first.span()}
            time, stop = first.groupdict().get("time") or "", first.end()
            end = first.start("time") if time else stop
            if clock := _TWELVE_HOUR_TIME.match(text, end):
                hour = int(clock["hour"]) % 12 + 12 * (clock["half"] == "p")
                time = f"t{hour:02}{clock['rest']}"
                text, stop = text[:end] + time + text[clock.end() :], end + len(time)
            zone = _UTC_OFFSET.match(text, stop) if len(time) > 4 else None
            hours = zone["hours"].lstrip("_ ") if zone else "+0"
            offset = 60 * int(hours) + int(hours[0] + zone["minutes"]) if zone else 0
            series = text[: first.start()] + _MARK + text[zone.end() if zone else stop :]
            series = re.sub(r"[-_. ]*\d+|[-_. ]+$", "", _SHARD_NUMBER.sub("", series))
            prefix, suffix = _list_numbers(text[: first.start()]), _list_numbers(text[end:])
            return _ParsedName(
                series, readings, time, prefix=prefix, suffix=suffix, utc_offset=offset
            )
        text = _SHARD_NUMBER.sub("", text)
    # Spark, Iceberg and PyArrow put the numbers of tasks and attempts beside the UUID of a write.
    text = re.sub(r"(?<![^/])[-_.\d]+\*|\*[^/]*", "*", text)
    text = re.sub(r"\*[^/]*", "*", text).rstrip("-_. ")
    numbers = [*re.finditer(r"(?<![a-z\d])\d+", text)] or [*re.finditer(r"\d+", text)]
    if not numbers:
        return None
    if len(numbers) > 1:
        return _ParsedName(re.sub(r"\d+", 3 * _MARK, text), {}, prefix=_list_numbers(text))
    series = text[: numbers[0].start()] + 2 * _MARK + text[numbers[0].end() :]
    return _ParsedName(series, {"number": int(numbers[0][0])}, digits=numbers[0][0])


def _list_numbers(text: str) -> Version:
    return tuple(map(int, re.findall(r"\d+", _SHARD_NUMBER.sub("", text))))


def _iter_dates(
    text: str, patterns: list[tuple[DateOrder, re.Pattern[str]]]
) -> Iterator[tuple[str, re.Match[str], int]]:
    """Yield the order, match and ordinal of each valid date that `patterns` find in `text`."""
    for order, pattern in patterns:
        for match in pattern.finditer(text):
            year, month, day = match["year"], match["month"], match.groupdict().get("day", "1")
            month_number = int(month) if month.isdigit() else _MONTHS.index(month) + 1
            try:
                yield order, match, date(int(f"20{year}"[-4:]), month_number, int(day)).toordinal()
            except ValueError:
                continue
