"""Lists a table's part files, and detects the ones that are still being written."""

import os
import re
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa

from fedspectra.graph.tables.source import Location
from fedspectra.protocol.errors import IncompleteFileError, InputError

_TEMPORARY_PREFIXES = (".", "_", "~$")
_TEMPORARY_SUFFIXES = (".tmp", ".temp", ".part", ".partial", ".filepart", ".inprogress", ".crc")
_DOCUMENT_NAME = re.compile(
    r"(readme|license|sha\d+sums)(\..*)?|.*\.(md|md5|sha\d+)", re.IGNORECASE
)


class Part(NamedTuple):
    """A file and the metadata that changes when it is rewritten."""

    path: Path
    size: int
    modified_ns: int


def list_parts(location: Location) -> list[Part]:
    """Return the files at `location`; those of a directory in natural order (2 before 10)."""
    parts = []
    for path in location if isinstance(location, tuple) else (location,):
        paths = list(_walk_directory(path)) if path.is_dir() else [path]
        if not paths:
            raise InputError(f"{path}: the directory has no part files. Add a Parquet or CSV file.")
        parts += [stat_part(part_path) for part_path in paths]
    return parts


def stat_part(path: Path) -> Part:
    """Return the current metadata of `path`."""
    try:
        status = path.stat()
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}. Check the path.") from error
    return Part(path, status.st_size, status.st_mtime_ns)


def open_part(part: Part) -> pa.NativeFile:
    """Return the file of `part`, which is closed with its last reference."""
    return pa.OSFile(os.fsencode(part.path))


def check_unchanged(part: Part) -> None:
    """Raise `IncompleteFileError` if the file was modified after `part` was taken."""
    if stat_part(part.path) != part:
        raise IncompleteFileError(
            f"{part.path}: the file is still being written. Write it under a name that ends "
            "in .tmp, then rename it."
        )


def release_cached_pages(part: Part) -> None:
    """Drop a file that was read from the page cache, where it would displace the graph store."""
    if sys.platform == "linux":
        with suppress(OSError), part.path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def wait_until_settled(part: Part, settle_seconds: float) -> None:
    """Return once the file is unmodified for `settle_seconds`; raise if it changes instead."""
    age_seconds = time.time() - part.modified_ns / 1e9
    time.sleep(min(settle_seconds, max(0.0, settle_seconds - age_seconds)))
    check_unchanged(part)


def _walk_directory(directory: Path) -> Iterator[Path]:
    for path in sorted(directory.iterdir(), key=_compute_natural_key):
        if path.name.startswith(_TEMPORARY_PREFIXES) or path.suffix.lower() in _TEMPORARY_SUFFIXES:
            continue
        if path.is_dir():
            yield from _walk_directory(path)
        elif not _DOCUMENT_NAME.fullmatch(path.name):
            yield path


def _compute_natural_key(path: Path) -> tuple[str, str]:
    return re.sub(r"\d+", lambda digits: digits[0].zfill(24), path.name), path.name
