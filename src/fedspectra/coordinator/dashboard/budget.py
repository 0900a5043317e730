"""Bounds the time that a replica spends on dashboard pages, so that they cannot slow rounds."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

TIME_SHARE = 0.05
BURST_SECONDS = 3.0
"""Enough for an operator to open a dozen pages in a row without waiting."""


class TimeBudget:
    """A token bucket of seconds that admits one page at a time."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._full_at = 0.0
        """When the bucket is full again, on the clock of `time.monotonic`."""

    @contextlib.asynccontextmanager
    async def spend_time(self) -> AsyncIterator[None]:
        """Wait until the bucket is not empty, then charge it the duration of the block."""
        async with self._lock:
            await asyncio.sleep(self._full_at - BURST_SECONDS / TIME_SHARE - time.monotonic())
            start = time.monotonic()
            try:
                yield
            finally:
                self._full_at = max(self._full_at, start) + (time.monotonic() - start) / TIME_SHARE
