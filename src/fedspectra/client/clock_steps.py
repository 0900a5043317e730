"""Keeps a step of the machine's clock from counting as a silence of the feed."""

import time

from fedspectra.protocol.evidence import Deadlines

_MIN_STEP_SECONDS = 900
"""A smaller step is within the default `allowed_lateness`."""


class ClockSteps:
    """Finds the steps of the wall clock, by comparing it with the monotonic one."""

    def __init__(self) -> None:
        self._offset = time.time() - time.monotonic()
        self._deadlines: Deadlines | None = None
        self._step_sum = 0.0

    def measure_steps(self, deadlines: Deadlines | None) -> float:
        """Return the seconds by which the clock has stepped forward since the feed got `deadlines`.

        Call this before each ingest too, since that computes deadlines on the present clock.
        """
        earlier, self._offset = self._offset, time.time() - time.monotonic()
        if deadlines != self._deadlines:
            self._deadlines, self._step_sum = deadlines, 0.0
        if abs(step := self._offset - earlier) >= _MIN_STEP_SECONDS:
            self._step_sum += step
        return self._step_sum
