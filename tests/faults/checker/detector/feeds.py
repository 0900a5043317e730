"""The section "Feeds" of docs/weighting.md."""

import math
from dataclasses import dataclass

from tests.faults.checker.detector.evidence import Finding, clip_value


@dataclass
class Silence:
    deadlines: list[int] | None = None
    is_excused: bool = False

    def check_feed(self, feed: dict, has_delivered: bool, tables: list[str]) -> bool | None:
        """Return whether `feed_age` is faulty, or None if the entry does not decide that."""
        if has_delivered or feed.get("is_suspended"):
            self.deadlines, self.is_excused = None, False
        if feed.get("is_suspended"):
            return False
        if not self.is_excused:
            self.deadlines = feed.get("deadlines") or self.deadlines
        if self.deadlines and feed.get("observed_at", -math.inf) >= self.deadlines[1]:
            return True
        if self.deadlines and "transfers" in tables and feed.get("deadlines"):
            is_silent = feed.get("observed_at", -math.inf) > feed["deadlines"][0] + 600
            return is_silent or (False if has_delivered else None)
        return False if has_delivered else None

    def list_findings(self, feed: dict) -> list[Finding]:
        overdue_at, missed_at = self.deadlines or (0, 0)
        if not overdue_at < (now := feed.get("observed_at", -math.inf)) < missed_at:
            return []
        trust = clip_value(1.5 - (now - overdue_at) / 1200, 0.25, 1)
        return [
            Finding("", "stale", (now - overdue_at) / (missed_at - overdue_at), trust, False, 1)
        ]


@dataclass
class Clock:
    reference: int | None = None
    jump_time: int | None = None
    previous: int | None = None
    previous_until: int = 0
    is_shifted: bool = False

    def check_feed(self, feed: dict) -> bool | None:
        """Return whether `clock_offset` is faulty, or None if the entry does not decide that."""
        if "clock_offset" not in feed or "observed_at" not in feed:
            return None
        seconds, jump_time = [*feed["clock_offset"], None][:2]
        is_reference, is_previous = (
            each is not None and abs(seconds - each) < 2700
            for each in (self.reference, self.previous)
        )
        if self.is_shifted:
            self.is_shifted = jump_time is None if self.reference is None else not is_reference
            self.previous = None
        elif self.reference is not None and not is_reference:
            if is_previous and feed["observed_at"] <= self.previous_until:
                self.previous = None
            elif jump_time is None or jump_time == self.jump_time:
                self.previous, self.previous_until = self.reference, feed["observed_at"] + 604_800
            else:
                self.is_shifted = True
        if not self.is_shifted:
            self.reference, self.jump_time = seconds, jump_time
        return self.is_shifted
