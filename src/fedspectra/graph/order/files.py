"""The files of a table's history. Nothing else in the graph store is needed to read them.

    TABLE.json      the manifest, whose replacement commits a change
    TABLE-ID.arrow  Arrow IPC files: the segments of entries, and the conflicts

A segment is sorted by key, and replaces all entries of its keys in earlier segments. An append
therefore reads and writes the entries of its own ids only.
"""

import logging
import secrets
from collections.abc import Sequence
from functools import lru_cache
from pathlib import Path

import msgspec
import numpy as np
import polars as pl
import pyarrow as pa
import xxhash

from fedspectra.graph.order.entries import create_empty_entries
from fedspectra.graph.order.parts import OrderRules, PartPosition
from fedspectra.graph.order.resolution import CONFLICT_SCHEMA
from fedspectra.protocol.base import compute_digest
from fedspectra.system.files import (
    create_directory,
    is_media_error,
    replace_atomically,
    write_atomically,
)
from fedspectra.system.records import create_store_id

logger = logging.getLogger(__name__)

FORMAT_VERSION = 2
"""`migration` reads version 1."""
_MIN_SEGMENT_RATIO = 4
"""A segment is merged with the next one unless it has this many times its entries."""


class SavedPart(msgspec.Struct, frozen=True, gc=False):
    number: int
    """The `part` of its entries. It stays the same when the file is rewritten."""
    key: str
    revision: str
    position: PartPosition
    id_count: int = 0
    digest: int = 0
    """The XOR of its entries' hashes."""
    arrival: int = 0
    """The latest of its entries."""


class FrameFile(msgspec.Struct, frozen=True):
    name: str
    row_count: int
    checksum: int


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    history_id: str = ""
    """Random. A snapshot with the same id has exactly the rows that the entries select."""
    arrival: int = 0
    """The number of the latest ingest."""
    rules: OrderRules = OrderRules()
    options: str = ""
    """The input options under which the entries were hashed."""
    reader_version: int = 3
    """The `READER_VERSION` of the latest ingest that read the whole table."""
    parts: tuple[SavedPart, ...] = ()
    next_part_number: int = 0
    segments: tuple[FrameFile, ...] = ()
    conflicts: FrameFile | None = None
    has_repeated_delivery: bool = False
    expires_at: int | None = None
    """The Unix time at which an id that no part has must be forgotten."""
    store_id: str = ""
    """Random. A history that was lost and started again has another."""

    def list_files(self) -> list[FrameFile]:
        return [*self.segments, *filter(None, [self.conflicts])]


class _Envelope(msgspec.Struct):
    format_version: int
    checksum: str
    manifest: msgspec.Raw


class HistoryFiles:
    """The saved history of `table` in `directory`, as it is when this object is created.

    `manifest` is an empty one if the history is absent or `is_damaged`.
    """

    def __init__(self, directory: Path, table: str) -> None:
        self.directory, self._table = directory, table
        self._path = directory / f"{table}.json"
        self.manifest, self.is_damaged = Manifest(), False
        self._tables: dict[str, pa.Table] = {}
        # Another error of the file system may be transient, so it must not count as damage.
        try:
            if self._path.exists():
                self._open_manifest(_decode_manifest(self._path.read_bytes()))
        except (OSError, ValueError) as error:
            if not (isinstance(error, FileNotFoundError | ValueError) or is_media_error(error)):
                raise
            self.is_damaged = True
            logger.warning("%s is damaged, so it is created again: %s", self._path, error)

    def read_entries(self, keys: pl.Series | None = None) -> pl.DataFrame:
        """Return the entries of the distinct `keys`, by default all."""
        tables = [self._tables[segment.name] for segment in self.manifest.segments]
        if keys is not None:
            tables = [_select_keys(table, keys) for table in tables]
        return _merge_segments([*map(pl.DataFrame, tables)])

    def read_conflicts(self) -> pl.DataFrame:
        if file := self.manifest.conflicts:
            return pl.DataFrame(self._tables[file.name])
        return pl.DataFrame(schema=CONFLICT_SCHEMA)

    def save_history(
        self, manifest: Manifest, entries: pl.DataFrame, conflicts: pl.DataFrame
    ) -> None:
        """Commit `manifest`, with all `conflicts` and with `entries` after its segments."""
        create_directory(self.directory, 0o700)
        store_id = self.manifest.store_id or create_store_id(is_upgrade=self.manifest.arrival > 0)
        segments = [*manifest.segments]
        while segments and segments[-1].row_count < _MIN_SEGMENT_RATIO * len(entries):
            entries = _merge_segments([pl.DataFrame(self._tables[segments.pop().name]), entries])
        segments += filter(None, [self._write_frame(entries.sort("key"))])
        manifest = msgspec.structs.replace(
            manifest,
            store_id=store_id,
            segments=tuple(segments),
            conflicts=self._write_frame(conflicts),
        )
        content = msgspec.json.encode(manifest)
        envelope = _Envelope(FORMAT_VERSION, compute_digest(content), msgspec.Raw(content))
        write_atomically(self._path, msgspec.json.encode(envelope))
        self._open_manifest(manifest)
        self.delete_files(keep=[self._path.name, *self._tables])

    def delete_files(self, keep: Sequence[str] = ()) -> None:
        """Delete the table's files of any format version, except those with the names `keep`."""
        for path in (*self.directory.glob(f"{self._table}*"), *self.directory.glob(".*.tmp")):
            if path.name not in keep:
                path.unlink()

    def _open_manifest(self, manifest: Manifest) -> None:
        tables = {}
        for file in manifest.list_files():
            path = self.directory / file.name
            if _compute_checksum(path, path.stat().st_ctime_ns) != file.checksum:
                raise ValueError(f"{file.name} does not match its checksum")
            tables[file.name] = pa.ipc.open_file(pa.py_buffer(np.memmap(path, mode="r"))).read_all()
        self.manifest, self._tables = manifest, tables

    def _write_frame(self, frame: pl.DataFrame) -> FrameFile | None:
        if frame.is_empty():
            return None
        path = self.directory / f"{self._table}-{secrets.token_hex(8)}.arrow"
        table = frame.rechunk().to_arrow()
        with (
            replace_atomically(path) as temporary_path,
            temporary_path.open("wb") as file,
            pa.ipc.new_file(file, table.schema) as writer,
        ):
            writer.write_table(table)
        return FrameFile(path.name, len(frame), _compute_checksum(path, path.stat().st_ctime_ns))


def _decode_manifest(content: bytes) -> Manifest:
    envelope = msgspec.json.decode(content, type=_Envelope)
    if envelope.format_version != FORMAT_VERSION:
        raise ValueError(f"format version is {envelope.format_version}, not {FORMAT_VERSION}")
    if compute_digest(memoryview(envelope.manifest)) != envelope.checksum:
        raise ValueError("it does not match its checksum")
    return msgspec.json.decode(envelope.manifest, type=Manifest)


@lru_cache(maxsize=256)
def _compute_checksum(path: Path, _changed_ns: int) -> int:
    """Return the hash of the file at `path`. Its inode change time is part of the cache key."""
    digest = xxhash.xxh3_64()
    with path.open("rb") as file:  # A bad sector in a memory map would kill the process.
        while block := file.read(1 << 20):
            digest.update(block)
    return digest.intdigest()


def _select_keys(segment: pa.Table, keys: pl.Series) -> pa.Table:
    """Return the rows of `segment` that have one of the distinct `keys`, by binary search."""
    stored = segment["key"].to_numpy()
    starts = stored.searchsorted(keys.to_numpy(), "left")
    counts = stored.searchsorted(keys.to_numpy(), "right") - starts
    return segment.take(
        np.arange(counts.sum()) + (starts + counts - counts.cumsum()).repeat(counts)
    )


def _merge_segments(segments: Sequence[pl.DataFrame]) -> pl.DataFrame:
    """Return the entries of each key from the last of `segments` that has it."""
    merged = create_empty_entries()
    for segment in reversed(segments):
        remaining = segment.join(merged, "key", "anti") if len(merged) else segment
        merged = pl.concat([merged, remaining], how="diagonal")
    return merged
