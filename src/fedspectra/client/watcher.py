"""Notices a new part file at once, without the cost of listing every table.

It polls the modification time of a few directories, which unlike inotify works on network mounts.
"""

import asyncio
import math
import os
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from fedspectra.graph.version import Graph
from fedspectra.tables import BankSource
from fedspectra.tables.sources.names import is_ignored_name

_CHECK_INTERVAL = 0.05
_CORRECTION_DELAY = 0.5
"""Seconds without a further replacement, so that a job that corrects several parts can finish."""
_TIME_RESOLUTION_SECONDS = 2.0
"""A directory that was modified this recently can change again without getting another time."""


class _Listing(NamedTuple):
    modified_at: float
    inodes: dict[str, int]
    """By name. A rename over a file changes its inode."""


class PartWatcher:
    """Watches each table's directory, and the partition directories of the newest transfer part."""

    def __init__(self, source: BankSource) -> None:
        self._roots = source.list_paths()
        self._corrected_at = math.inf
        self._listings: dict[Path, _Listing] = {}

    async def wait_for_part(self, graph: Graph | None, timeout: float) -> bool:
        """Return whether a part is added or corrected within `timeout` seconds, or was before."""
        directories = set(self._roots)
        if graph and graph.transfer_parts:
            parents = Path(graph.transfer_parts[-1].name).parents
            directories |= {each for each in parents if any(map(each.is_relative_to, self._roots))}
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while not await asyncio.to_thread(self._detect_new_part, directories):
                    await asyncio.sleep(_CHECK_INTERVAL)
            return True
        return False

    def _detect_new_part(self, directories: set[Path]) -> bool:
        previous, listings = self._listings, {}
        for directory in directories:
            with suppress(OSError):  # The table is one file, or the ingest reports the problem.
                listings[directory] = _update_listing(directory, previous.get(directory))
        self._listings = listings
        pairs = [(each, previous.get(path)) for path, each in listings.items()]
        if any(_is_corrected(*pair) for pair in pairs):
            self._corrected_at = time.monotonic()
        is_settled = time.monotonic() >= self._corrected_at + _CORRECTION_DELAY
        if is_noticed := is_settled or any(_is_extended(*pair) for pair in pairs):
            self._corrected_at = math.inf
        return is_noticed


def _update_listing(directory: Path, listing: _Listing | None) -> _Listing:
    modified_at = directory.stat().st_mtime
    is_recent = abs(time.time() - modified_at) < _TIME_RESOLUTION_SECONDS
    if listing and listing.modified_at == modified_at and not is_recent:
        return listing
    with os.scandir(directory) as entries:
        return _Listing(modified_at, {entry.name: entry.inode() for entry in entries})


def _is_corrected(listing: _Listing, previous: _Listing | None) -> bool:
    """Return whether some parts of `previous`, but under half, were replaced under their names."""
    if previous is None or listing.inodes == previous.inodes:
        return False
    names = {name for name, _ in listing.inodes.items() - previous.inodes.items()}
    count = sum(name in previous.inodes and not is_ignored_name(name) for name in names)
    return 0 < 2 * count < len(previous.inodes)


def _is_extended(listing: _Listing, previous: _Listing | None) -> bool:
    """Return whether `listing` may have a new part, and has kept at least half of `previous`.

    A table that is being replaced waits for the regular poll, when it is more likely to be whole.
    """
    if previous is None or listing is previous:
        return previous is None
    new_names = listing.inodes.keys() - previous.inodes.keys()
    kept_count = len(listing.inodes) - len(new_names)
    return not all(map(is_ignored_name, new_names)) and kept_count >= len(previous.inodes) // 2
