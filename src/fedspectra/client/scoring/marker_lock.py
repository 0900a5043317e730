"""Tells other processes two numbers through a directory that cannot be written.

On a full disk, they are in the name of an empty file, which a rename can still change. On a
read-only one, they are the start and the length of a read lock, which lasts while its descriptor
is open.
"""

import fcntl
import os
import re
import struct
import weakref
from contextlib import suppress
from pathlib import Path

from fedspectra.system.files import sync_directory

_FLOCK = struct.Struct("hhqqi4x")
"""`struct flock`: the type, the origin, the start, the length and a process id."""


class MarkerLock:
    """Announces `version` and `rollback_version` on `directory` while this instance exists."""

    def __init__(self, directory: Path, version: int, rollback_version: int) -> None:
        weakref.finalize(self, os.close, descriptor := os.open(directory, os.O_RDONLY))
        lock = _FLOCK.pack(fcntl.F_RDLCK, os.SEEK_SET, version, rollback_version + 1, 0)
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, lock)


def read_marker_lock(directory: Path) -> tuple[int, int] | None:
    """Return the numbers of a `MarkerLock` of any process on `directory`, or None."""
    with suppress(OSError):
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            query = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
            kind, _, start, length, _ = _FLOCK.unpack(
                fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, query)
            )
        finally:
            os.close(descriptor)
        if kind != fcntl.F_UNLCK and length:
            return start, length - 1
    return None


def list_marker_files(directory: Path, prefix: str) -> list[tuple[int, int]]:
    """Return the numbers of each file that `write_marker_file` has written with `prefix`."""
    names = (each.name for each in directory.glob(f"{prefix}-*"))
    matches = (re.fullmatch(rf"{prefix}-(\d+)-(\d+)", name) for name in names)
    return [(int(each[1]), int(each[2])) for each in matches if each]


def write_marker_file(directory: Path, prefix: str, numbers: tuple[int, int]) -> None:
    """Replace the files with `prefix` by one that has `numbers`, durably. Raise OSError."""
    path, *earlier_paths = (
        directory / f"{prefix}-{first}-{second}"
        for first, second in (numbers, *list_marker_files(directory, prefix))
    )
    for earlier_path in earlier_paths:
        earlier_path.rename(path)
    if not path.exists():
        path.touch(0o600)
    sync_directory(directory)
