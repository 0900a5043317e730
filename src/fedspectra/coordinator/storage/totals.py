"""The private files of reconciliation. Unlike blobs, they expire, and no bank can read them."""

from pathlib import Path

import msgspec
import zstandard

from fedspectra.coordinator.rounds.records import TotalsHead
from fedspectra.coordinator.storage.disk import read_file
from fedspectra.detection.reconciliation.records import is_intact_file
from fedspectra.protocol.base import Message


class TotalsFiles(Message, frozen=True):
    """The new private files of a version, and the names that its head keeps."""

    contents: dict[str, bytes]
    head: TotalsHead


class _RecordOutline(msgspec.Struct):
    previous_name: str | None


def decode_previous_name(content: bytes) -> str | None:
    """Return `TotalsRecord.previous_name` of an intact file, without decoding its totals."""
    return msgspec.msgpack.decode(zstandard.decompress(content), type=_RecordOutline).previous_name


def read_totals_file(directory: Path, name: str) -> bytes | None:
    """Return the file `name` in `directory`, or None if it is missing or damaged."""
    content = read_file(directory / name)
    return content if content is not None and is_intact_file(name, content) else None
