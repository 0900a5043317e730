"""Keeps the rows of a source that has no files as Parquet parts."""

import atexit
import fcntl
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from typing import Literal

import msgspec
import polars as pl
import xxhash

from fedspectra.system.files import create_directory, replace_atomically, write_atomically
from fedspectra.tables.parts import Part
from fedspectra.tables.sources.files import stat_part
from fedspectra.tables.write_errors import translate_write_errors

_RECORD_NAME = "spool.json"
_LOCK_NAME = "lock"


class SpooledPart(msgspec.Struct, frozen=True, array_like=True):
    min_cursor: int
    max_cursor: int
    malformed_count: int = 0
    """If it is not 0, the part has only these rows, which the reader refuses, and is not listed."""


class TopicState(msgspec.Struct):
    """How far a topic has been read."""

    offsets: dict[int, int] = {}
    """The next offset of each partition."""
    columns: list[str] = []
    watermark: float | None = None
    malformed_count: int = 0
    malformed_offsets: list[str] = []
    missed_count: int = 0
    """The offsets that the broker deleted before they were read."""


class SpoolRecord(msgspec.Struct):
    """What a spool has. Replacing it commits new parts together with the source's position."""

    format_version: Literal[1] = 1
    schema: str = ""
    """Identifies the source's columns."""
    options: str = ""
    """Those under which the malformed rows were found."""
    parts: dict[str, SpooledPart] = {}
    """By file name, in the order of their creation."""
    part_count: int = 0
    """The number of parts that were ever created."""
    boundaries: list[int] = []
    """The ascending cursor values at which the ranges that are compared with the source end."""
    compared_cursor: int | None = None
    """The end of the range that the rolling comparison has reached."""
    due_share: float = 0
    """The share of the next range for which the comparison is already due."""
    digest: int | None = None
    """Of all rows, if the source has no cursor."""
    updated_at: float = 0
    topic: TopicState = msgspec.field(default_factory=TopicState)


class Spool:
    """The parts in `directory`. If it `is_damaged`, it starts empty, and `commit` deletes them."""

    def __init__(self, directory: Path) -> None:
        self.directory, self.record = directory, SpoolRecord()
        self.is_damaged = False
        try:
            content = (directory / _RECORD_NAME).read_bytes()
            self.record = msgspec.json.decode(content, type=SpoolRecord)
        except (FileNotFoundError, ValueError) as error:
            self.is_damaged = isinstance(error, ValueError)
        if not self.record.parts.keys() <= {path.name for path in directory.iterdir()}:
            self.is_damaged = True
            self.clear_parts()

    def clear_parts(self, schema: str = "") -> None:
        """Forget all parts and the source's position. `commit` deletes the files."""
        self.record = SpoolRecord(schema=schema, part_count=self.record.part_count)

    def list_parts(self) -> list[Part]:
        names = (name for name, part in self.record.parts.items() if not part.malformed_count)
        return [stat_part(f"{self.directory}/{name}") for name in names]

    @staticmethod
    def get_part_number(part: Part) -> int:
        """Return the number of one of `list_parts`, which increases with each `add_part`."""
        return int(part.relative_name.removeprefix("part-").removesuffix(".parquet"))

    def add_part(
        self, rows: pl.DataFrame, min_cursor: int = 0, max_cursor: int = 0, malformed_count: int = 0
    ) -> None:
        """Write a part that counts from the next `commit` on."""
        self.record.part_count += 1
        self.write_part(name := f"part-{self.record.part_count:09}.parquet", rows)
        self.record.parts[name] = SpooledPart(min_cursor, max_cursor, malformed_count)

    def write_part(self, name: str, rows: pl.DataFrame) -> None:
        path = self.directory / name
        with (
            translate_write_errors(path, "the spooled rows"),
            replace_atomically(path) as temporary_path,
        ):
            rows.write_parquet(temporary_path, compression="lz4")

    def read_part(self, name: str, columns: list[str] | None = None) -> pl.DataFrame:
        """Return the rows of a part. A damaged one is deleted, so that the spool is rebuilt."""
        try:
            return pl.read_parquet(self.directory / name, columns=columns, glob=False)
        except pl.exceptions.PolarsError as error:
            (self.directory / name).unlink()
            raise OSError(f"{self.directory / name} is damaged: {error}") from error

    def commit(self) -> None:
        """Store `record` durably, and delete the files that it lacks."""
        write_atomically(self.directory / _RECORD_NAME, msgspec.json.encode(self.record))
        for path in self.directory.iterdir():
            if path.name not in self.record.parts and path.name not in (_RECORD_NAME, _LOCK_NAME):
                path.unlink()


@contextmanager
def lock_spool(root: Path | None, identity: str) -> Iterator[Spool]:
    """Yield the spool of the source `identity` exclusively. Without `root`, it is temporary."""
    directory = (root or Path(_create_temporary_root().name)) / xxhash.xxh3_64_hexdigest(
        identity.encode()
    )
    create_directory(directory, 0o700)
    with (directory / _LOCK_NAME).open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield Spool(directory)


@cache
def _create_temporary_root() -> tempfile.TemporaryDirectory[str]:
    root = tempfile.TemporaryDirectory(prefix="fedspectra-spool-")
    atexit.register(root.cleanup)
    return root
