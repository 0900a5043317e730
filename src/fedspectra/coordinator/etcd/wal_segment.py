"""The encoding of a segment of etcd's write-ahead log (WAL), in the 3.4 and 3.5 release lines.

A segment is a sequence of frames: an 8-byte little-endian header, a protobuf `Record`
(1: type, 2: CRC-32C of all data so far, 3: data), and padding to 8 bytes.
"""

import bisect
import contextlib
import itertools
import mmap
import re
import struct
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

METADATA_RECORD, ENTRY_RECORD, HARD_STATE_RECORD, SNAPSHOT_RECORD = 1, 2, 3, 5
ZERO_SECTOR = bytes(512)

_READ_BYTES = 2**20
_ZERO_CHUNK = bytes(_READ_BYTES)
_RECORD_START = re.compile(rb"\x08[\x02\x03\x05]\x10")
"""The type of an entry, hard state or snapshot record, and the tag of its CRC."""
_FRAME_HEADER = struct.Struct("<Q")
_SIZE_MASK = 2**56 - 1
_CRC32C_POLYNOMIAL = 0x82F63B78


class Record(NamedTuple):
    """A record whose CRC is valid."""

    record_type: int
    fields: dict[int, int]
    """The integer fields of the record's data, by protobuf field number."""


class Segment:
    """A segment file up to a zeroed sector outside a valid record, where etcd too truncates it."""

    def __init__(self, path: Path) -> None:
        self.path = path
        size = path.stat().st_size
        # Anonymous pages return to the system. malloc would keep a segment's 64 MB in the arena of
        # every worker thread that has read one.
        self._buffer = buffer = mmap.mmap(-1, max(size, 1))
        self._data_end = offset = 0
        with path.open("rb") as file:
            while chunk := file.read(min(_READ_BYTES, size - offset)):
                if not _ZERO_CHUNK.startswith(chunk):
                    buffer[offset : offset + len(chunk)] = chunk
                    self._data_end = offset + len(chunk.rstrip(b"\0"))
                offset += len(chunk)
        content, end = memoryview(buffer)[:offset], offset
        offsets, search_start = _find_frame_offsets(content), 0
        while (zero_offset := buffer.find(ZERO_SECTOR, search_start, end)) >= 0:
            index = bisect.bisect(offsets, zero_offset) - 1
            if not (0 < index < len(offsets) - 1 and _decode_record(content, offsets, index)):
                end = zero_offset + len(ZERO_SECTOR)
                break
            search_start = offsets[index + 1]
        self.content = content[:end]
        self.offsets = offsets[: bisect.bisect(offsets, end)]
        self.frame_count = len(self.offsets) - 1

    def iter_trailing_records(self) -> Iterator[Record]:
        """Yield the valid records that follow the last valid frame, found by their first bytes."""
        frames = self.iter_records(range(self.frame_count - 1, 0, -1))
        start = next((self.offsets[index + 1] for index, _ in frames), 0)
        content = memoryview(self._buffer)
        matches = _RECORD_START.finditer(content, start + 8, self._data_end)
        candidates = (match.start() - 8 for match in matches if match.start() % 8 == 0)
        for offsets in itertools.pairwise(candidates):
            if record := _decode_record(content, offsets, 1):
                yield record

    def iter_snapshot_records(self) -> Iterator[Record]:
        """Yield the valid snapshot records. Only their frames are decoded."""
        return (record for _, record in self.iter_records(self._iter_frames(SNAPSHOT_RECORD)))

    def iter_entry_indices(self) -> Iterator[tuple[int, int]]:
        """Yield the frame index and the log index of each entry, without checking its CRC."""
        for index in self._iter_frames(ENTRY_RECORD):
            with contextlib.suppress(IndexError, ValueError):
                _, data = _decode_frame(self.content, self.offsets[index])
                yield index, _decode_message(data)[0].get(3, 0)

    def iter_puts(self, index: int, key_prefix: bytes) -> Iterator[tuple[bytes, bytes]]:
        """Yield the `PutRequest`s (1: key, 2: value) with `key_prefix` in the frame `index`.

        This does not check its CRC. Keys must be below 128 bytes.
        """
        pattern = re.compile(rb"\x0a([\x00-\x7f])" + re.escape(key_prefix))
        for match in pattern.finditer(self.content, *self.offsets[index : index + 2]):
            key_end = match.end(1) + match[1][0]
            if bytes(self.content[key_end : key_end + 1]) == b"\x12":
                with contextlib.suppress(IndexError):
                    size, start = _decode_varint(self.content, key_end + 1)
                    key = bytes(self.content[match.end(1) : key_end])
                    yield key, bytes(self.content[start : start + size])

    def iter_records(self, indices: Iterable[int]) -> Iterator[tuple[int, Record]]:
        """Yield each of the frame `indices` that has a valid record, with that record."""
        for index in indices:
            if 0 < index < self.frame_count and (
                record := _decode_record(self.content, self.offsets, index)
            ):
                yield index, record

    def _iter_frames(self, record_type: int) -> Iterator[int]:
        start, content = bytes([0x08, record_type]), self.content
        return (i for i, at in enumerate(self.offsets[:-1]) if content[at + 8 : at + 10] == start)


def _find_frame_offsets(content: memoryview) -> list[int]:
    """Return the offset of each complete frame in `content`, followed by the end of the last."""
    offsets = [offset := 0]
    content_size, unpack_header = len(content), _FRAME_HEADER.unpack_from
    while offset + 8 <= content_size:
        (header,) = unpack_header(content, offset)
        size = header & _SIZE_MASK
        if size == 0 or offset + 8 + size > content_size:
            break
        offsets.append(offset := offset + 8 + size + ((header >> 56) & 7))
    return offsets


def _decode_record(content: memoryview, offsets: Sequence[int], index: int) -> Record | None:
    """Return the record of frame `index`, or None if it is torn or damaged.

    `offsets` is the result of `_find_frame_offsets(content)`. `index` must be at least 1, because
    a record's CRC continues that of the previous record.
    """
    try:
        previous_fields, _ = _decode_frame(content, offsets[index - 1])
        fields, data = _decode_frame(content, offsets[index])
        if _update_crc32c(previous_fields.get(2, 0), data) != fields.get(2, 0):
            return None
        return Record(fields.get(1, 0), _decode_message(data)[0])
    except (IndexError, ValueError):
        return None


def _decode_frame(content: memoryview, offset: int) -> tuple[dict[int, int], memoryview]:
    size = _FRAME_HEADER.unpack_from(content, offset)[0] & _SIZE_MASK
    return _decode_message(content[offset + 8 : offset + 8 + size])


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


def _update_crc32c(crc: int, data: bytes | memoryview) -> int:
    crc ^= 0xFFFFFFFF
    for byte in data:
        crc = _CRC32C_TABLE[(crc ^ byte) & 0xFF] ^ (crc >> 8)
    return crc ^ 0xFFFFFFFF
