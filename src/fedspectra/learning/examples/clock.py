"""The clock by which stored examples age."""

import time

from fedspectra.learning.examples.history import Examples

_MIN_STEP = 1e-3


class RetentionClock:
    """A Unix time that rises strictly, and that no step of the wall clock moves by itself.

    It advances by the time that this process has observed, or up to the time on which the wall
    clock and the replicas' latest signed version agree.
    """

    def __init__(self) -> None:
        self._monotonic_offset: float | None = None

    def read_time(self, stored: Examples, version_time: float | None) -> float:
        """Return the time, which follows that of the `stored` examples."""
        times = (time.time(), version_time or 0.0)
        origin = stored.origin
        latest = max(origin.recorded_at, origin.loose_at or 0.0) if origin else 0.0
        for stamps in (each.examples["captured_at"] for each in stored.segments):
            # Release 0.4 may have stamped examples by a clock that was ahead.
            latest = float(stamps.max(where=stamps <= max(times), initial=latest))
        # A start in the past would let the first examples expire once that is corrected.
        now = max(latest + _MIN_STEP, min(times)) if latest else max(times)
        if self._monotonic_offset is not None:
            now = max(now, time.monotonic() + self._monotonic_offset)
        self._monotonic_offset = now - time.monotonic()
        return now
