"""For how long a replica's link has held back its transfers, in this round and the previous one."""

import math

MIN_LIMITED_TIME = 0.4
_RECOVERY_PERIOD = 1.0
"""After congestion the windows are small, so waiting transfers still wait for the link."""


class LinkSaturation:
    """The periods in which the link was saturated. The caller owns the time."""

    def __init__(self) -> None:
        self.duration = 0.0
        """Seconds since the current period began, or 0 if there is none."""
        self._started_at = self._congested_at = -math.inf
        self._longest = self._previous_longest = 0.0
        self._round_count = 0

    def start_round(self) -> None:
        """Forget the round before the one that has ended."""
        self._previous_longest, self._longest = self._longest, 0.0
        self._round_count += 1

    def get_longest_duration(self) -> float:
        """Return the seconds of the longest period in this round and the previous one."""
        return max(self._longest, self._previous_longest)

    def is_limited(self) -> bool:
        """Return whether the link bounds the round time, and did not just queue a burst."""
        return self.get_longest_duration() > MIN_LIMITED_TIME

    def is_sufficient(self) -> bool:
        """Return whether the link has carried a whole round without being limited."""
        return self._round_count > 1 and not self.is_limited()

    def is_measured(self) -> bool:
        """Return whether the link has carried a new version's downloads.

        They are the first burst, because the banks start and send their first updates at any time.
        """
        return self._round_count > 2

    def observe_link(self, now: float, is_congested: bool, has_waiters: bool) -> None:
        """Apply one sample. `has_waiters` says that transfers wait for a window."""
        if is_congested:
            self._congested_at = now
        if is_congested or (has_waiters and now - self._congested_at < _RECOVERY_PERIOD):
            self._started_at = self._started_at if math.isfinite(self._started_at) else now
            self.duration = now - self._started_at
        else:
            self._started_at, self.duration = -math.inf, 0.0
        self._longest = max(self._longest, self.duration)
