"""What a replica's link has just proved to carry. journal/wide-area-round.md has the reasons."""

import math
from collections import deque

_PERIOD = 0.25
"""Half of etcd's election timeout."""
_VALIDITY_PERIOD = 3.0
"""Covers the time from a round's uploads to its downloads. A link may slow down between rounds."""
_MAX_UPLOAD_BYTES = 256 << 10
"""The rest of a larger upload may have arrived before the period."""


class CapacityMeter:
    """The most bytes that have recently arrived in `_PERIOD`. The caller owns the time.

    The link drains a window of that size within the period, so no slow start has to find it.
    """

    def __init__(self) -> None:
        self._uploads: deque[tuple[float, int]] = deque()
        self._byte_count = self._peak_bytes = 0
        self._peak_at = -math.inf

    def record_upload(self, now: float, byte_count: int) -> None:
        """Note that a whole body of `byte_count` bytes has arrived."""
        self._uploads.append((now, byte_count := min(byte_count, _MAX_UPLOAD_BYTES)))
        self._byte_count += byte_count
        while self._uploads[0][0] < now - _PERIOD:
            self._byte_count -= self._uploads.popleft()[1]
        if self._byte_count >= self.get_proven_bytes(now):
            self._peak_bytes, self._peak_at = self._byte_count, now

    def get_proven_bytes(self, now: float) -> int:
        """Return the peak, or 0 once it has expired."""
        return self._peak_bytes if now - self._peak_at < _VALIDITY_PERIOD else 0

    def discard_uploads(self) -> None:
        """Forget what has arrived so far, because the link is congested."""
        self._uploads.clear()
        self._byte_count = self._peak_bytes = 0
