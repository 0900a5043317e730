"""The section "Clocks" of docs/weighting.md."""

import statistics
from dataclasses import dataclass, field

FAULTY, HEALTHY = [2, 0, 1], [-6, 0, 0]


@dataclass
class Clock:
    reported_at: int
    delivered_at: int
    pauses: list[int] = field(default_factory=list)
    longest_pause: int = 0
    early_count: int = 0
    feed: dict = field(default_factory=dict)
    previous_feed: dict = field(default_factory=dict)
    has_delivered: bool = False
    offset: int | None = None
    advances: list[int] = field(default_factory=list)
    phase: int = 0
    absorbed_lead: int = 0
    lag: int = 0
    absorbed_shift: int = 0
    has_passed_night: bool = False
    is_shifted: bool = False
    last_shift: int = 0
    net_jump: int = 0
    interrupted_shift: int = 0
    is_partial: bool = False
    max_pause: int = 0
    is_routine: bool = False
    has_holiday_jump: bool = False
    is_waiting: bool = False
    shift_counted_at: int | None = None
    opening_time: int | None = None
    jumped_at: int = 0
    has_stable_lag: bool = False
    is_shift_latched: bool = False

    def observe_feed(
        self, feed: dict, has_delivered: bool, now: int, interval: dict
    ) -> dict | None:
        """Return `interval` with the report's weight and scores, or None if it is no evidence."""
        pause, absence = now - self.delivered_at, now - self.reported_at
        times = {each.get("latest_time") for each in (self.previous_feed, self.feed)}
        has_advanced = len(times) == 2 and self.previous_feed.get("latest_time") is not None
        self.previous_feed, self.feed, self.reported_at = self.feed, feed, now
        self.has_delivered = has_delivered or feed.get("max_pause") is None
        period = statistics.median_low(self.pauses) if len(self.pauses) >= 2 else 3600
        was_routine, jump = self.is_routine, feed.get("clock_jump", 0)
        self.has_passed_night = absence >= 14_400 or (self.has_passed_night and not has_advanced)
        if jump != self.previous_feed.get("clock_jump", 0):
            is_night = 14_400 <= jump <= self.max_pause and not feed.get("is_unusual_jump")
            is_night &= self.has_passed_night or feed.get("has_usual_opening") or jump >= 2 * pause
            self.has_holiday_jump = bool(
                14_400 <= self.max_pause < jump
                and jump >= 100_800
                and feed.get("has_usual_opening")
                and not feed.get("is_unusual_jump")
                and (was_routine or not self.is_shifted)
            )
            self.is_routine = is_night and (was_routine or not self.is_shifted)
            self.is_routine = self.is_routine or self.has_holiday_jump
            earlier_net_jump = self.net_jump
            self.net_jump *= self.is_shifted and not was_routine
            self.net_jump += 0 if is_night else jump
            self.compare_opening_time(jump, earlier_net_jump)
        earlier, later = (each.get("latest_time") for each in (self.previous_feed, feed))
        if None not in (earlier, later) and later > earlier:
            self.advances = [*self.advances, later - earlier][-5:]
        self.max_pause = self.max_pause if feed.get("max_pause") is None else feed["max_pause"]
        if self.has_delivered and self.is_shifted and not (was_routine or self.is_routine):
            start_time = interval["start_time"]
            start_time = start_time and max(start_time, self.previous_feed.get("latest_time") or 0)
            last = self.shift_counted_at
            jump, earlier = (each.get("clock_jump", 0) for each in (feed, self.previous_feed))
            is_same_sign = jump == earlier or jump * earlier > 0
            weight = int(is_same_sign and (last is None or now - last >= max(period - 300, 1)))
            self.shift_counted_at = now if weight else last
            return interval | {
                "scores": {"feed_age": HEALTHY, "clock_offset": FAULTY},
                "weight": weight,
                "start_time": start_time and start_time - max(feed.get("clock_jump", 0), 0),
            }
        if self.has_delivered:
            return interval | {
                "scores": {"feed_age": HEALTHY, "clock_offset": HEALTHY},
                "weight": max(min(pause, period) / 300, 1),
                "start_time": interval["end_time"],
            }
        routine = feed["max_pause"] if feed.get("weekday_pause") is None else feed["weekday_pause"]
        routine = max(routine, self.longest_pause * (feed.get("latest_time") is None))
        period *= 1 + self.early_count * (absence >= pause)
        if self.is_routine and routine < 14_400 <= absence:
            self.delivered_at = min(self.delivered_at + absence, now)
        elif routine < 14_400 <= absence:
            self.delivered_at += max(min(self.absorbed_lead, absence, pause), 0)
            self.absorbed_lead = 0
        elif 14_400 <= routine < absence and pause - absence < routine:
            self.delivered_at = max(self.delivered_at, now - 2 * routine // 3)
        pause = now - self.delivered_at
        if self.read_time() is not None:
            lead = self.read_time() - self.delivered_at
            lead = lead if self.is_shifted and self.is_routine else min(lead, 0)
            period += max(self.phase + lead, 0)
        if (overdue := min(pause - period - routine, absence, 3600)) <= 0:
            return None
        end_time = interval["end_time"] and interval["end_time"] + pause
        return interval | {
            "scores": {"feed_age": FAULTY},
            "weight": overdue / 300,
            "end_time": end_time,
        }

    def compare_opening_time(self, jump: int, earlier_net_jump: int) -> None:
        closing_time = self.previous_feed.get("latest_time")
        if jump < 14_400 or closing_time is None:
            self.has_stable_lag = False
            self.is_shift_latched &= abs(self.net_jump) <= 900
            return
        if self.has_stable_lag:
            error = closing_time + jump - self.opening_time - earlier_net_jump
            self.has_stable_lag = abs(error - 86_400 * round(error / 86_400)) <= 1800
        if self.has_stable_lag:
            self.net_jump = earlier_net_jump
        elif self.is_shift_latched:
            self.is_shift_latched, self.is_routine, self.net_jump = False, True, 0
        elif self.is_routine:
            opening_time = closing_time + jump
            delay = (opening_time - (self.opening_time or opening_time)) % 86_400
            self.opening_time = opening_time - (delay - 300) * (300 < delay < 43_200)

    def latch_shift(self, shift: int) -> None:
        self.is_shifted, self.is_shift_latched, self.last_shift = True, True, self.net_jump
        self.offset += shift - self.net_jump

    def read_time(self) -> int | None:
        if None in (self.feed.get("latest_time"), self.offset):
            return None
        return self.feed["latest_time"] - self.offset

    def has_jumped_ahead(self, now: int) -> bool:
        lead, jump = self.read_time() - now, self.feed.get("clock_jump", 0)
        is_new = jump != self.previous_feed.get("clock_jump", 0)
        if len(self.pauses) >= 4 and lead > 86_400 + 2 * self.longest_pause:
            return True
        return lead >= 2700 and (self.is_shifted or (is_new and abs(lead - jump) < lead / 3))

    def is_live(self, now: int) -> bool:
        has_advanced = self.previous_feed.get("latest_time") not in (None, self.feed["latest_time"])
        return not self.is_shifted and (has_advanced or now - self.delivered_at <= 3600)

    def align_offset(self, now: int) -> None:
        earlier_pauses, pause = self.pauses, now - self.delivered_at
        early_count = self.early_count + (pause == 0)
        if self.has_delivered:
            self.early_count = 0 if pause else self.early_count + 1
        if self.has_delivered and pause > 0:
            self.delivered_at = now
            self.pauses = self.pauses if self.is_shifted else [*self.pauses, pause][-5:]
            self.longest_pause = max(self.longest_pause - pause // 24, pause)
        times = {feed.get("latest_time") for feed in (self.previous_feed, self.feed)}
        if len(times - {None}) < 2:
            return
        if self.offset is None:
            self.offset = self.feed["latest_time"] - now
            return
        shift, jump = self.feed["latest_time"] - now - self.offset, self.feed.get("clock_jump", 0)
        is_changed = jump != self.previous_feed.get("clock_jump", 0)
        advances = self.advances or [0]
        is_usual = is_changed or advances[-1] <= statistics.median_high(advances) + 900
        is_uncorrected = self.has_stable_lag and is_usual
        if self.is_shift_latched and abs(self.net_jump) <= 900:
            self.move_offset(shift, shift)
            return
        if self.is_shift_latched and is_uncorrected:
            self.latch_shift(shift)
            return
        self.is_shift_latched = False
        if self.is_shifted or is_changed or self.has_passed_night:
            is_held = self.is_shifted and not is_changed
            has_expired = is_held and now - self.shift_counted_at >= 14_400
            if self.has_holiday_jump and shift >= 43_200:
                is_wrong_date = abs(shift - 86_400 * round(shift / 86_400)) <= 5400
                self.is_routine = self.is_routine and not (has_expired or is_wrong_date)
            elif self.has_holiday_jump or (self.is_routine and (has_expired or shift < jump / 2)):
                self.is_routine = True
                self.move_offset(shift, shift)
                return
        if self.has_passed_night and shift <= -2700 and not (self.is_shifted or is_changed):
            self.move_offset(shift, shift)
            return
        has_caught_up = min(self.absorbed_lead, -shift, pause) >= 2700
        is_frequent = self.pauses and statistics.median_low(self.pauses) <= 900
        if has_caught_up and is_frequent and not (self.is_shifted or is_changed):
            self.move_offset(shift, max(shift, -self.absorbed_lead))
            return
        if is_changed and not self.is_routine:
            absorbed, self.absorbed_shift = self.absorbed_shift, 0
            is_large = absorbed >= 2700 and jump <= -2700 and not self.is_shifted
            if is_large and abs(jump + absorbed) <= max(absorbed / 3, self.phase):
                self.move_offset(shift, -absorbed)
                return
        has_jumped = is_changed and len(self.pauses) >= 4
        whole = min(jump, shift + max(self.lag, self.phase)) if 0 < shift < jump else shift
        is_explained = has_jumped and abs(whole - jump) < abs(whole) / 3
        period = statistics.median_low(self.pauses) if self.pauses else 0
        if has_jumped and shift * jump > 0 and (shift < 0 or period <= 900):
            is_explained |= abs(shift + max(pause - period, 0) - jump) < abs(shift) / 3
        is_near = period > 900 and abs(jump) >= 2700 and abs(shift - jump) <= period + 300
        is_near = is_near and abs(shift) > 900 and shift * jump > 0
        is_kept = self.is_shifted and jump == self.previous_feed.get("clock_jump", 0)
        is_new = not self.is_shifted and has_jumped and jump < 0
        is_large = abs(shift) >= 2700 and (self.is_shifted or is_explained)
        is_smaller = abs(shift) + 2700 <= abs(self.last_shift) or shift < jump == 0
        distance = min(abs(abs(shift) - each) for each in (period, min(self.pauses, default=0)))
        if is_changed:
            is_frequent = early_count >= 2 and len(self.pauses) >= 4 and period > 900
            self.is_partial = is_frequent and not self.is_shifted and abs(shift - jump) < period
        elif pause and not self.is_shifted:
            self.is_partial = False
        self.is_partial &= shift > 0 and jump >= 2700
        is_large |= self.is_partial and (self.is_shifted or abs(shift - jump) < shift / 3)
        interrupted = self.interrupted_shift
        is_resumed = jump == 0 and interrupted != 0 and abs(shift - interrupted) <= 900
        if self.is_shifted and not is_kept and is_smaller and distance <= 900 and not is_resumed:
            is_large = False
        if is_changed and len(self.pauses) < 4:
            if self.pauses and len(self.advances) >= 3:
                error = (longest := max(self.pauses)) * (longest > 900)
                is_large |= (
                    self.advances[-2] <= longest + 900
                    and min(shift, jump) >= 2700 + error
                    and abs(shift - jump) <= max(error, shift / 3)
                )
            is_large &= not (self.is_shifted and jump < 0 < self.last_shift and abs(shift) <= 3600)
            is_large |= max(jump, shift) <= -2700 and abs(shift - jump) <= max(3600, -shift / 3)
            is_large &= not (self.is_shifted and self.last_shift < 0 and jump >= 0)
        if self.is_shifted and is_changed:
            has_moved = abs(shift - self.last_shift - jump) <= abs(jump) / 2
            is_large &= not (has_moved and abs(self.net_jump) <= 900 and not self.is_routine)
            is_further = jump < 0 and shift + 2700 <= -abs(self.last_shift)
            self.interrupted_shift = (interrupted or self.last_shift) * is_further
        self.last_shift, was_shifted = shift, self.is_shifted
        if not self.is_shifted and (is_large or (is_near and is_new)):
            self.shift_counted_at = self.reported_at
        self.is_shifted = is_large or (is_near and (is_kept or is_new))
        if self.is_shifted:
            self.pauses = earlier_pauses
            if is_changed or not was_shifted:
                self.jumped_at = now
            elif self.opening_time is not None and now - self.jumped_at >= 7200:
                is_lag = self.net_jump <= -2700 and (self.net_jump + 2700) % 86_400 > 5400
                self.has_stable_lag |= is_lag and abs(shift - self.net_jump) <= 900
            return
        if is_uncorrected:
            self.interrupted_shift = interrupted
            self.latch_shift(shift)
            return
        self.interrupted_shift = 0
        is_far = len(self.pauses) >= 4 and shift > 86_400 + 2 * self.longest_pause
        self.is_waiting = is_far and not self.is_waiting
        if not self.is_waiting:
            step = max(shift, -60) * (abs(shift) > 900 and not self.is_partial)
            if jump >= 2700 and not self.is_routine:
                self.absorbed_shift = min(max(self.absorbed_shift + step, 0), jump)
            self.move_offset(shift, step)
            self.absorbed_lead *= not was_shifted

    def move_offset(self, shift: int, step: int) -> None:
        jumps = {each.get("clock_jump", 0) for each in (self.previous_feed, self.feed)}
        is_continuous, earlier_phase = len(jumps) == 1 and not self.is_shifted, self.phase
        self.is_shifted, self.is_waiting, self.interrupted_shift = False, False, 0
        self.jumped_at, self.has_stable_lag, self.is_shift_latched = 0, False, False
        self.offset, self.lag = self.offset + step, max(step - shift, 0)
        self.phase = min(max(self.phase + step, 0), sorted([0, 0, *self.advances])[-2])
        lead = self.absorbed_lead + step - max(self.phase - earlier_phase, 0)
        self.absorbed_lead = max(lead, 0) * is_continuous


def list_counted_times(clocks: list[Clock], now: int) -> list[int]:
    """Return the times whose upper median the consortium's time rises to."""
    clocks = [clock for clock in clocks if clock.read_time() is not None]
    others = [clock for clock in clocks if not clock.has_jumped_ahead(now)]
    is_common = len(clocks) - len(others) > sum(clock.is_live(now) for clock in others)
    counted = clocks if is_common else others
    return [
        each.read_time() + each.phase
        for each in counted
        if not each.is_shifted or (each.has_holiday_jump and each.has_jumped_ahead(now))
    ]
