"""The interface between a table's storage and its readers: `Source`, `Listing` and `Part`."""

import math
import zlib
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple, Protocol, Self

import msgspec
import pyarrow as pa
import xxhash
from msgspec.structs import asdict, replace

from fedspectra.protocol.errors import InputError

MEMORY_POOL = pa.system_memory_pool()
"""It shares free memory with NumPy and between threads, which Arrow's default pool does not."""
Partition = tuple[tuple[str, str | None], ...]
"""The column names and values of the `name=value` directories that a file is in.

A file of a Delta table also has each of the table's columns, as null.
"""


class RequestError(InputError):
    """A request for a remote part has failed, which says nothing about its content."""


class Projection(msgspec.Struct, frozen=True):
    """How a table's log or a spool changes the content of one of its Parquet files."""

    columns: tuple[tuple[str | int, str], ...] | None = None
    """Each column's name or field id in the file, with its name in the table. Others are hidden."""
    deleted_rows: bytes = b""
    """The ascending indices of the file's deleted rows, as 64-bit integers."""
    hidden_columns: tuple[str, ...] = ()
    """The names of the file's columns that are none of the table's."""
    aliases: tuple[tuple[str, str], ...] = ()
    """The normalized name of each column that is read as another one, with that one's."""


class Part(msgspec.Struct, frozen=True, cache_hash=True):
    """One immutable piece of a table. Each source has a subclass that can be opened.

    An instance of this class itself describes a stored part whose content is unavailable.
    """

    name: str
    """The path or URL for messages. It is valid Unicode, and has no credentials."""
    size: int
    """In bytes, or -1 for a directory entry that is not a regular file."""
    revision: str
    """Opaque. Two parts with the same `key` and `revision` have the same content."""
    partition: Partition = ()
    relative_name: str = ""
    """The path below the source's root, or the file's name if the source is one file."""
    sequence: int | None = None
    """If the source has a log, a number that increases with the commit that added the part."""
    is_rewrite: bool = False
    """Whether the part may have copies of earlier rows, as far as the source's log still shows."""
    projection: Projection | None = None
    is_compaction: bool = False
    """Whether the log says that it has only such copies."""
    has_records: bool = False
    """Whether its rows were JSON objects, so that it lacks the columns that were null in all."""

    @property
    def is_remote(self) -> bool:
        """Whether the content comes over a network, so that even a small part needs prefetching."""
        return False

    @property
    def key(self) -> str:
        """The identity of the part across listings and processes: an absolute path or a URL."""
        return self.name

    def open(self) -> pa.NativeFile:
        """Return the content as a seekable file, which is closed with its last reference."""
        raise InputError(f"{self.name}: the content of revision {self.revision} is unavailable.")

    def read_write_time(self) -> float:
        """Return the Unix time at which the source says this revision was written, or infinity.

        It is by the writer's clock, so it bounds the age of the data but never orders any rows.
        """
        return math.inf

    def exists(self) -> bool:
        """Return False if the part is known to have been deleted or moved since its listing."""
        return True

    def check_unchanged(self) -> None:
        """Raise `IncompleteFileError` if what `open` returned may not be this `revision`."""

    def wait_until_settled(self, settle_seconds: float, listed_at: float) -> None:
        """Block until a writer cannot still be appending, or raise `IncompleteFileError`.

        `listed_at` is a value of `time.monotonic` after the listing. The wait ends at most
        `settle_seconds` later. A source that publishes its parts atomically returns at once.
        """

    def advise_cache(self, *, is_needed: bool) -> None:
        """Hint that the content will be read soon if `is_needed`, and otherwise never again."""

    def with_projection(self, projection: Projection | None) -> Self:
        """Return this file under `projection`, whose digest follows a "+" in the revision."""
        if projection is None:
            return self
        fields = asdict(projection)
        for name in ("hidden_columns", "aliases"):
            if not fields[name]:  # The revisions that release 0.4 has stored stay valid.
                del fields[name]
        digest = xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(fields))
        return replace(self, revision=f"{self.revision}+{digest}", projection=projection)

    def hash_partition_names(self) -> str:
        """Return a checksum of the column names that the file's location or its table adds."""
        return str(zlib.crc32("\0".join(name for name, _ in self.partition).encode()))


class SkippedFile(NamedTuple):
    """A non-empty file that is in a table's location but is not one of its parts."""

    name: str
    reason: str


class Listing(NamedTuple):
    """A table's parts at one instant."""

    parts: Sequence[Part]
    skipped: Sequence[SkippedFile] = ()
    watermark: float | None = None
    """The Unix time up to which the source states that `parts` are complete, if it does."""


class Source(Protocol):
    """A file, a directory, an object store prefix, a table log or a spool."""

    def list_parts(self) -> Listing:
        """Return the current parts. An unreachable source raises `InputError`."""


class SpooledSource(Source, Protocol):
    """A database table or a topic."""

    def locate_spool(self) -> Path:
        """Return the directory of the spool."""
