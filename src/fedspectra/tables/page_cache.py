"""Advice to the kernel about the input files of an ingest."""

from collections import deque
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Self

from fedspectra.tables import Part

_PREFETCH_BYTES = 1 << 27
_MIN_PREFETCHED_PART_BYTES = 1 << 21
_MIN_RELEASED_INPUT_BYTES = 1 << 32
"""Smaller files displace little, and releasing one takes up to 10 ms."""


class PageCacheAdvisor:
    """Has the next of `parts` loaded, so that the readers seldom wait for the disk.

    The read parts of a large input are dropped, as they would displace the graph store.
    """

    def __init__(self, parts: Sequence[Part]) -> None:
        self._upcoming = deque(parts)
        self._prefetched_bytes = 0
        self._is_releasing = sum(part.size for part in parts) >= _MIN_RELEASED_INPUT_BYTES
        self._thread = ThreadPoolExecutor(1, "page-cache")

    def __enter__(self) -> Self:
        self._prefetch_parts()
        return self

    def __exit__(self, *exception: object) -> None:
        self._thread.shutdown()

    def finish_part(self, part: Part) -> None:
        """Record that `part`, the first unfinished one, has been read."""
        self._prefetched_bytes -= part.size
        self._prefetch_parts()
        if self._is_releasing or part.is_remote:
            self._thread.submit(part.advise_cache, is_needed=False)

    def _prefetch_parts(self) -> None:
        while self._upcoming and self._prefetched_bytes < _PREFETCH_BYTES:
            part = self._upcoming.popleft()
            self._prefetched_bytes += part.size
            if part.size > _MIN_PREFETCHED_PART_BYTES or part.is_remote:
                self._thread.submit(part.advise_cache, is_needed=True)
