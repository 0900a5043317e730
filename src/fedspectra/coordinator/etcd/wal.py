"""The end of a member's raft log, read from etcd's write-ahead log (WAL) files.

etcd reports the commit index but not the last log index, and only while it runs with a quorum.
"""

import contextlib
import os
import re
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from fedspectra.coordinator.etcd.operations import CHECKSUM_BYTES, append_checksum
from fedspectra.coordinator.etcd.wal_segment import (
    ENTRY_RECORD,
    HARD_STATE_RECORD,
    METADATA_RECORD,
    SNAPSHOT_RECORD,
    Record,
    Segment,
)

_HEAD_PATTERN = re.compile(b'"header_digest":"([0-9a-f]{64})"')
_MAX_TERM = 2**32
_TAIL_BYTES = 4096


class LogPosition(NamedTuple):
    """An entry of a raft log. The log whose last entry is greater is the more up-to-date one."""

    term: int
    log_index: int


NO_LOG = LogPosition(0, 0)


class LogSummary(NamedTuple):
    """Whose log a WAL is, and where it ends."""

    member_id: int
    position: LogPosition = NO_LOG
    """The last entry. Never overestimated."""
    commit_index: int = 0
    """The entries up to this index are committed. Later ones may be."""
    commit_term: int = 0
    """The term of the entry at `commit_index`, or 0 if the last segment lacks that entry."""
    cluster_id: int = 0


class ProposedValue(NamedTuple):
    """A value that an entry of a raft log puts."""

    value: bytes
    term: int
    is_committed: bool
    """If False, it may still be committed, because etcd does not sync the commit index."""


class DamagedLogError(Exception):
    """A WAL segment was read, and its content is invalid."""


class LogReader:
    """Summarizes the WAL in one directory, and parses it again only after it has changed."""

    def __init__(self, wal_directory: Path) -> None:
        self._wal_directory = wal_directory
        self._lock = threading.Lock()
        self._summary: LogSummary | None = None
        self._tail_offset = 0
        self._tail: tuple[Path, bytes] | None = None
        """The last segment, and its content around the offset at which etcd appends."""

    def read_summary(self) -> LogSummary | None:
        """Return the summary, or None if there is no WAL. Raise DamagedLogError or OSError."""
        with self._lock:
            if not (paths := _list_segments(self._wal_directory)):
                return None
            with paths[-1].open("rb") as file:
                tail = os.pread(file.fileno(), 2 * _TAIL_BYTES, self._tail_offset)
            if self._tail != (paths[-1], tail.rstrip(b"\0")):
                segment = _read_last_segment(paths[-1])
                self._summary = _summarize_log(segment, paths[:-1])
                self._tail_offset = max(len(segment.content) - _TAIL_BYTES, 0)
                tail = bytes(segment.content[self._tail_offset :])
                self._tail = (paths[-1], tail.rstrip(b"\0"))
            return self._summary


def list_head_digests(wal_directory: Path) -> list[str]:
    """Return the header digest of each head that the last two segments propose, oldest first."""
    return [
        digest.decode()
        for path in _list_segments(wal_directory)[-2:]
        for digest in _HEAD_PATTERN.findall(Segment(path).content)
    ]


def list_proposed_values(wal_directory: Path, key_prefix: str) -> dict[str, list[ProposedValue]]:
    """Return the values that the log after its last snapshot puts under `key_prefix`, by key and
    oldest first.

    As in etcd's replay, an entry replaces all earlier ones from its index on.
    """
    snapshot, commit_index = NO_LOG, 0
    with contextlib.suppress(DamagedLogError):
        if summary := LogReader(wal_directory).read_summary():
            commit_index = summary.commit_index
    puts: list[tuple[LogPosition, bytes, bytes]] = []
    for segment in map(Segment, _list_segments(wal_directory)):
        snapshot = max([snapshot, *map(_get_snapshot_position, segment.iter_snapshot_records())])
        for index, log_index in segment.iter_entry_indices():
            new_puts = [*segment.iter_puts(index, key_prefix.encode())]
            if new_puts or (puts and puts[-1][0].log_index >= log_index):  # The CRC is slow.
                for _, record in segment.iter_records([index]):
                    while puts and puts[-1][0].log_index >= log_index:
                        puts.pop()
                    puts += ((_get_entry_position(record), *each) for each in new_puts)
    values: dict[str, list[ProposedValue]] = {}
    for (term, log_index), key, stored in puts:
        # A leader's snapshot also replaces the entries of earlier terms beyond its index.
        is_after_snapshot = log_index > snapshot.log_index and term >= snapshot.term
        if is_after_snapshot and stored == append_checksum(key, value := stored[:-CHECKSUM_BYTES]):
            proposal = ProposedValue(value, term, log_index <= commit_index)
            values.setdefault(key.decode(), []).append(proposal)
    return values


def _list_segments(wal_directory: Path) -> list[Path]:
    # `Path.glob` would report a directory that it may not read as empty.
    try:
        return sorted(path for path in wal_directory.iterdir() if path.suffix == ".wal")
    except FileNotFoundError:
        return []


def _read_last_segment(path: Path) -> Segment:
    """Raise DamagedLogError if the readable frames of `path` end before data that etcd synced."""
    segment, previous_end = Segment(path), None
    while _has_synced_entry(segment.iter_trailing_records()):
        if segment.offsets[-1] == previous_end:
            raise DamagedLogError(f"{path} has synced entries behind an unreadable frame")
        # A running etcd may have written the gap and the later records during the read.
        previous_end, segment = segment.offsets[-1], Segment(path)
    return segment


def _has_synced_entry(records: Iterator[Record]) -> bool:
    """Return whether `records` has an entry, a later hard state, and any record after that.

    etcd writes a batch of entries, then at most one hard state, and syncs before its next write.
    So no torn write leaves this sequence.
    """
    types = (record.record_type for record in records)
    return ENTRY_RECORD in types and HARD_STATE_RECORD in types and next(types, None) is not None


def _summarize_log(segment: Segment, earlier_paths: Sequence[Path]) -> LogSummary:
    """Return the summary of the log that ends with `segment`."""
    _, metadata = next(segment.iter_records([1]), (1, None))
    if metadata is None or metadata.record_type != METADATA_RECORD:
        raise DamagedLogError(f"{segment.path} has no valid metadata record")
    snapshot_position, commit_index = NO_LOG, 0
    position = None
    for _, record in segment.iter_records(range(segment.frame_count - 1, 1, -1)):
        if record.record_type == HARD_STATE_RECORD:
            commit_index = commit_index or record.fields.get(3, 0)
        elif record.record_type == ENTRY_RECORD:
            position = position or _get_entry_position(record)
        elif record.record_type == SNAPSHOT_RECORD and position is None:
            snapshot_position = max(snapshot_position, _get_snapshot_position(record))
        if position and commit_index:
            break
    if position is None:
        earlier = Segment(earlier_paths[-1]) if earlier_paths else None
        position = _summarize_log(earlier, earlier_paths[:-1]).position if earlier else NO_LOG
    position = max(position, snapshot_position)
    # The CRC omits a record's type. One flipped bit turns a hard state into an entry whose term is
    # a member id, and etcd would win every election with it.
    if position.term > _MAX_TERM:
        raise DamagedLogError(f"{segment.path} ends with an entry of term {position.term}")
    commit_term = _find_entry_term(segment, commit_index)
    member_id, cluster_id = metadata.fields.get(1, 0), metadata.fields.get(2, 0)
    return LogSummary(member_id, position, commit_index, commit_term, cluster_id)


def _find_entry_term(segment: Segment, log_index: int) -> int:
    """Return the term of the entry at `log_index`, or 0 if `segment` does not have it."""
    for _, record in segment.iter_records(range(segment.frame_count - 1, 1, -1)):
        if record.record_type == ENTRY_RECORD:
            position = _get_entry_position(record)
            if position.log_index <= log_index:
                return position.term if position.log_index == log_index else 0
    return 0


def _get_entry_position(record: Record) -> LogPosition:
    return LogPosition(record.fields.get(2, 0), record.fields.get(3, 0))


def _get_snapshot_position(record: Record) -> LogPosition:
    return LogPosition(record.fields.get(2, 0), record.fields.get(1, 0))
