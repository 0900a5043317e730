"""A table's part file, and the detection of one that is still being written."""

import os
import stat
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa

from fedspectra.protocol.errors import IncompleteFileError, InputError

MEMORY_POOL = pa.system_memory_pool()
"""It shares free memory with NumPy and between threads, which Arrow's default pool does not."""
Partition = tuple[tuple[str, str | None], ...]
"""The column names and values of the `name=value` directories that a file is in."""


class Part(NamedTuple):
    """A file and the metadata that changes when it is rewritten or replaced."""

    name: str
    """The path, as text: creating thousands of `Path` objects would dominate an append."""
    size: int
    """-1 if the path is not a regular file."""
    modified_ns: int
    changed_ns: int
    """The inode's change time, which unlike `modified_ns` no copy can preserve."""
    partition: Partition = ()

    @property
    def path(self) -> Path:
        return Path(self.name)


def stat_part(path: Path | str, partition: Partition = ()) -> Part:
    """Return the current metadata of `path`."""
    with suppress(FileNotFoundError, NotADirectoryError):
        status = os.stat(path)  # noqa: PTH116
        if stat.S_ISREG(status.st_mode):
            return Part(
                str(path), status.st_size, status.st_mtime_ns, status.st_ctime_ns, partition
            )
    return Part(str(path), -1, 0, 0, partition)


def open_part(part: Part) -> pa.NativeFile:
    """Return the file of `part`, which is closed with its last reference."""
    if part.size < 0:
        raise InputError(f"{part.name}: not a regular file. Remove it, or start its name with _.")
    return pa.OSFile(os.fsencode(part.name), memory_pool=MEMORY_POOL)


def check_unchanged(part: Part) -> None:
    """Raise `IncompleteFileError` if the file was modified after `part` was taken."""
    if stat_part(part.name, part.partition) != part:
        raise IncompleteFileError(
            f"{part.name}: the file is still being written. Write it under a name that ends "
            "in .tmp, then rename it."
        )


def wait_until_settled(part: Part, settle_seconds: float) -> None:
    """Return once the file is unmodified for `settle_seconds`; raise if it changes instead."""
    age_seconds = time.time() - part.modified_ns / 1e9
    if age_seconds < settle_seconds:
        time.sleep(min(settle_seconds, settle_seconds - age_seconds))
        check_unchanged(part)
