"""A part that is a local file, which can be rewritten in place while it is read."""

import os
import re
import stat
import sys
import time
from contextlib import suppress
from pathlib import Path

import pyarrow as pa

from fedspectra.protocol.errors import IncompleteFileError, InputError
from fedspectra.tables.parts import MEMORY_POOL, Part, Partition

_UNDECODED_BYTE = re.compile("[\udc80-\udcff]")
_ESCAPED_BYTE = re.compile("\ufffd<([89a-f][0-9a-f])>")
_MAX_PREFETCH_BYTES = 1 << 27
"""The kernel's own read-ahead takes over in a longer file."""
_PREFETCH_REQUEST_BYTES = 1 << 21
"""The kernel cuts a request that exceeds the device's limit."""


class FilePart(Part, frozen=True):
    """Its `name` is the result of `escape_name`: thousands of `Path`s would dominate an append."""

    @property
    def key(self) -> str:
        return self.name if self.name.startswith("/") else str(Path(self.name).absolute())

    @property
    def path(self) -> Path:
        return Path(_unescape_name(self.name))

    @property
    def modified_ns(self) -> int:
        return int(self.revision.split(":")[1])

    def open(self) -> pa.NativeFile:
        if self.size < 0:
            raise InputError(
                f"{self.name}: not a regular file. Remove it, or start its name with _."
            )
        return pa.OSFile(os.fsencode(_unescape_name(self.name)), memory_pool=MEMORY_POOL)

    def read_write_time(self) -> float:
        # The inode's change time limits a modification time in the future.
        return min(map(int, self.revision.partition("+")[0].split(":")[1:])) / 1e9

    def exists(self) -> bool:
        return os.path.lexists(_unescape_name(self.name))

    def check_unchanged(self) -> None:
        if stat_part(self.name).revision != self.revision.partition("+")[0]:
            raise IncompleteFileError(
                f"{self.name}: the file is still being written. Write it under a name that ends "
                "in .tmp, then rename it."
            )

    def wait_until_settled(self, settle_seconds: float, listed_at: float) -> None:
        age_seconds = time.time() - self.modified_ns / 1e9
        if age_seconds < settle_seconds:
            time.sleep(max(0, settle_seconds - max(age_seconds, time.monotonic() - listed_at)))
            self.check_unchanged()

    def advise_cache(self, *, is_needed: bool) -> None:
        if sys.platform != "linux":
            return
        with suppress(OSError), self.path.open("rb", buffering=0) as file:
            if not is_needed:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                return
            length = _PREFETCH_REQUEST_BYTES
            for offset in range(0, min(self.size, _MAX_PREFETCH_BYTES), length):
                os.posix_fadvise(file.fileno(), offset, length, os.POSIX_FADV_WILLNEED)


def format_file_revision(size: int, modified_ns: int, changed_ns: int) -> str:
    """Return a file's `Part.revision`. No copy can preserve `changed_ns`, the inode's ctime."""
    return f"{size}:{modified_ns}:{changed_ns}"


def stat_part(path: Path | str, partition: Partition = (), relative_name: str = "") -> FilePart:
    """Return the current revision of the file at `path`, which may be a part's escaped name.

    `relative_name` defaults to the file's name.
    """
    name, metadata = escape_name(str(path)), (-1, 0, 0)
    with suppress(FileNotFoundError, NotADirectoryError):
        status = os.stat(_unescape_name(name))  # noqa: PTH116
        if stat.S_ISREG(status.st_mode):
            metadata = status.st_size, status.st_mtime_ns, status.st_ctime_ns
    relative_name = relative_name or name.rpartition("/")[2]
    return FilePart(name, metadata[0], format_file_revision(*metadata), partition, relative_name)


def escape_name(name: str) -> str:
    """Return `name` with each byte that is not UTF-8 as U+FFFD and its value, such as <fc>."""
    if name.isascii():
        return name
    return _UNDECODED_BYTE.sub(lambda match: f"\ufffd<{ord(match[0]) - 0xDC00:x}>", name)


def _unescape_name(name: str) -> str:
    if name.isascii():
        return name
    return _ESCAPED_BYTE.sub(lambda match: chr(0xDC00 + int(match[1], 16)), name)
