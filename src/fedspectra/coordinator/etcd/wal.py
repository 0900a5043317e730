"""The end of a member's raft log, read from etcd's write-ahead log files.

etcd reports the commit index but not the last log index, and only while it runs with a quorum.
A WAL segment is a sequence of frames: an 8-byte little-endian header, a protobuf `Record`
(1: type, 2: CRC-32C of all data so far, 3: data), and padding to 8 bytes.
"""

import mmap
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

_METADATA_RECORD, _ENTRY_RECORD, _SNAPSHOT_RECORD = 1, 2, 5
_FRAME_HEADER = struct.Struct("<Q")
_MAX_TERM = 2**32
_ZERO_SECTOR = bytes(512)
_READ_BYTES = 2**20
_CRC32C_POLYNOMIAL = 0x82F63B78


class LogPosition(NamedTuple):
    """The last entry of a raft log. The greater position is the more up-to-date log."""

    term: int
    log_index: int


class LogSummary(NamedTuple):
    """Whose log a WAL is, and where it ends."""

    member_id: int
    position: LogPosition


def read_log_summary(wal_directory: Path) -> LogSummary | None:
    """Return the summary of the WAL in `wal_directory`, or None if it is absent or unreadable."""
    snapshot_position = LogPosition(0, 0)
    member_id = None
    for path in sorted(wal_directory.glob("*.wal"), reverse=True):
        records = list(_iter_frames(_read_written_part(path)))
        # A segment starts with the CRC of the previous segment, followed by the metadata.
        metadata = _decode_record(records, 1) if len(records) > 1 else None
        if metadata is None or metadata[0] != _METADATA_RECORD:
            return None
        member_id = metadata[1].get(1, 0)
        for index in range(len(records) - 1, 1, -1):
            record_type, fields = _decode_record(records, index) or (0, {})
            if record_type == _SNAPSHOT_RECORD:
                position = LogPosition(fields.get(2, 0), fields.get(1, 0))
                snapshot_position = max(snapshot_position, position)
            elif record_type == _ENTRY_RECORD:
                position = LogPosition(fields.get(2, 0), fields.get(3, 0))
                # The CRC omits a record's type. One flipped bit turns a hard state into an entry
                # whose term is a member id, and etcd would win every election with it.
                if position.term > _MAX_TERM:
                    return None
                return LogSummary(member_id, max(snapshot_position, position))
    return None if member_id is None else LogSummary(member_id, snapshot_position)


def _read_written_part(path: Path) -> memoryview:
    """Return a segment up to its first zeroed sector, where etcd too would truncate the log."""
    size = path.stat().st_size
    # Anonymous pages return to the system. malloc would keep a segment's 64 MB in the arena of
    # every worker thread that has read one.
    content = mmap.mmap(-1, max(size, 1))
    with path.open("rb") as file:
        while chunk := file.read(min(_READ_BYTES, size - content.tell())):
            if (offset := chunk.find(_ZERO_SECTOR)) >= 0:
                content.write(chunk[: offset + len(_ZERO_SECTOR)])
                break
            content.write(chunk)
    return memoryview(content)[: content.tell()]


def _iter_frames(segment: memoryview) -> Iterator[memoryview]:
    offset = 0
    while offset + 8 <= len(segment):
        (header,) = _FRAME_HEADER.unpack_from(segment, offset)
        size, padding = header & (2**56 - 1), (header >> 56) & 7
        if size == 0 or offset + 8 + size > len(segment):
            return
        yield segment[offset + 8 : offset + 8 + size]
        offset += 8 + size + padding


def _decode_record(records: list[memoryview], index: int) -> tuple[int, dict[int, int]] | None:
    """Return the type of a record and the integer fields of its data; None if it is torn."""
    try:
        previous_fields, _ = _decode_message(records[index - 1])
        fields, data = _decode_message(records[index])
        if _update_crc32c(previous_fields.get(2, 0), data) != fields.get(2, 0):
            return None
        return fields.get(1, 0), _decode_message(data)[0]
    except (IndexError, ValueError):
        return None


def _decode_message(message: memoryview) -> tuple[dict[int, int], memoryview]:
    """Return the varint fields of a protobuf message, and its last length-delimited field."""
    fields = {}
    data = message[:0]
    offset = 0
    while offset < len(message):
        tag, offset = _decode_varint(message, offset)
        value, offset = _decode_varint(message, offset)
        if tag & 7 == 0:
            fields[tag >> 3] = value
        elif tag & 7 == 2:
            data = message[offset : offset + value]
            offset += value
        else:
            raise ValueError(f"unexpected protobuf wire type {tag & 7}")
    return fields, data


def _decode_varint(message: memoryview, offset: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        byte = message[offset]
        offset += 1
        value |= (byte & 0x7F) << shift
        shift += 7
        if byte < 0x80:
            return value, offset


def _compute_crc32c_table_entry(value: int) -> int:
    for _ in range(8):
        value = (value >> 1) ^ (_CRC32C_POLYNOMIAL if value & 1 else 0)
    return value


_CRC32C_TABLE = [_compute_crc32c_table_entry(byte) for byte in range(256)]


def _update_crc32c(crc: int, data: memoryview) -> int:
    crc ^= 0xFFFFFFFF
    for byte in data:
        crc = _CRC32C_TABLE[(crc ^ byte) & 0xFF] ^ (crc >> 8)
    return crc ^ 0xFFFFFFFF
