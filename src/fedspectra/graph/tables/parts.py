"""Lists a table's part files, and detects the ones that are still being written."""

import os
import re
import time
from collections.abc import Iterator
from functools import lru_cache
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa

from fedspectra.graph.tables.buffers import MEMORY_POOL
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
    return [stat_part(Path(path)) for path in list_paths(location)]


def list_paths(location: Location) -> list[str]:
    """Return the paths of `list_parts` as strings, which is much faster for thousands of files."""
    paths = []
    for path in location if isinstance(location, tuple) else (location,):
        found = list(_walk_directory(str(path))) if path.is_dir() else [str(path)]
        if not found:
            raise InputError(f"{path}: the directory has no part files. Add a Parquet or CSV file.")
        paths += found
    return paths


def stat_part(path: Path) -> Part:
    """Return the current metadata of `path`."""
    return Part(path, *read_size_and_time(path))


def read_size_and_time(path: Path | str) -> tuple[int, int]:
    try:
        status = os.stat(path)  # noqa: PTH116
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}. Check the path.") from error
    return status.st_size, status.st_mtime_ns


def open_part(part: Part) -> pa.NativeFile:
    """Return the file of `part`, which is closed with its last reference."""
    return pa.OSFile(os.fsencode(part.path), memory_pool=MEMORY_POOL)


def check_unchanged(part: Part) -> None:
    """Raise `IncompleteFileError` if the file was modified after `part` was taken."""
    if stat_part(part.path) != part:
        raise IncompleteFileError(
            f"{part.path}: the file is still being written. Write it under a name that ends "
            "in .tmp, then rename it."
        )


def wait_until_settled(part: Part, settle_seconds: float) -> None:
    """Return once the file is unmodified for `settle_seconds`; raise if it changes instead."""
    age_seconds = time.time() - part.modified_ns / 1e9
    time.sleep(min(settle_seconds, max(0.0, settle_seconds - age_seconds)))
    check_unchanged(part)


def _walk_directory(directory: str) -> Iterator[str]:
    with os.scandir(directory) as entries:
        items = [(_classify_name(entry.name), entry) for entry in entries]
    for name, entry in sorted(items, key=itemgetter(0)):
        if name.is_temporary:
            continue
        if entry.is_dir():
            yield from _walk_directory(entry.path)
        elif not name.is_document:
            yield entry.path


class _Name(NamedTuple):
    """Sorts in natural order."""

    padded_text: str
    text: str
    is_temporary: bool
    is_document: bool


@lru_cache(maxsize=1 << 17)
def _classify_name(name: str) -> _Name:
    """Every round lists the same names again."""
    return _Name(
        re.sub(r"\d+", lambda digits: digits[0].zfill(24), name),
        name,
        name.startswith(_TEMPORARY_PREFIXES) or name.lower().endswith(_TEMPORARY_SUFFIXES),
        bool(_DOCUMENT_NAME.fullmatch(name)),
    )
