"""The files that publish a snapshot or an overlay."""

from functools import lru_cache
from pathlib import Path

import msgspec
import numpy as np
from safetensors import SafetensorError
from safetensors.numpy import load_file, save_file

from fedspectra.graph.ingest.changes import TABLE_NAMES, IngestedSource, TableName
from fedspectra.graph.ingest.shrinkage import Peak
from fedspectra.graph.overlay import AppliedOverlay
from fedspectra.graph.storage.arrays import create_damage_error
from fedspectra.graph.storage.layout import SnapshotLayout, iter_references
from fedspectra.graph.storage.retention import Retention
from fedspectra.graph.transfers import Overlay, Transfers
from fedspectra.protocol.base import compute_digest
from fedspectra.system.files import replace_atomically, write_atomically
from fedspectra.system.records import read_stored_file
from fedspectra.tables.sources.files import format_file_revision

FORMAT_VERSION = 4
"""Earlier versions have file times in place of revisions, and lack fields that have defaults."""


class SnapshotRecord(msgspec.Struct, frozen=True):
    layout: SnapshotLayout
    checksums: dict[str, int]
    source: IngestedSource
    initial_node_count: int
    """The nodes after the most recent ingest that read every file."""
    peaks: dict[TableName, Peak] = msgspec.field(default_factory=dict)
    retention: Retention = msgspec.field(default_factory=Retention)


class _Envelope(msgspec.Struct):
    format_version: int
    checksum: str = ""
    record: msgspec.Raw = msgspec.Raw()


def write_record(directory: Path, record: SnapshotRecord) -> Path:
    content = msgspec.json.encode(record)
    envelope = _Envelope(FORMAT_VERSION, compute_digest(content), msgspec.Raw(content))
    name = f"{record.layout.snapshot:010}-{record.layout.compute_version()}.json"
    write_atomically(directory / name, msgspec.json.encode(envelope))
    return directory / name


class RecordCache:
    """The last few records, and the file names of many. One with 8,064 part files has 3 MB."""

    def __init__(self) -> None:
        self._written: tuple[object, SnapshotRecord] | None = None
        self._read_version = lru_cache(4)(lambda path, *_: _read_record(path))
        self._list_names = lru_cache(64)(lambda path, *_: _list_file_names(self.read_record(path)))

    def write_record(self, directory: Path, record: SnapshotRecord) -> None:
        self._written = _identify_file(write_record(directory, record)), record

    def read_record(self, path: Path) -> SnapshotRecord:
        identity, written = _identify_file(path), self._written
        return written[1] if written and written[0] == identity else self._read_version(*identity)

    def list_file_names(self, path: Path) -> set[str]:
        """Return the array files to which the record at `path` refers."""
        return self._list_names(*_identify_file(path))


def _identify_file(path: Path) -> tuple[Path, int, int, int]:
    status = path.stat()
    return path, status.st_ino, status.st_size, status.st_ctime_ns


def _list_file_names(record: SnapshotRecord) -> set[str]:
    return {name for array in iter_references(record.layout) for name in array.list_file_names()}


def _read_record(path: Path) -> SnapshotRecord:
    try:
        envelope = msgspec.json.decode(read_stored_file(path) or b"", type=_Envelope)
    except ValueError as error:
        raise create_damage_error(path, f"is not a snapshot record ({error})") from error
    if envelope.format_version not in range(1, FORMAT_VERSION + 1):
        raise create_damage_error(
            path, f"has format version {envelope.format_version}, not {FORMAT_VERSION}"
        )
    if compute_digest(memoryview(envelope.record)) != envelope.checksum:
        raise create_damage_error(path, "does not match its checksum")
    is_current = envelope.format_version == FORMAT_VERSION
    content = envelope.record if is_current else _add_revisions(envelope.record)
    return msgspec.json.decode(content, type=SnapshotRecord)


def _add_revisions(content: msgspec.Raw) -> bytes:
    """Return a record of format version 1 to 3 with the present fields of `IngestedPart`."""
    record = msgspec.json.decode(content)
    for table in TABLE_NAMES:
        for part in record["source"][table]:
            times = part["modified_ns"], part.get("changed_ns", 0)
            part |= {"key": part["path"], "revision": format_file_revision(part["size"], *times)}
            part["delivered_at"] = min(times) / 1e9
    return msgspec.json.encode(record)


def write_overlay(path: Path, overlay: AppliedOverlay) -> None:
    arrays = {"removed_rows": overlay.removed_rows, "added_node_keys": overlay.added_node_keys}
    # Serializing to bytes would copy up to 2 GB, and hold the GIL meanwhile.
    with replace_atomically(path) as temporary_path:
        try:
            save_file(arrays | overlay.added_columns, temporary_path)
        except SafetensorError as error:
            raise OSError(str(error)) from error


def read_overlay(path: Path) -> Overlay:
    try:
        arrays = load_file(path)
    except SafetensorError as error:
        raise create_damage_error(path, f"is not an overlay ({error})") from error
    removed_rows, added_node_keys = arrays.pop("removed_rows"), arrays.pop("added_node_keys")
    added = Transfers(np.arange(len(arrays["src"]), dtype=np.uint32), **arrays)
    return Overlay(removed_rows, added, added_node_keys)
