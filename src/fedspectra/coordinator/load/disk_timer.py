"""Measuring how much longer a replica's durable writes take than those of a healthy disk."""

import contextlib
import time
from collections import deque
from collections.abc import Iterator

_HEALTHY_BYTES_PER_SECOND = 50e6
_RECENT_WRITE_COUNT = 3
_RECENT_PERIOD = 1.0


class DiskTimer:
    """Safe to use from several threads."""

    def __init__(self) -> None:
        self._due_times: dict[object, float] = {}
        self._delays = deque([0.0] * _RECENT_WRITE_COUNT, _RECENT_WRITE_COUNT)
        self._finished_at = 0.0

    @contextlib.contextmanager
    def measure_write(self, byte_count: int) -> Iterator[None]:
        """Time the block, which writes and syncs `byte_count` bytes."""
        self._due_times[key := object()] = time.monotonic() + byte_count / _HEALTHY_BYTES_PER_SECOND
        try:
            yield
        finally:
            self._finished_at = time.monotonic()
            self._delays.append(self._finished_at - self._due_times.pop(key))

    def estimate_delay(self) -> float:
        """Return the seconds by which a write in progress is late, or all recent ones were."""
        now = time.monotonic()
        recent = min(self._delays.copy()) if now - self._finished_at < _RECENT_PERIOD else 0.0
        return max(recent, now - min(self._due_times.copy().values(), default=now), 0.0)
