"""The `[feed]` section of a bank's configuration, and what the client observes about its feed."""

import re
from datetime import UTC, date, datetime, time, timedelta, tzinfo
from functools import cache
from typing import Annotated, NamedTuple
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

from msgspec import Meta

from fedspectra.protocol.base import Message

DEFAULT_ALLOWED_LATENESS = 1500
_WEEKDAYS = ("mon", "tue", "wed", "thu", "fri", "sat", "sun")
_DAY_PATTERN, _TIME_PATTERN = "|".join(_WEEKDAYS), r"(?:[01]?\d|2[0-3]):[0-5]\d|24:00"
_WINDOW_PATTERN = re.compile(
    rf"(?:({_DAY_PATTERN})(?:-({_DAY_PATTERN}))? +)?({_TIME_PATTERN})-({_TIME_PATTERN})"
)
_MINUTES_PER_DAY, _MINUTES_PER_WEEK = 1440, 7 * 1440


class MaintenancePeriod(Message, frozen=True):
    """One period without exports. A time without a UTC offset is in the feed's `time_zone`."""

    start: datetime
    end: datetime


class FeedSchedule(Message, frozen=True, kw_only=True):
    """When a bank's export job delivers transfers. Durations are in seconds."""

    time_zone: str | None = None
    """The IANA name of the zone of the local times below."""
    export_interval: Annotated[int, Meta(gt=0, le=7 * 86_400)] | None = None
    """The longest time between two exports. With it, the first missed export is an incident."""
    allowed_lateness: Annotated[int, Meta(ge=0, le=86_400)] | None = None
    """How long an export, or some of its rows, may be late. With it, reconciliation waits too."""
    business_hours: tuple[str, ...] = ()
    """Weekly windows in which the job runs, such as "Mon-Fri 08:00-18:00". Empty means always."""
    holidays: tuple[date, ...] = ()
    """Dates on which no export is due."""
    maintenance: tuple[str | MaintenancePeriod, ...] = ()
    """Weekly windows and single periods in which no export is due."""

    def __post_init__(self) -> None:
        if self.time_zone is None and (self.business_hours or self.holidays or self.maintenance):
            raise ValueError(
                "business_hours, holidays and maintenance need a time_zone, such as "
                'time_zone = "Europe/Zurich"'
            )
        try:
            self._get_zone()
        except (ZoneInfoNotFoundError, ValueError, OSError) as error:
            raise ValueError(
                f'time_zone {self.time_zone!r} is unknown; use an IANA name such as "Europe/Zurich"'
            ) from error
        if 1 not in self._get_open_minutes():
            raise ValueError("maintenance covers all of the business_hours, so no export is due")
        for start, end in self._list_maintenance_periods():
            if end <= start:
                local_start = datetime.fromtimestamp(start, self._get_zone())
                raise ValueError(f"the maintenance from {local_start} must end after its start")

    @property
    def lateness_seconds(self) -> int:
        """`allowed_lateness`, or its default."""
        return DEFAULT_ALLOWED_LATENESS if self.allowed_lateness is None else self.allowed_lateness

    def find_open_time(self, unix_time: float) -> float:
        """Return the first Unix time from `unix_time` on at which an export can be due."""
        zone, open_minutes = self._get_zone(), self._get_open_minutes()
        periods = self._list_maintenance_periods()
        while self.time_zone:
            local = datetime.fromtimestamp(unix_time, zone)
            minute = local.weekday() * _MINUTES_PER_DAY + local.hour * 60 + local.minute
            if local.date() in self.holidays:
                local = datetime.combine(local.date() + timedelta(days=1), time(), zone)
            elif closed_count := open_minutes.index(1, minute) - minute:
                local = local.replace(second=0, microsecond=0) + timedelta(minutes=closed_count)
            elif ends := [end for start, end in periods if start <= unix_time < end]:
                local = datetime.fromtimestamp(max(ends), UTC)
            else:
                break
            # The hour that repeats at the end of daylight saving time must not lead backwards.
            unix_time = max(local.replace(fold=fold).timestamp() for fold in (0, 1))
        return unix_time

    def has_zone_transition(self, start_time: float, end_time: float) -> bool:
        """Return whether the UTC offset of `time_zone` differs between the two Unix times."""
        start, end = (datetime.fromtimestamp(t, self._get_zone()) for t in (start_time, end_time))
        return start.utcoffset() != end.utcoffset()

    def _get_zone(self) -> tzinfo:
        return UTC if self.time_zone is None else ZoneInfo(self.time_zone)

    def _get_open_minutes(self) -> bytes:
        windows = tuple(each for each in self.maintenance if isinstance(each, str))
        return _compute_open_minutes(self.business_hours, windows)

    def _list_maintenance_periods(self) -> list[tuple[float, float]]:
        def convert_time(value: datetime) -> float:
            return value.replace(tzinfo=value.tzinfo or self._get_zone()).timestamp()

        return [
            (convert_time(each.start), convert_time(each.end))
            for each in self.maintenance
            if isinstance(each, MaintenancePeriod)
        ]


@cache
def _compute_open_minutes(business_hours: tuple[str, ...], maintenance: tuple[str, ...]) -> bytes:
    """Return 1 for each minute of two weeks from a Monday in which exports are due, and else 0."""
    minutes = _parse_windows("business_hours", business_hours or ("00:00-24:00",))
    minutes -= _parse_windows("maintenance", maintenance)
    return 2 * bytes(minute in minutes for minute in range(_MINUTES_PER_WEEK))


def _parse_windows(setting_name: str, windows: tuple[str, ...]) -> set[int]:
    """Return the minutes of the week, from Monday 00:00, that `windows` cover.

    A window without days applies to every day. One that ends before its start passes midnight.
    """
    minutes: set[int] = set()
    for window in windows:
        if not (match := _WINDOW_PATTERN.fullmatch(window.strip().lower())):
            raise ValueError(
                f'{setting_name} has {window!r}; use a window such as "Mon-Fri 08:00-18:00", '
                '"Sat 09:00-12:00" or "22:00-02:00"'
            )
        first_day = _WEEKDAYS.index(match[1] or "mon")
        last_day = _WEEKDAYS.index(match[2] or match[1] or "sun")
        start, end = (60 * int(each[:-3]) + int(each[-2:]) for each in match.group(3, 4))
        end += _MINUTES_PER_DAY * (end <= start)
        for day in range(first_day, first_day + (last_day - first_day) % 7 + 1):
            minutes |= {(day * _MINUTES_PER_DAY + m) % _MINUTES_PER_WEEK for m in range(start, end)}
    return minutes


class FeedObservation(NamedTuple):
    """What the client knows at an ingest, besides the rows."""

    time: float | None = None
    """The present time on the arrival clock. None in a process that does not follow the feed."""
    arrived_at: float | None = None
    """When the client first saw the newest part. None if it arrived while the client was down."""
    watermark: float | None = None
    """The data time up to which the source guarantees that all rows have been delivered."""
    schedule: FeedSchedule = FeedSchedule()


NO_OBSERVATION = FeedObservation()
