"""Appends records to a WAL segment of a stopped etcd member."""

import struct

from fedspectra.coordinator.etcd import wal_segment
from fedspectra.coordinator.etcd.wal_segment import ENTRY_RECORD, HARD_STATE_RECORD, Segment


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_varint(value >> 7)


def encode_fields(fields):
    return b"".join(bytes([number << 3]) + encode_varint(value) for number, value in fields.items())


def append_record(path, record_type, fields):
    """Append a record with the integer `fields` to a segment that ends with its last frame."""
    segment, data = Segment(path), encode_fields(fields)
    start = segment.offsets[-2] + 8
    (size,) = struct.unpack_from("<I", segment.content, start - 8)
    previous_fields, _ = wal_segment._decode_message(segment.content[start : start + size])
    crc = wal_segment._update_crc32c(previous_fields[2], data)
    record = encode_fields({1: record_type, 2: crc}) + b"\x1a" + encode_varint(len(data)) + data
    padding_size = -len(record) % 8
    header = struct.pack("<Q", len(record) | (padding_size and (0x80 | padding_size) << 56))
    with path.open("ab") as file:
        file.write(header + record + bytes(padding_size))


def overwrite_last_entry(path):
    """Log the committed empty entry of the next term's leader, as a member that rejoins does."""
    segment = Segment(path)
    ((_, entry),) = segment.iter_records([segment.frame_count - 1])
    term, log_index = entry.fields[2] + 1, entry.fields[3]
    append_record(path, ENTRY_RECORD, {2: term, 3: log_index})
    append_record(path, HARD_STATE_RECORD, {1: term, 3: log_index})
