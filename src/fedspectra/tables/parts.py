"""A table's part file, and the detection of one that is still being written."""

import os
import re
import stat
import time
import zlib
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa

from fedspectra.protocol.errors import IncompleteFileError, InputError

MEMORY_POOL = pa.system_memory_pool()
"""It shares free memory with NumPy and between threads, which Arrow's default pool does not."""
Partition = tuple[tuple[str, str | None], ...]
"""The column names and values of the `name=value` directories that a file is in.

A file of a Delta table also has each of the table's columns, as null.
"""
_UNDECODED_BYTE = re.compile("[\udc80-\udcff]")
_ESCAPED_BYTE = re.compile("\ufffd<([89a-f][0-9a-f])>")


class Part(NamedTuple):
    """A file and the metadata that changes when it is rewritten or replaced."""

    name: str
    """The path, as text: creating thousands of `Path` objects would dominate an append.

    It is valid Unicode: see `escape_name`.
    """
    size: int
    """-1 if the path is not a regular file."""
    modified_ns: int
    changed_ns: int
    """The inode's change time, which unlike `modified_ns` no copy can preserve."""
    partition: Partition = ()

    @property
    def path(self) -> Path:
        return Path(_unescape_name(self.name))

    def hash_partition_names(self) -> str:
        """Return a checksum of the column names that the file's location or its table adds."""
        return str(zlib.crc32("\0".join(name for name, _ in self.partition).encode()))


def escape_name(name: str) -> str:
    """Return `name` with each byte that is not UTF-8 as U+FFFD and its value, such as <fc>."""
    return _UNDECODED_BYTE.sub(lambda match: f"\ufffd<{ord(match[0]) - 0xDC00:x}>", name)


def _unescape_name(name: str) -> str:
    return _ESCAPED_BYTE.sub(lambda match: chr(0xDC00 + int(match[1], 16)), name)


def stat_part(path: Path | str, partition: Partition = ()) -> Part:
    """Return the current metadata of `path`, which may be the escaped name of a part."""
    name = escape_name(str(path))
    with suppress(FileNotFoundError, NotADirectoryError):
        status = os.stat(_unescape_name(name))  # noqa: PTH116
        if stat.S_ISREG(status.st_mode):
            return Part(name, status.st_size, status.st_mtime_ns, status.st_ctime_ns, partition)
    return Part(name, -1, 0, 0, partition)


def open_part(part: Part) -> pa.NativeFile:
    """Return the file of `part`, which is closed with its last reference."""
    if part.size < 0:
        raise InputError(f"{part.name}: not a regular file. Remove it, or start its name with _.")
    return pa.OSFile(os.fsencode(_unescape_name(part.name)), memory_pool=MEMORY_POOL)


def check_unchanged(part: Part) -> None:
    """Raise `IncompleteFileError` if the file was modified after `part` was taken."""
    if stat_part(part.name, part.partition) != part:
        raise IncompleteFileError(
            f"{part.name}: the file is still being written. Write it under a name that ends "
            "in .tmp, then rename it."
        )


def wait_until_settled(part: Part, settle_seconds: float, listed_at: float) -> None:
    """Return once the file is unmodified for `settle_seconds`; raise if it changes instead.

    `part` was taken before `time.monotonic` was `listed_at`, which bounds the wait if the file's
    modification time is in the future.
    """
    age_seconds = time.time() - part.modified_ns / 1e9
    if age_seconds < settle_seconds:
        time.sleep(max(0, settle_seconds - max(age_seconds, time.monotonic() - listed_at)))
        check_unchanged(part)
