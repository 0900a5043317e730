"""Log lines that show the progress of a long step."""

import logging
import time

_INTERVAL_SECONDS = 5.0

logger = logging.getLogger(__name__)


class ProgressLog:
    """Logs at most every few seconds, so a short step logs nothing."""

    def __init__(self, step: str, total_count: int) -> None:
        self._step = step
        self._total_count = total_count
        self._done_count = 0
        self._started_at = self._logged_at = time.monotonic()

    def add_items(self, count: int) -> None:
        self._done_count += count
        now = time.monotonic()
        if now - self._logged_at >= _INTERVAL_SECONDS:
            self._logged_at = now
            logger.info(
                "%s: %s (%.0f%%) after %.0f s",
                self._step,
                f"{self._done_count:,}",
                100 * self._done_count / max(self._total_count, self._done_count, 1),
                now - self._started_at,
            )
