"""Keeps the rows of a source that has no files as Parquet parts."""

import atexit
import fcntl
import tempfile
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import Literal, Self

import msgspec
import numpy as np
import polars as pl
import xxhash
import zstandard

from fedspectra.system.files import create_directory
from fedspectra.system.records import (
    DamagedRecordError,
    create_store_id,
    list_record_paths,
    read_record,
    write_record,
)
from fedspectra.tables.erasures import EndBounds, LastRecord
from fedspectra.tables.parts import Part
from fedspectra.tables.sources.renamed_keys import KeyCounts
from fedspectra.tables.sources.spool_parts import (
    DamagedPart,
    open_spooled_part,
    read_spooled_part,
    write_spooled_part,
)

_RECORD_NAME = "spool.json"
_LOCK_NAME = "lock"
POSITION_COLUMNS = (
    "partition of the record",
    "offset of the record",
    "time of the record",
    "digest of the record",
)
"""Hidden columns of a topic's parts. The time is in Unix milliseconds. Release 0.4 wrote none."""
OffsetRanges = dict[int, tuple[int, int]]
"""By partition, the first offset and the one after the last."""


class SpooledPart(msgspec.Struct, frozen=True, array_like=True):
    min_cursor: int
    max_cursor: int
    malformed_count: int = 0
    """Only release 0.4 has set it, like `SpoolRecord.options`."""


class PartCheck(msgspec.Struct, frozen=True, omit_defaults=True):
    """Which rows of a part the ingest would refuse. It can be computed again."""

    row_count: int
    key: str = ""
    """The digest of the part's revision and of the options that the check is valid for."""
    malformed_count: int = 0
    mask: bytes = b""
    """A compressed bit for each row, which is set if the row is malformed."""
    hidden_columns: tuple[str, ...] = ()
    error: str = ""
    formats: dict[str, str] = {}
    votes: int = 0
    """The formats that the table's parts must share, and the number of rows that have those."""
    required_formats: dict[str, str] = {}
    """The table's values for the `formats` that differ from them."""
    retry_after: int | None = None
    """The spool's `part_count` at the check, if a later part can change the result."""
    key_counts: KeyCounts | None = None
    """Those of a topic's part."""


class PartOffsets(msgspec.Struct, frozen=True, array_like=True):
    """The `record_count` records of a topic from which a part was made."""

    record_count: int
    packed_ranges: bytes

    @classmethod
    def describe_positions(cls, positions: pl.DataFrame) -> Self:
        """Pack the range of `offset` in each `partition`. A wide topic's spool has a million."""
        start, stop = pl.min("offset"), pl.max("offset") + 1
        rows = positions.group_by("partition").agg(start=start, length=stop - start)
        columns = rows.sort("partition").to_numpy().astype("<i8").T
        return cls(len(positions), zstandard.compress(columns.tobytes()))

    def unpack_ranges(self) -> OffsetRanges:
        rows = np.frombuffer(zstandard.decompress(self.packed_ranges), "<i8").reshape(3, -1).T
        return {index: (start, start + length) for index, start, length in rows.tolist()}


class TopicState(msgspec.Struct, forbid_unknown_fields=True):
    """How far a topic has been read."""

    offsets: dict[int, int] = {}
    """The next offset of each partition."""
    last_records: dict[int, LastRecord] = {}
    columns: list[str] = []
    """Only release 0.4 has set them. It added them to each part, in every spelling."""
    watermark: float | None = None
    malformed_count: int = 0
    malformed_offsets: list[str] = []
    missed_count: int = 0
    """The offsets that the broker deleted before they were read."""
    provisional_erasures: set[str] = set()
    """The ids of the erasures that were applied with a cutoff that no version has confirmed."""
    part_offsets: dict[str, PartOffsets] = {}
    """By name, for the parts that were read from the topic's present log."""
    erasure_matches: dict[str, bool | EndBounds] = {}
    """By the id of an erasure, whether its `TopicEnd` is exact in the present log, or bounds."""
    overlap_end: int = 0
    overlapping_partitions: set[int] = set()
    """After a change of the log, these may still repeat spooled records of up to `overlap_end`, in
    Unix milliseconds."""
    role_keys: dict[str, list[str]] = {}
    """By role, the normalized keys that the option `columns` has given it. The last is current."""
    key_aliases: dict[str, str] = {}
    """By normalized key, the key that it is read as."""


class SpoolRecord(msgspec.Struct, forbid_unknown_fields=True):
    """What a spool has. Replacing it commits new parts together with the source's position."""

    format_version: Literal[1, 2] = 2
    """Version 1 has no checksums."""
    spool_id: str = ""
    """Random. In spools with the same id, a part's name denotes the same records."""
    identity: str = ""
    """The digest of the settings that select the source's rows. Release 0.4 has stored none."""
    checks: dict[str, PartCheck] = {}
    """By the name of a part."""
    schema: str = ""
    """Identifies the source's columns."""
    storage: str = ""
    """Identifies the files of a database's table."""
    options: str = ""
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
    """The parts in `directory`. A spool is new, intact or damaged.

    If `record_error` is set, `record` is empty, and a `commit` would delete all parts. So only a
    source that can read all its rows again may go on, after `clear_parts`.
    """

    def __init__(self, directory: Path) -> None:
        self.directory, self.record = directory, SpoolRecord(spool_id=create_store_id())
        self.record_error: str | None = None
        self._record_path = directory / _RECORD_NAME
        try:
            stored = read_record(self._record_path, SpoolRecord)
        except DamagedRecordError as error:
            stored, self.record_error = None, str(error)
        self._has_record = stored is not None
        if stored:
            self.record = msgspec.structs.replace(stored, format_version=2)
        elif not self.record_error and any(directory.glob("part-*.parquet")):
            self.record_error = f"{self._record_path} is missing"

    @property
    def is_damaged(self) -> bool:
        """Whether the record or any part is missing or damaged."""
        return bool(self.record_error or self.list_damaged_names())

    def list_damaged_names(self) -> list[str]:
        """Return the names in `record.parts` whose files are missing or damaged."""
        parts = {name: open_spooled_part(self.directory / name) for name in self.record.parts}
        return [name for name, part in parts.items() if isinstance(part, DamagedPart)]

    def clear_parts(self, schema: str = "") -> None:
        """Forget all parts and the source's position. `commit` deletes the files."""
        self.record = SpoolRecord(
            spool_id=create_store_id(),
            identity=self.record.identity,
            schema=schema,
            part_count=self.record.part_count,
        )
        self.record_error = None

    def list_parts(self) -> list[Part]:
        """Return all parts with all their rows. Opening a damaged one raises `InputError`."""
        return [open_spooled_part(self.directory / name) for name in self.record.parts]

    @staticmethod
    def get_part_number(part: Part) -> int:
        """Return the number of one of `list_parts`, which increases with each `add_part`."""
        return int(part.relative_name.removeprefix("part-").removesuffix(".parquet"))

    def add_part(self, rows: pl.DataFrame, min_cursor: int = 0, max_cursor: int = 0) -> str:
        """Write a part that counts from the next `commit` on, and return its name."""
        self.write_part(name := self.allocate_part_name(), rows)
        self.record.parts[name] = SpooledPart(min_cursor, max_cursor)
        return name

    def allocate_part_name(self) -> str:
        self.record.part_count += 1
        return f"part-{self.record.part_count:09}.parquet"

    def write_part(self, name: str, rows: pl.DataFrame) -> None:
        assert self.record_error is None, "a new part could replace one that the lost record had"
        if not self._has_record:  # Parts without a record would count as damage after a kill.
            write_record(self._record_path, SpoolRecord(spool_id=self.record.spool_id))
            self._has_record = True
        write_spooled_part(self.directory / name, rows, is_rewrite=name in self.record.parts)

    def read_part(self, name: str, columns: list[str] | None = None) -> pl.DataFrame:
        """Return the rows of a part, or raise `OSError` if it is damaged."""
        return read_spooled_part(self.directory / name, columns)

    def list_columns(self, name: str) -> list[str]:
        """Return the columns of an intact part."""
        return [*pl.read_parquet_schema(self.directory / name)]

    def commit(self) -> None:
        """Store `record` durably, and delete the files that it lacks."""
        assert self.record_error is None, "only a valid record may replace parts"
        self.record.spool_id = self.record.spool_id or create_store_id(is_upgrade=True)
        offsets = self.record.topic.part_offsets
        for name in offsets.keys() - self.record.parts.keys():
            del offsets[name]
        write_record(self._record_path, self.record)
        self._has_record = True
        kept_names = {*self.record.parts, _LOCK_NAME}
        kept_names |= {path.name for path in list_record_paths(self._record_path)}
        for path in self.directory.iterdir():
            if path.name not in kept_names:
                path.unlink()


def get_spool_directory(root: Path | None, identity: str) -> Path:
    """Return the directory of the source `identity`. Without `root`, it is temporary."""
    name = xxhash.xxh3_64_hexdigest(identity.encode())
    return (root or Path(_create_temporary_root().name)) / name


def lock_spool(root: Path | None, identity: str) -> AbstractContextManager[Spool]:
    """Return `lock_spool_directory` of `get_spool_directory`."""
    return lock_spool_directory(get_spool_directory(root, identity))


@contextmanager
def lock_spool_directory(directory: Path) -> Iterator[Spool]:
    """Yield the spool in `directory` exclusively."""
    create_directory(directory, 0o700)
    with (directory / _LOCK_NAME).open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield Spool(directory)


def iter_topic_records(root: Path) -> Iterator[SpoolRecord]:
    """Yield the intact record of each topic's spool below `root`, without waiting for its lock."""
    for directory in root.glob("*/"):
        with suppress(DamagedRecordError, OSError):
            record = read_record(directory / _RECORD_NAME, SpoolRecord)
            if record and record.topic.offsets:
                yield record


def read_latest_record_time(root: Path) -> float:
    """Return the Unix time of the latest record of any topic's spool below `root`, or 0."""
    parts = (part for record in iter_topic_records(root) for part in record.parts.values())
    return max((part.max_cursor for part in parts), default=0) / 1000


@cache
def _create_temporary_root() -> tempfile.TemporaryDirectory[str]:
    root = tempfile.TemporaryDirectory(prefix="fedspectra-spool-")
    atexit.register(root.cleanup)
    return root
