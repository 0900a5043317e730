"""A spool's Parquet files. Each has the checksum of all its other bytes in its metadata."""

import io
import os
from contextlib import suppress
from pathlib import Path
from typing import Any

import polars as pl
import pyarrow as pa
import xxhash
from pyarrow.parquet import read_metadata

from fedspectra.protocol.errors import InputError
from fedspectra.system.files import replace_atomically
from fedspectra.system.records import read_stored_file
from fedspectra.tables.sources.files import FilePart, stat_part
from fedspectra.tables.write_errors import translate_write_errors

_MARKER = b"fedspectra-checksum="
_CHECKSUM_LENGTH = 16
_REWRITE_STEP_NS = 1_000_000
"""It gives a rewritten part another revision, also at the same size."""
_verified_revisions: dict[Path, str] = {}
"""A process reads each revision once, because a spool is listed every few seconds."""
_MAX_VERIFIED_COUNT = 1 << 18


class DamagedPart(FilePart, frozen=True):
    """It stays listed, so that an ingest reports it and does not take its rows for expired."""

    message: str = ""

    def open(self) -> pa.NativeFile:
        raise InputError(
            f"{self.message}. Run `fedspectra restore-bank` to replace it, or delete its whole "
            "directory to read the records that the source still has."
        )

    def exists(self) -> bool:
        return True


def write_spooled_part(path: Path, rows: pl.DataFrame, *, is_rewrite: bool) -> None:
    """Replace `path` durably with `rows`. A rewrite keeps the time of their delivery."""
    placeholder = _MARKER.decode() + "0" * _CHECKSUM_LENGTH
    rows.write_parquet(file := io.BytesIO(), compression="lz4", metadata={"spool": placeholder})
    content = bytearray(file.getbuffer())
    start = content.rindex(_MARKER) + len(_MARKER)
    content[start : start + _CHECKSUM_LENGTH] = _compute_checksum(content, start)
    with translate_write_errors(path, "the spooled rows"), replace_atomically(path) as new_path:
        new_path.write_bytes(content)
        if is_rewrite:
            date_after_part(new_path, path)


def date_after_part(path: Path, previous_path: Path) -> None:
    """Give `path` a modification time just after that of `previous_path`, if that exists."""
    with suppress(OSError):
        os.utime(path, ns=(previous_path.stat().st_mtime_ns + _REWRITE_STEP_NS,) * 2)


def open_spooled_part(path: Path) -> FilePart:
    """Return the part at `path`, which is a `DamagedPart` if it is missing or damaged."""
    part = stat_part(path)
    if _verified_revisions.get(path) != part.revision:
        try:
            _check_content(read_stored_file(path))
        except ValueError as error:
            return DamagedPart(
                part.name,
                max(part.size, 1),
                f"{part.revision}+damaged",
                relative_name=part.relative_name,
                message=f"{part.name} is damaged ({error})",
            )
        if len(_verified_revisions) > _MAX_VERIFIED_COUNT:
            _verified_revisions.clear()
        _verified_revisions[path] = part.revision
    return part


def read_spooled_part(path: Path, columns: list[str] | None = None) -> pl.DataFrame:
    """Return the rows of the part at `path`, or raise `OSError` if it is damaged."""
    if isinstance(part := open_spooled_part(path), DamagedPart):
        raise OSError(part.message)
    try:
        return pl.read_parquet(path, columns=columns, glob=False)
    except pl.exceptions.PolarsError as error:
        _verified_revisions.pop(path, None)  # A failing disk changes no revision.
        raise OSError(f"{path} is damaged ({error})") from error


def read_column_bounds(path: Path, column: str) -> tuple[Any, Any] | None:
    """Return the bounds of `column` in the statistics of the part at `path`, if it has those."""
    try:
        metadata = read_metadata(path)
    except (OSError, pa.ArrowException):
        return None  # `read_spooled_part` reports the damage.
    index = metadata.schema.names.index(column)
    groups = [
        metadata.row_group(i).column(index).statistics for i in range(metadata.num_row_groups)
    ]
    if not groups or not all(each is not None and each.has_min_max for each in groups):
        return None
    return min(each.min for each in groups), max(each.max for each in groups)


def _check_content(content: bytes | None) -> None:
    """Raise `ValueError` unless `content` is an intact part."""
    if content is None:
        raise ValueError("the file is missing")
    footer_start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    if (index := content.rfind(_MARKER, max(footer_start, 0))) >= 0:
        start = index + len(_MARKER)
        if content[start : start + _CHECKSUM_LENGTH] != _compute_checksum(content, start):
            raise ValueError("checksum mismatch")
        return
    try:  # A part of format version 1 has no checksum.
        pl.read_parquet(content)
    except (pl.exceptions.PolarsError, pl.exceptions.PanicException, OSError) as error:
        raise ValueError(str(error)) from error


def _compute_checksum(content: bytes | bytearray, start: int) -> bytes:
    """Return the checksum of `content` without the checksum's own bytes from `start` on."""
    digest = xxhash.xxh3_64(memoryview(content)[:start])
    digest.update(memoryview(content)[start + _CHECKSUM_LENGTH :])
    return digest.hexdigest().encode()
