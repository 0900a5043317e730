"""The standardized scores that the detector accumulates, and the cursor that counts each once."""

from typing import Annotated

from msgspec import Meta

from fedspectra.protocol.base import Message

SLOT_SECONDS = 300
"""The unit of accumulation, in the data's own time."""
HOUR_SECONDS, DAY_SECONDS = 3600, 86_400
SLOTS_PER_DAY = DAY_SECONDS // SLOT_SECONDS
HOURS_PER_WEEK = 168
EPOCH_HOUR_OF_WEEK = 72
"""The hours from Monday 00:00 to Unix time 0, which is a Thursday."""
MAX_CORRECTION_COUNT = 64
MAX_INTERVAL_COUNT = 24
MAX_DATA_TIME = 10**12

STREAM_SOURCE = "stream"
"""The source of the evidence about appended transfers."""
APPEND_SOURCE = "append"
"""The same at a bank without time slots, where each append is one interval."""

DataTime = Annotated[int, Meta(ge=-MAX_DATA_TIME, le=MAX_DATA_TIME)]
"""Unix seconds on the clock of the bank's timestamps."""
Name = Annotated[str, Meta(max_length=64)]


def round_time(time: float) -> int:
    """Round `time` to a slot. The second of a part's last row would tell the rate of rows."""
    return SLOT_SECONDS * round(time / SLOT_SECONDS)


class Score(Message, frozen=True, array_like=True, omit_defaults=True):
    """One statistic in one interval."""

    deviation: Annotated[float, Meta(ge=-1e6, le=1e6)]
    """Residual over its standard error. A fault makes it positive."""
    standard_error: Annotated[float, Meta(ge=0, le=1e6)] = 0.0
    """The fault rate that would give a deviation of 1, to a power of 2; 0 if it is unknown."""
    rate: Annotated[float, Meta(ge=0, le=1)] = 0.0
    """Estimated fault rate. 0 stands for `deviation * standard_error`."""
    age: Annotated[int, Meta(ge=0, le=10**6)] = 0
    """The number of slots by which the estimated onset precedes the interval."""


class Interval(Message, frozen=True, kw_only=True, omit_defaults=True):
    """The scores of consecutive rows: usually those of one slot."""

    token: Name
    """Identifies the end of this interval in its source's log."""
    snapshot: Annotated[int, Meta(ge=0, lt=1 << 31)]
    """Sequence number of the snapshot that delivered its first row."""
    start_time: DataTime | None = None
    end_time: DataTime | None = None
    weight: Annotated[float, Meta(ge=0, le=SLOTS_PER_DAY)] = 1.0
    """Number of slots for which the scores count."""
    scores: dict[Name, Score] = {}
    has_unknown_onset: bool = False
    """Its fault spans all the rows that were compared, so it may have begun before them."""


class Evidence(Message, frozen=True, kw_only=True, omit_defaults=True):
    """One source's intervals since the last cursor that it saw, oldest first."""

    previous_token: Name | None = None
    """Token of the interval before the first of `intervals`."""
    intervals: Annotated[tuple[Interval, ...], Meta(max_length=MAX_INTERVAL_COUNT)] = ()


class Cursor(Message, frozen=True, array_like=True):
    """The end of the last interval that the detector has counted."""

    token: Name
    time: DataTime | None
    """Counting resumes after this time if the source no longer knows `token`."""


class Correction(Message, frozen=True, array_like=True):
    """A closed incident, named by its times, whose rows the bank has replaced or completed."""

    started_at: DataTime
    ended_at: DataTime
    remaining_share: Annotated[float, Meta(ge=0, le=1)]
    """The share of its faulty rows that is left."""


class HourRange(Message, frozen=True, array_like=True):
    """The hours `start:stop` of each week, from Monday 00:00 on the clock of the timestamps."""

    start: Annotated[int, Meta(ge=0, le=HOURS_PER_WEEK)]
    stop: Annotated[int, Meta(ge=0, le=HOURS_PER_WEEK)]


class Deadlines(Message, frozen=True, array_like=True):
    """When the next delivery is due, on the clock of `FeedStatus.observed_at`."""

    overdue_at: DataTime
    """From then on the feed is silent, which lowers trust."""
    missed_at: DataTime
    """From then on the silence is a `stale` incident."""


class ClockOffset(Message, frozen=True, array_like=True):
    """How the timestamps of the live rows relate to their arrival times."""

    seconds: DataTime
    """The steady value of a delivery's last timestamp minus its arrival time."""
    jump_time: DataTime | None = None
    """The last timestamp before the latest discontinuity that changed `seconds`."""


class FeedStatus(
    Message, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=False
):
    """The extent and the timing of a stream of part files. The decoder drops retired fields."""

    window_start: DataTime
    """Time of the oldest rows in the graph."""
    latest_time: DataTime | None = None
    """Time of the latest live rows. None if the timestamps are dates."""
    is_suspended: bool = False
    """No delivery is due, as after a full export, or while delivered rows wait for a fit."""
    observed_at: DataTime | None = None
    """The Unix time of the report on the client's clock. None until its first ingest has ended."""
    deadlines: Deadlines | None = None
    clock_offset: ClockOffset | None = None
    """Each is None while the client has not observed enough deliveries."""
    has_baseline: bool = True
    """False while the history is too short for the statistics that need a baseline."""
    corrections: Annotated[tuple[Correction, ...], Meta(max_length=MAX_CORRECTION_COUNT)] = ()
    closed_hours: Annotated[tuple[HourRange, ...], Meta(max_length=HOURS_PER_WEEK // 2)] = ()
    """The hours in which the bank has no rows. They do not count for the faulty share."""

    @property
    def is_silent(self) -> bool:
        """Whether the next delivery was overdue at `observed_at`."""
        if self.is_suspended or self.deadlines is None or self.observed_at is None:
            return False
        return self.observed_at > self.deadlines.overdue_at + 2 * SLOT_SECONDS
