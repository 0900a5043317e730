"""Silent feeds and shifted timestamps, from the times that each bank has observed and published."""

import msgspec

from fedspectra.detection.incidents import Finding
from fedspectra.detection.parameters import PARAMETERS
from fedspectra.protocol.evidence import ClockOffset, Deadlines, FeedStatus, Score

CONCLUSIVE_WEIGHT = 288.0
"""With this weight, one of the scores below raises or ends an alarm under every policy."""
_FAULTY, _HEALTHY = Score(2.0, rate=1.0), Score(-6.0)
_PREVIOUS_OFFSET_SECONDS = 7 * 86_400


class Expected(msgspec.Struct, frozen=True, tag=True):
    """The next delivery is due by the last `deadlines` that the bank has published."""

    deadlines: Deadlines


class Excused(msgspec.Struct, frozen=True, tag=True):
    """An operator has accepted the silence, so nothing is due until after the next delivery."""


DeliveryState = Expected | Excused


class Aligned(msgspec.Struct, frozen=True, tag=True, omit_defaults=True):
    """The timestamps are right at `offset`."""

    offset: ClockOffset
    previous_seconds: int | None = None
    previous_until: int = 0
    """The offset before the last change, and the observed time until which it is right too."""


class Shifted(msgspec.Struct, frozen=True, tag=True):
    """The timestamps are wrong until their offset returns to `reference_seconds`."""

    reference_seconds: int | None
    """None for an alarm of earlier rules, which the next jump ends."""


ClockState = Aligned | Shifted


def observe_delivery(
    state: DeliveryState | None, feed: FeedStatus, has_delivered: bool, is_refused: bool = False
) -> tuple[DeliveryState | None, Score | None]:
    """Return `state` after a report of `feed`, and the score of `feed_age` if there is one.

    `has_delivered` says whether the report had a scored slot of the stream that was counted.
    `is_refused` says whether the client has set aside parts of the transfers.
    """
    if feed.is_suspended:
        return None, _HEALTHY
    if has_delivered:
        state = None
    if feed.deadlines and not isinstance(state, Excused):
        state = Expected(feed.deadlines)
    if (
        isinstance(state, Expected)
        and feed.observed_at is not None
        # A holiday explains a silent feed, but no invalid parts.
        and (feed.observed_at >= state.deadlines.missed_at or (is_refused and feed.is_silent))
    ):
        return state, _FAULTY
    return state, _HEALTHY if has_delivered else None


def find_silence(state: DeliveryState | None, feed: FeedStatus, snapshot: int) -> Finding | None:
    """Return the finding of an overdue delivery, or None. It lowers trust and opens nothing."""
    if not isinstance(state, Expected) or feed.observed_at is None:
        return None
    overdue_at, missed_at = state.deadlines.overdue_at, state.deadlines.missed_at
    if not overdue_at < feed.observed_at < missed_at:
        return None
    seconds = feed.observed_at - overdue_at
    trust = min(1.5 - seconds / PARAMETERS.half_trust_silence, 1.0)
    return Finding(
        kind="stale",
        level=seconds / (missed_at - overdue_at),
        trust=max(trust, PARAMETERS.min_dip_trust),
        is_alarmed=False,
        is_recovering=False,
        rate=1.0,
        evidence={},
        first_snapshot=snapshot,
    )


def observe_clock(
    state: ClockState | None, feed: FeedStatus
) -> tuple[ClockState | None, Score | None]:
    """Return `state` after a report of `feed`, and the score of `clock_offset` if there is one."""
    if (offset := feed.clock_offset) is None or feed.observed_at is None:
        return state, None

    def has_offset(seconds: int | None) -> bool:
        return seconds is not None and abs(offset.seconds - seconds) < PARAMETERS.min_clock_shift

    match state:
        case None:
            return Aligned(offset), _HEALTHY
        case Shifted(None) if offset.jump_time is not None:
            return Aligned(offset), _HEALTHY
        case Shifted(reference_seconds):
            return (
                (Aligned(offset), _HEALTHY) if has_offset(reference_seconds) else (state, _FAULTY)
            )
        case Aligned(last, previous_seconds, previous_until):
            if has_offset(last.seconds):
                return Aligned(offset, previous_seconds, previous_until), _HEALTHY
            has_returned = has_offset(previous_seconds) and feed.observed_at <= previous_until
            if has_returned:
                return Aligned(offset), _HEALTHY
            if offset.jump_time in (None, last.jump_time):
                until = feed.observed_at + _PREVIOUS_OFFSET_SECONDS
                return Aligned(offset, last.seconds, until), _HEALTHY
            return Shifted(last.seconds), _FAULTY
