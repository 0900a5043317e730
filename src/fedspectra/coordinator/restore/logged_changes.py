"""The versions and operator changes in a raft log, read without etcd's database."""

import logging
import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from fedspectra.coordinator.etcd.operations import CHECKSUM_BYTES
from fedspectra.coordinator.etcd.wal import LogSummary
from fedspectra.coordinator.etcd.wal_segment import ENTRY_RECORD, Segment, decode_integer_fields
from fedspectra.protocol.base import Digest
from fedspectra.protocol.operator import AuditRecord, OperatorState, RestorePoint
from fedspectra.protocol.wire import decode_message

logger = logging.getLogger(__name__)

_AUDIT_PREFIX = b"/fedspectra/audit/"
_HEAD_MARKER = b'"header_digest"'
_HEAD_KEY = b"/fedspectra/state/head"
_GUARD_PATTERN = re.compile(rb"/fedspectra/(audit/|state/(head|enrollment|incarnation))")
_REQUEST_PUT, _REQUEST_TRANSACTION = 4, 6
_TRANSACTION_COMPARE, _TRANSACTION_BRANCHES = 1, (2, 3)
_COMPARE_KEY, _COMPARE_MOD_REVISION = 3, 6
_OPERATION_PUT, _OPERATION_TRANSACTION = 2, 4
"""Field numbers of etcd's `InternalRaftRequest`, `TxnRequest`, `Compare` and `RequestOp`."""


class LoggedChanges(NamedTuple):
    """What the entries of a raft log propose. A transaction among them may have failed."""

    head_versions: dict[Digest, int]
    """The version of each head, by its header digest."""
    operations: list[tuple[str, list[AuditRecord]]]
    """The operation id and the records of each write to the audit log."""
    is_whole_log: bool
    """Whether every entry from the cluster's first to the log's last was readable."""


class LoggedTransaction(NamedTuple):
    """A transaction in a raft log, whose result is unknown."""

    log_index: int
    operands: dict[str, int]
    """The `mod_revision` with which each key or prefix is compared. 0 for any other comparison."""
    writes: dict[str, bytes]
    """The keys and values of the puts in both branches."""


def read_logged_transactions(wal_directory: Path, log: LogSummary) -> list[LoggedTransaction]:
    """Return the transactions on a guard key or an audit entry, from the last gap in `log` on.

    Entries that a later leader has overwritten are omitted.
    """
    transactions: list[LoggedTransaction] = []
    last_index, has_gap = 0, False
    for path in sorted(wal_directory.glob("*.wal")):
        segment, last_frame_index = Segment(path), 0
        for frame_index, record in segment.iter_records(range(segment.frame_count)):
            has_gap |= frame_index != last_frame_index + 1
            last_frame_index = frame_index
            if record.record_type != ENTRY_RECORD:
                continue
            log_index = record.fields.get(3, 0)
            if has_gap or log_index > last_index + 1:
                transactions.clear()
            while transactions and transactions[-1].log_index >= log_index:
                transactions.pop()
            last_index, has_gap = log_index, False
            if _GUARD_PATTERN.search(record.payload):
                content = dict(_iterate_fields(bytes(record.payload))).get(_REQUEST_TRANSACTION)
                transactions.append(_decode_transaction(log_index, content or b""))
        has_gap |= segment.has_trailing_data or last_frame_index != segment.frame_count - 1
    return transactions if last_index == log.position.log_index else []


def includes_logged_changes(
    wal_directory: Path, log: LogSummary, point: RestorePoint, state: OperatorState
) -> bool:
    """Return whether `point` and `state` provably have every change up to `log.position`.

    `point` must be a committed version. Log a warning for each change that they may lack.
    """
    changes = read_logged_changes(wal_directory, log)
    later_versions = sorted(
        {each for each in changes.head_versions.values() if each > point.version}
    )
    descriptions = [f"version {version}" for version in later_versions]
    known_ids, known_records = set(state.operation_ids), set(state.audit_log)
    for operation_id, records in changes.operations:
        if operation_id not in known_ids:
            descriptions += (
                f"`{r.action}` of {r.subject}" for r in records if r not in known_records
            )
    if descriptions:
        logger.warning(
            "the raft log proposes changes that this restore lacks: %s. Without etcd's database, "
            "it is unknown whether they committed. Another replica may have them",
            ", ".join(descriptions),
        )
    return (
        changes.is_whole_log and point.header_digest in changes.head_versions and not descriptions
    )


def read_logged_changes(wal_directory: Path, log: LogSummary) -> LoggedChanges:
    """Return the changes in the WAL with the summary `log`, including overwritten entries."""
    head_versions: dict[Digest, int] = {}
    operations: list[tuple[str, list[AuditRecord]]] = []
    is_whole_log, last_index = True, 0
    for path in sorted(wal_directory.glob("*.wal")):
        segment, record_count = Segment(path), 0
        for _, record in segment.iter_records(range(segment.frame_count)):
            record_count += 1
            if record.record_type == ENTRY_RECORD:
                # A purged segment and a leader's snapshot each leave a gap in the indices.
                is_whole_log &= record.fields.get(3, 0) <= last_index + 1
                last_index = record.fields.get(3, 0)
            payload = bytes(record.payload)
            if _AUDIT_PREFIX not in payload and _HEAD_MARKER not in payload:
                continue
            for key, value in _iterate_request_puts(payload):
                if key.startswith(_AUDIT_PREFIX):
                    records = decode_message(value, list[AuditRecord])
                    operations.append((key.removeprefix(_AUDIT_PREFIX).decode(), records))
                elif key == _HEAD_KEY:
                    # The log may have the heads of every earlier format.
                    head = msgspec.json.decode(value)
                    head_versions[head["header_digest"]] = head["header"]["version"]
        # The first frame only carries the CRC of the previous segment.
        is_whole_log &= record_count == segment.frame_count - 1 and not segment.has_trailing_data
    is_whole_log &= last_index == log.position.log_index
    return LoggedChanges(head_versions, operations, is_whole_log)


def _decode_transaction(log_index: int, transaction: bytes) -> LoggedTransaction:
    operands: dict[str, int] = {}
    for number, content in _iterate_fields(transaction):
        if number == _TRANSACTION_COMPARE:
            key = dict(_iterate_fields(content))[_COMPARE_KEY].decode()
            # A second comparison of `key` is the `Compare.equivalent` of the first.
            operands.setdefault(key, decode_integer_fields(content).get(_COMPARE_MOD_REVISION, 0))
    writes = {key.decode(): value for key, value in _iterate_transaction_puts(transaction)}
    return LoggedTransaction(log_index, operands, writes)


def _iterate_request_puts(request: bytes) -> Iterator[tuple[bytes, bytes]]:
    for number, content in _iterate_fields(request):
        if number == _REQUEST_PUT:
            yield _decode_put(content)
        elif number == _REQUEST_TRANSACTION:
            yield from _iterate_transaction_puts(content)


def _iterate_transaction_puts(transaction: bytes) -> Iterator[tuple[bytes, bytes]]:
    for branch, operation in _iterate_fields(transaction):
        for number, content in (
            _iterate_fields(operation) if branch in _TRANSACTION_BRANCHES else ()
        ):
            if number == _OPERATION_PUT:
                yield _decode_put(content)
            elif number == _OPERATION_TRANSACTION:
                yield from _iterate_transaction_puts(content)


def _decode_put(put: bytes) -> tuple[bytes, bytes]:
    fields = dict(_iterate_fields(put))
    return fields[1], fields.get(2, b"")[:-CHECKSUM_BYTES]


def _iterate_fields(message: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield the length-delimited fields of a protobuf `message` whose others are varints."""
    offset = 0
    while offset < len(message):
        tag, offset = _decode_varint(message, offset)
        value, offset = _decode_varint(message, offset)
        if tag & 7 == 2:
            yield tag >> 3, message[offset : offset + value]
            offset += value


def _decode_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while message[offset] & 0x80:
        value |= (message[offset] & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
    return value | message[offset] << shift, offset + 1
