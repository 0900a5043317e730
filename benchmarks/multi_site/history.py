"""A history that several machines write."""

import time

from msgspec.structs import replace

from tests.faults.history import Event, Exchange, FinalRead, HistoryWriter, Submission

CLOCK_TOLERANCE = 0.1
"""The machines' wall clocks must agree within twice this many seconds."""


class WallClockHistory(HistoryWriter):
    """Widens each request by the clocks' tolerance, so that the checker infers no false order."""

    def write_event(self, event: Event) -> None:
        offset = time.time() - time.monotonic()
        if isinstance(event, Exchange):
            start, end = event.start - CLOCK_TOLERANCE, event.end + CLOCK_TOLERANCE
            event = replace(event, start=start + offset, end=end + offset)
        elif isinstance(event, Submission | FinalRead):
            event = replace(event, time=event.time - CLOCK_TOLERANCE + offset)
        super().write_event(event)
