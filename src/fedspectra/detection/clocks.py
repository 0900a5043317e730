"""Compares each feed's progress with the consortium's, so that no decision needs a wall clock."""

from collections.abc import Iterable
from statistics import median_high, median_low

from msgspec.structs import replace

from fedspectra.protocol.base import Message
from fedspectra.protocol.evidence import SLOT_SECONDS, FeedStatus, Interval, Score

INITIAL_PERIOD = 3600
"""The export period that is assumed until one has been measured."""
MAX_ROUND_SECONDS = 3600
"""One report adds at most this much staleness, since a bank that was away may still be reading."""
MIN_SHIFT = 2700
"""A smaller change of a feed's offset is jitter of its export job."""
MAX_UNEXPLAINED_LEAD = 86_400
"""A feed that is further ahead than this and two of its longest pauses has jumped."""
MIN_NIGHT_SECONDS = 4 * 3600
"""A shorter jump forward is never taken for the hours in which a bank is closed."""
_DAY_SECONDS, _MAX_DATE_ERROR = 86_400, 5400
_PAUSE_COUNT, _SETTLED_PAUSE_COUNT = 5, 4
_JITTER, _OFFSET_STEP = 900, 60
_MIN_EARLY_DELIVERY_COUNT = 2
_MIN_STABLE_SECONDS, _MAX_OPENING_ERROR = 7200, 1800
_FAULTY, _HEALTHY = Score(2.0, rate=1.0), Score(-6.0)


class FeedClock(Message, frozen=True, kw_only=True, omit_defaults=True):
    """One feed's progress. Times are on the consortium's clock."""

    reported_at: int
    """The time at the start of the round of the last report."""
    delivered_at: int
    """The time at the end of the round of the last report that had new rows."""
    pauses: tuple[int, ...] = ()
    """The last times between such reports."""
    longest_pause: int = 0
    """The longest one, which fades by an hour a day."""
    early_delivery_count: int = 0
    """The further reports with new rows that ended at the time `delivered_at`."""
    latest_time: int | None = None
    """The bank's last `FeedStatus.latest_time`."""
    offset: int | None = None
    """The usual value of `latest_time` minus the consortium's clock, just after a delivery."""
    advances: tuple[int, ...] = ()
    """The last increases of `latest_time`."""
    phase_lead: int = 0
    """The part of `offset`, up to one export period, by which the feed delivers before the median
    feed. It counts for the consortium's time, which staggered exports could not move otherwise."""
    absorbed_lead: int = 0
    """How far `offset` has risen beyond `phase_lead` without a jump, as while the time stood."""
    lag: int = 0
    """How far the last delivery that was not shifted was behind `offset`."""
    jump: int = 0
    """The bank's last `FeedStatus.clock_jump`."""
    has_delivered: bool = False
    """Whether the last report had new rows, or was one that cannot be stale."""
    has_advanced: bool = False
    has_jumped: bool = False
    """Whether the last report changed `latest_time`, and `jump`."""
    is_shifted: bool = False
    """Whether the last delivery's offset differs from the usual one by its jump."""
    last_shift: int = 0
    """While `is_shifted`: that difference."""
    net_jump: int = 0
    """While `is_shifted`: the sum of the jumps from the one that began it, without routine ones."""
    interrupted_shift: int = 0
    """While `is_shifted`: the `last_shift` before a further jump back, such as a backfill."""
    absorbed_shift: int = 0
    """How far `offset` has followed the last jump forward that was not routine."""
    has_partial_shift: bool = False
    """The feed is ahead after a jump forward, and exports more often than the consortium's time
    advances. Only its last delivery before each advance shows the whole shift."""
    max_pause: int = 0
    """The bank's last `FeedStatus.max_pause`, if it had one."""
    has_passed_night: bool = False
    """The time rose by `MIN_NIGHT_SECONDS` between two reports since `latest_time` last changed.
    A change in the last report does not reset it yet."""
    has_routine_jump: bool = False
    """`jump` is a routine pause during which the time may have stood. Its shift is no evidence."""
    has_holiday_jump: bool = False
    """`jump` is too long for a routine pause, but leads from a closing time to an opening time.
    It is a wrong date, and not routine, while the time runs on without following it."""
    has_unconfirmed_lead: bool = False
    """The last delivery was implausibly far ahead. `offset` follows only if the next one is too."""
    shift_counted_at: int | None = None
    """The time of the last report that began a shift, or counted as evidence of it."""
    opening_time: int | None = None
    """The bank's timestamp at the end of its last routine jump. Its time of day rises by at most
    `SLOT_SECONDS` per jump."""
    jumped_at: int = 0
    """While `is_shifted`: the time at which the shift began, or `jump` last changed."""
    has_stable_lag: bool = False
    """The shift equaled a negative `net_jump` at `_MIN_STABLE_SECONDS` or more after `jumped_at`,
    and no later jump has changed it."""
    is_shift_latched: bool = False
    """Such a lag has vanished without a correction, as it does while the time stands. The clock
    stays shifted by `net_jump`, and `offset` follows the feed."""


def observe_feed(
    clock: FeedClock | None,
    feed: FeedStatus,
    has_delivered: bool,
    now: int,
    template: Interval,
) -> tuple[FeedClock, Interval | None]:
    """Return `clock` after a report at the consortium's time `now`, and the report's evidence.

    `template` has the bank's snapshot, and its data time as `start_time` and `end_time`.
    """
    previous = clock or FeedClock(reported_at=now, delivered_at=now)
    clock = replace(
        previous,
        reported_at=now,
        latest_time=feed.latest_time,
        jump=feed.clock_jump,
        has_delivered=has_delivered or feed.max_pause is None,
        has_advanced=previous.latest_time not in (None, feed.latest_time),
        has_jumped=previous.jump != feed.clock_jump,
    )
    pause = now - previous.delivered_at
    advance = (feed.latest_time or 0) - (previous.latest_time or 0)
    if clock.has_advanced and advance > 0:
        clock = replace(clock, advances=(*clock.advances, advance)[-_PAUSE_COUNT:])
    if feed.max_pause is not None:
        clock = replace(clock, max_pause=feed.max_pause)
    has_passed_night = now - previous.reported_at >= MIN_NIGHT_SECONDS or (
        previous.has_passed_night and not previous.has_advanced
    )
    clock = replace(clock, has_passed_night=has_passed_night)
    if clock.has_jumped:
        # The time may have stood for any part of a night, so `pause` does not measure it.
        is_night = has_passed_night or feed.has_usual_opening
        min_jump = max(MIN_NIGHT_SECONDS, 0 if is_night else 2 * pause)
        is_routine = min_jump <= clock.jump <= previous.max_pause and not feed.is_unusual_jump
        is_faulty = previous.is_shifted and not previous.has_routine_jump
        net_jump = is_faulty * clock.net_jump + (not is_routine) * clock.jump
        is_holiday = (
            MIN_NIGHT_SECONDS <= previous.max_pause < clock.jump
            and clock.jump >= _DAY_SECONDS + MIN_NIGHT_SECONDS
            and feed.has_usual_opening
            and not (feed.is_unusual_jump or is_faulty)
        )
        clock = replace(
            clock,
            has_routine_jump=is_holiday or (is_routine and not is_faulty),
            has_holiday_jump=is_holiday,
            net_jump=net_jump,
        )
        clock = _compare_opening_time(clock, previous)
    period = median_low(clock.pauses) if len(clock.pauses) > 1 else INITIAL_PERIOD
    if clock.has_delivered:
        is_faulty = clock.is_shifted and not (clock.has_routine_jump or previous.has_routine_jump)
        scores = {"feed_age": _HEALTHY, "clock_offset": _FAULTY if is_faulty else _HEALTHY}
        if is_faulty:
            # A backfill delivers any number of parts within one export period, and then returns.
            counted_at = clock.shift_counted_at
            is_due = counted_at is None or now - counted_at >= max(period - SLOT_SECONDS, 1)
            has_returned = clock.has_jumped and clock.jump * previous.jump <= 0
            weight = float(is_due and not has_returned)
            onset = template.start_time and (
                max(template.start_time, previous.latest_time or 0) - max(clock.jump, 0)
            )
            interval = replace(template, start_time=onset, weight=weight, scores=scores)
            return replace(clock, shift_counted_at=now if weight else counted_at), interval
        weight = max(min(pause, period) / SLOT_SECONDS, 1.0)
        return clock, replace(template, start_time=template.end_time, weight=weight, scores=scores)

    routine_pause = (feed.max_pause or 0) if feed.weekday_pause is None else feed.weekday_pause
    # A bank that has only dates cannot tell its routine pauses from its history.
    routine_pause = max(routine_pause, clock.longest_pause if feed.latest_time is None else 0)
    if previous.reported_at <= previous.delivered_at:
        # Among slower exports, the time advances in one step over several of this feed's periods.
        period *= 1 + clock.early_delivery_count
    time_step = now - previous.reported_at
    if clock.has_routine_jump and routine_pause < MIN_NIGHT_SECONDS <= time_step:
        # The time has only now passed the night after which this feed had already delivered.
        pause = max(previous.reported_at - previous.delivered_at, 0)
        clock = replace(clock, delivered_at=now - pause)
    elif routine_pause < MIN_NIGHT_SECONDS <= time_step:
        # This feed has delivered for a part of the night that the time has now passed.
        pause -= max(min(clock.absorbed_lead, time_step, pause), 0)
        clock = replace(clock, delivered_at=now - pause, absorbed_lead=0)
    elif MIN_NIGHT_SECONDS <= routine_pause < time_step and pause - time_step < routine_pause:
        # The time has passed a holiday or a weekend in one step, and this bank may open later.
        pause = min(pause, 2 * routine_pause // 3)
        clock = replace(clock, delivered_at=now - pause)
    if clock.latest_time is not None and clock.offset is not None:
        # The next export is due one period after the time that the last one has reached.
        lead = clock.latest_time - clock.offset - clock.delivered_at
        if not (clock.is_shifted and clock.has_routine_jump):
            lead = min(lead, 0)
        period += max(lead + clock.phase_lead, 0)
    overdue = min(pause - period - routine_pause, time_step, MAX_ROUND_SECONDS)
    if overdue <= 0:
        return clock, None
    return clock, replace(
        template,
        end_time=template.end_time and template.end_time + pause,
        weight=overdue / SLOT_SECONDS,
        scores={"feed_age": _FAULTY},
    )


def _compare_opening_time(clock: FeedClock, previous: FeedClock) -> FeedClock:
    """Return `clock`, whose `jump` differs from that of `previous`, with the opening it shows.

    The time does not measure a common night. So a stable lag outlasts a night only if the
    feed's first timestamp is as much earlier than its `opening_time`, modulo a day.
    """
    if clock.jump < MIN_NIGHT_SECONDS or previous.latest_time is None:
        is_latched = clock.is_shift_latched and abs(clock.net_jump) <= _JITTER
        return replace(clock, has_stable_lag=False, is_shift_latched=is_latched)
    opening_time = previous.latest_time + clock.jump
    if clock.has_stable_lag and clock.opening_time is not None:
        error = opening_time - clock.opening_time - previous.net_jump
        if (error + _MAX_OPENING_ERROR) % _DAY_SECONDS <= 2 * _MAX_OPENING_ERROR:
            return replace(clock, net_jump=previous.net_jump)
    clock = replace(clock, has_stable_lag=False)
    if clock.is_shift_latched:
        return replace(clock, is_shift_latched=False, has_routine_jump=True, net_jump=0)
    if clock.opening_time is not None:
        # After one late opening, as on a Saturday, the usual one must not look like a lag.
        delay = (opening_time - clock.opening_time) % _DAY_SECONDS
        if SLOT_SECONDS < delay < _DAY_SECONDS // 2:
            opening_time -= delay - SLOT_SECONDS
    return replace(clock, opening_time=opening_time) if clock.has_routine_jump else clock


def advance_time(now: int, clocks: Iterable[FeedClock]) -> int:
    """Return the consortium's time after a round whose contributors have `clocks`."""
    times: list[int] = []
    jumped_times: list[int] = []
    jumped_count = live_count = 0
    for clock in clocks:
        if clock.latest_time is None or clock.offset is None:
            continue
        time = clock.latest_time - clock.offset
        is_explained = clock.has_jumped and _is_explained_by_jump(clock, time - now)
        has_jumped = time - now >= MIN_SHIFT and (
            clock.is_shifted or is_explained or _is_implausible_lead(clock, time - now)
        )
        jumped_count += has_jumped
        if not clock.is_shifted:
            (jumped_times if has_jumped else times).append(time + clock.phase_lead)
            is_live = clock.has_advanced or now - clock.delivered_at <= INITIAL_PERIOD
            live_count += is_live and not has_jumped
        elif clock.has_holiday_jump and has_jumped:
            jumped_times.append(time + clock.phase_lead)
    # The time never goes back, so it follows a jump only if most of the live feeds have made it.
    if jumped_count > live_count:
        times += jumped_times
    return max(median_high(times), now) if times else now


def _is_explained_by_jump(clock: FeedClock, shift: int) -> bool:
    return abs(shift - clock.jump) < abs(shift) / 3


def _is_shifted(clock: FeedClock, shift: int, pause: int) -> bool:
    """Return whether a delivery is shifted, whose offset differs by `shift` from the usual one,
    and which came `pause` seconds after the previous one."""
    # A shifted clock's offset does not follow the time, so a correction can leave a difference.
    has_moved = abs(shift - clock.last_shift - clock.jump) <= abs(clock.jump) / 2
    is_undone = clock.has_jumped and not clock.has_routine_jump and abs(clock.net_jump) <= _JITTER
    if clock.is_shifted and is_undone and has_moved:
        return False
    # The first deliveries may all have been late, so their offset is not yet the usual one.
    has_jumped = clock.has_jumped and len(clock.pauses) >= _SETTLED_PAUSE_COUNT
    if clock.has_jumped and not has_jumped:
        # An offset that is too low cannot explain a lag, but can leave a lead after the return.
        max_error = max(INITIAL_PERIOD, -shift / 3)
        if max(clock.jump, shift) <= -MIN_SHIFT and abs(shift - clock.jump) <= max_error:
            return True
        if clock.last_shift < 0 <= clock.jump:
            return False
        if clock.jump < 0 < clock.last_shift and abs(shift) <= INITIAL_PERIOD:
            return False
        if _is_early_shift_forward(clock, shift):
            return True
    period = median_low(clock.pauses or (0,))
    # The jump that the bank measures includes a pause without a backlog. Forward, a lost long
    # export that is followed by an early one would fit that too.
    includes_pause = (
        shift * clock.jump > 0
        and (shift < 0 or period <= _JITTER)
        and abs(shift + max(pause - period, 0) - clock.jump) < abs(shift) / 3
    )
    # `offset` is that of the earliest deliveries, so a later one shows less than a jump forward.
    lag = min(max(clock.jump - shift, 0), max(clock.lag, clock.phase_lead)) if shift > 0 else 0
    is_explained = has_jumped and (_is_explained_by_jump(clock, shift + lag) or includes_pause)
    # After a jump to the true time, the order of long exports can still leave one period.
    # That order also doubles some pauses, and with them their median.
    has_returned = (
        clock.is_shifted
        and clock.has_jumped
        and (abs(clock.last_shift) - abs(shift) >= MIN_SHIFT or (shift < 0 and not clock.jump))
        and any(abs(abs(shift) - each) <= _JITTER for each in (period, min(clock.pauses or (0,))))
    )
    is_resumed = clock.interrupted_shift and abs(shift - clock.interrupted_shift) <= _JITTER
    if has_returned and not (is_resumed and not clock.jump):
        return False
    if clock.has_partial_shift and (clock.is_shifted or _is_explained_by_jump(clock, shift)):
        return True
    if abs(shift) >= MIN_SHIFT and (clock.is_shifted or is_explained):
        return True
    # The order in which long exports are reported changes `shift` by up to one period.
    is_within_period = (
        period > _JITTER
        and abs(clock.jump) >= MIN_SHIFT
        and abs(shift - clock.jump) <= period + SLOT_SECONDS
        and (shift if clock.jump > 0 else -shift) > _JITTER
    )
    if clock.is_shifted:
        return is_within_period and not clock.has_jumped
    # Missing rows are a jump forward too, but do not shift the clock.
    return is_within_period and has_jumped and clock.jump < 0


def _is_early_shift_forward(clock: FeedClock, shift: int) -> bool:
    """Return whether a new jump before `_SETTLED_PAUSE_COUNT` pauses explains a positive `shift`.

    The delivery before it must have kept the time's pace. Otherwise it may have been a part of the
    history, and the jump the gap between that and the live rows.
    """
    if len(clock.advances) < 3 or not clock.pauses:
        return False
    time_step = max(clock.pauses)
    max_error = time_step if time_step > _JITTER else 0
    return (
        clock.advances[-2] <= time_step + _JITTER
        and min(shift, clock.jump) >= MIN_SHIFT + max_error
        and abs(shift - clock.jump) <= max(max_error, shift / 3)
    )


def _has_partial_shift(clock: FeedClock, shift: int, pause: int, early_count: int) -> bool:
    """Return `FeedClock.has_partial_shift` after a delivery with `shift` and `pause`.

    `early_count` is the larger `early_delivery_count` of those before and after the delivery.
    """
    if shift <= 0 or clock.jump < MIN_SHIFT:
        return False
    if not clock.has_jumped:
        return clock.has_partial_shift and (clock.is_shifted or not pause)
    return (
        not clock.is_shifted
        and early_count >= _MIN_EARLY_DELIVERY_COUNT
        and len(clock.pauses) >= _SETTLED_PAUSE_COUNT
        and median_low(clock.pauses) > _JITTER
        and abs(shift - clock.jump) < median_low(clock.pauses)
    )


def _is_implausible_lead(clock: FeedClock, lead: int) -> bool:
    """Return whether `lead` is a jump, although the bank reports none for a part of a few rows."""
    is_settled = len(clock.pauses) >= _SETTLED_PAUSE_COUNT
    return is_settled and lead > MAX_UNEXPLAINED_LEAD + 2 * clock.longest_pause


def align_clock(clock: FeedClock, now: int) -> FeedClock:
    """Return a contributor's `clock`, compared with the time `now` at the end of its round."""
    earlier_pauses, pause = clock.pauses, now - clock.delivered_at
    early_count = clock.early_delivery_count + (not pause)
    if clock.has_delivered and not pause:
        clock = replace(clock, early_delivery_count=clock.early_delivery_count + 1)
    elif clock.has_delivered:
        clock = replace(
            clock,
            delivered_at=now,
            early_delivery_count=0,
            pauses=clock.pauses if clock.is_shifted else (*clock.pauses, pause)[-_PAUSE_COUNT:],
            longest_pause=max(clock.longest_pause - pause // 24, pause),
        )
    if clock.latest_time is None or not clock.has_advanced:
        return clock
    if clock.offset is None:
        return replace(clock, offset=clock.latest_time - now)
    shift = clock.latest_time - now - clock.offset
    if clock.is_shift_latched:
        if abs(clock.net_jump) <= _JITTER:
            return _move_offset(clock, shift, shift)
        if _is_lag_uncorrected(clock):
            return _latch_shift(clock, shift)
        clock = replace(clock, is_shift_latched=False)
    is_reopened = clock.is_shifted or clock.has_jumped or clock.has_passed_night
    shift_duration = now - (clock.shift_counted_at or 0)
    is_final = clock.is_shifted and not clock.has_jumped and shift_duration >= MIN_NIGHT_SECONDS
    if is_reopened and clock.has_holiday_jump:
        if shift < _DAY_SECONDS / 2:
            return _move_offset(replace(clock, has_routine_jump=True), shift, shift)
        # A lead of whole days shows that the time has already measured the night.
        if is_final or (shift + _MAX_DATE_ERROR) % _DAY_SECONDS <= 2 * _MAX_DATE_ERROR:
            clock = replace(clock, has_routine_jump=False)
    elif is_reopened and clock.has_routine_jump and (is_final or 2 * shift < clock.jump):
        # The time has followed the banks that open later, or will not follow them any more.
        return _move_offset(clock, shift, shift)
    is_continuous = not (clock.is_shifted or clock.has_jumped)
    if clock.has_passed_night and is_continuous and shift <= -MIN_SHIFT:
        # A feed without a night has absorbed the hours that the time has now made up.
        return _move_offset(clock, shift, shift)
    is_frequent = median_low(clock.pauses or (INITIAL_PERIOD,)) <= _JITTER
    if is_continuous and is_frequent and min(clock.absorbed_lead, -shift, pause) >= MIN_SHIFT:
        # The other feeds have made up a common delay.
        return _move_offset(clock, shift, max(shift, -clock.absorbed_lead))
    if clock.has_jumped and not clock.has_routine_jump:
        absorbed_shift, clock = clock.absorbed_shift, replace(clock, absorbed_shift=0)
        # The correction of a shift that was taken for the feed's usual offset is no fault.
        is_undone = abs(clock.jump + absorbed_shift) <= max(absorbed_shift / 3, clock.phase_lead)
        if is_undone and min(absorbed_shift, -clock.jump) >= MIN_SHIFT and not clock.is_shifted:
            return _move_offset(clock, shift, -absorbed_shift)
    clock = replace(clock, has_partial_shift=_has_partial_shift(clock, shift, pause, early_count))
    if _is_shifted(clock, shift, pause):
        interrupted_shift = clock.interrupted_shift
        if clock.is_shifted and clock.has_jumped:
            is_interrupted = clock.jump < 0 and shift <= -abs(clock.last_shift) - MIN_SHIFT
            interrupted_shift = (interrupted_shift or clock.last_shift) if is_interrupted else 0
        # The parts of a backfill do not show the export period.
        counted_at = clock.shift_counted_at if clock.is_shifted else clock.reported_at
        return replace(
            _track_stable_lag(clock, shift, now),
            is_shifted=True,
            last_shift=shift,
            interrupted_shift=interrupted_shift,
            pauses=earlier_pauses,
            shift_counted_at=counted_at,
        )
    if _is_lag_uncorrected(clock):
        return _latch_shift(clock, shift)
    if _is_implausible_lead(clock, shift) and not clock.has_unconfirmed_lead:
        return replace(clock, has_unconfirmed_lead=True)
    # A feed can be late for a while, but not early. Following jitter would let all offsets drift.
    step = 0 if abs(shift) <= _JITTER or clock.has_partial_shift else max(shift, -_OFFSET_STEP)
    if clock.jump >= MIN_SHIFT and not clock.has_routine_jump:
        clock = replace(clock, absorbed_shift=min(max(clock.absorbed_shift + step, 0), clock.jump))
    return _move_offset(clock, shift, step)


def _track_stable_lag(clock: FeedClock, shift: int, now: int) -> FeedClock:
    """Return `clock` with `jumped_at` and `has_stable_lag` after a delivery that is shifted."""
    if clock.has_jumped or not clock.is_shifted:
        return replace(clock, jumped_at=now)
    is_stable = (
        clock.opening_time is not None
        and now - clock.jumped_at >= _MIN_STABLE_SECONDS
        and clock.net_jump <= -MIN_SHIFT
        # No opening time shows the end of a lag of whole days.
        and (clock.net_jump + MIN_SHIFT) % _DAY_SECONDS > 2 * MIN_SHIFT
        and abs(shift - clock.net_jump) <= _JITTER
    )
    return replace(clock, has_stable_lag=clock.has_stable_lag or is_stable)


def _is_lag_uncorrected(clock: FeedClock) -> bool:
    """Return whether `clock` has a stable lag, and delivered no backlog or unreported jump."""
    advances = clock.advances or (0,)
    is_usual = clock.has_jumped or advances[-1] <= median_high(advances) + _JITTER
    return clock.has_stable_lag and is_usual


def _latch_shift(clock: FeedClock, shift: int) -> FeedClock:
    """Return the shifted `clock` with the `offset` that turns `shift` into its `net_jump`."""
    assert clock.offset is not None
    offset = clock.offset + shift - clock.net_jump
    return replace(clock, is_shift_latched=True, last_shift=clock.net_jump, offset=offset)


def _move_offset(clock: FeedClock, shift: int, step: int) -> FeedClock:
    """Return `clock` unshifted, after a delivery with `shift` that moves `offset` by `step`."""
    assert clock.offset is not None
    # The largest advance may be a backlog, and the small ones further files of an export.
    export_period = max(sorted(clock.advances)[:-1], default=0)
    phase_lead = min(max(clock.phase_lead + step, 0), export_period)
    is_continuous = not (clock.is_shifted or clock.has_jumped)
    absorbed_lead = clock.absorbed_lead + step - max(phase_lead - clock.phase_lead, 0)
    return replace(
        clock,
        is_shifted=False,
        last_shift=0,
        interrupted_shift=0,
        has_unconfirmed_lead=False,
        jumped_at=0,
        has_stable_lag=False,
        is_shift_latched=False,
        offset=clock.offset + step,
        lag=max(step - shift, 0),
        phase_lead=phase_lead,
        absorbed_lead=max(absorbed_lead, 0) if is_continuous else 0,
    )
