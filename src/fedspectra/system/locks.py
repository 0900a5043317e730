"""The locks and the owner of a bank's state directory."""

import fcntl
import logging
import os
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fedspectra.system.allocator import retain_freed_memory
from fedspectra.system.files import create_directory, try_lock_file

logger = logging.getLogger(__name__)

_WORK_LOCK_NAME = "whole-graph.lock"


@contextmanager
def try_lock_state(state_directory: Path, name: str = "client.lock") -> Iterator[bool]:
    """Yield whether this caller owns `state_directory`. The lock ends with its process."""
    create_directory(state_directory, 0o700)
    (state_directory / _WORK_LOCK_NAME).touch()
    with (state_directory / name).open("a") as file:
        yield try_lock_file(file.fileno())


@contextmanager
def keep_state_owner(state_directory: Path, kit_directory: Path) -> Iterator[None]:
    """If root runs the block, give the files that it creates to the user that runs the service.

    That is the owner of `state_directory` or, before it exists, of `kit_directory`.
    """
    owner = (state_directory if state_directory.exists() else kit_directory).stat()
    try:
        yield
    finally:
        if os.geteuid() == 0 != owner.st_uid and state_directory.exists():
            for _, _, names, descriptor in os.fwalk(state_directory.resolve()):
                for name in (".", *names):
                    with suppress(FileNotFoundError):  # A running client deletes files too.
                        _transfer_file(name, descriptor, owner)


def _transfer_file(name: str, directory_descriptor: int, owner: os.stat_result) -> None:
    """Give a file of root to `owner`, unless it is a link to a file elsewhere."""
    status = os.stat(name, dir_fd=directory_descriptor, follow_symlinks=False)
    if status.st_uid == 0 and (status.st_nlink == 1 or stat.S_ISDIR(status.st_mode)):
        os.chown(
            name, owner.st_uid, owner.st_gid, dir_fd=directory_descriptor, follow_symlinks=False
        )


@contextmanager
def lock_whole_graph_work(state_directory: Path) -> Iterator[None]:
    """Wait until no repair or inference of this bank runs, in any process.

    Each uses every core, so together they are no faster. Their memory would add up, and displace
    the graph store from the page cache. So the work frees its memory before the lock.
    """
    with (
        _wait_for_lock(state_directory / _WORK_LOCK_NAME, "another repair or inference"),
        retain_freed_memory(),
    ):
        yield


@contextmanager
def lock_command_ingest(state_directory: Path) -> Iterator[None]:
    """Wait until no other command ingests the files in place of a stopped client."""
    create_directory(state_directory, 0o700)
    with _wait_for_lock(state_directory / "command.lock", "another command's ingest"):
        yield


@contextmanager
def _wait_for_lock(path: Path, holder: str) -> Iterator[None]:
    with path.open("a") as file:
        if not try_lock_file(file.fileno()):
            logger.info("Waiting for %s in %s", holder, path.parent)
            fcntl.flock(file, fcntl.LOCK_EX)
        yield
