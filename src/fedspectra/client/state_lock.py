"""The locks of a bank's state directory."""

import fcntl
import logging
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fedspectra.protocol.allocator import retain_freed_memory
from fedspectra.protocol.files import try_lock_file

logger = logging.getLogger(__name__)


@contextmanager
def try_lock_state(state_directory: Path) -> Iterator[bool]:
    """Yield whether this caller owns `state_directory`. The lock ends with its process."""
    state_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with (state_directory / "client.lock").open("a") as file:
        yield try_lock_file(file.fileno())


@contextmanager
def lock_whole_graph_work(state_directory: Path) -> Iterator[None]:
    """Wait until no repair or inference of this bank runs, in any process.

    Each uses every core, so together they are no faster. Their memory would add up, and displace
    the graph store from the page cache. So the work frees its memory before the lock.
    """
    with (state_directory / "whole-graph.lock").open("a") as file:
        if not try_lock_file(file.fileno()):
            logger.info("Waiting for another repair or inference in %s", state_directory)
            fcntl.flock(file, fcntl.LOCK_EX)
        with retain_freed_memory():
            yield
