"""What the failures of an etcd process prove about its data. Pure functions.

A signal, a timeout or an error of the operating system proves nothing, however often it repeats.
Only etcd's own crash report does, or a failed comparison of the stored values.
"""

import errno
import os
import re
from typing import NamedTuple

from fedspectra.coordinator.etcd.gateway import EtcdUnavailableError
from fedspectra.protocol.errors import StorageError

REQUIRED_CRASH_COUNT = 2
"""One crash may be a race inside etcd, so a conclusion needs this many."""

# A panic or a fatal log entry, up to the end of the stack of the goroutine that caused it.
_CRASH_REPORT = re.compile(
    r'^(?:\{"level":"(?:fatal|panic)".*|(?:panic|fatal error):.*(?:\n.+)*(?:\n(?:\n.+)+)?)',
    re.MULTILINE,
)
_STORAGE_CODE = re.compile(
    r"bbolt|readWAL|\bmvcc|\bwal(pb)?[:.]|\bsnap:|\bproto:|raft(/v3)?\.newRaft"
)
_RESOURCE_ERRORS = (
    "address already in use",
    "cannot assign requested address",
    "disk quota exceeded",
    # etcd reports only the torn record, not that it could not write its copy of the segment.
    "failed to repair wal",
    "file too large",
    "no space left on device",
    "permission denied",
    "read-only file system",
    "too many open files",
)
_SYSTEM_ERRORS = ("out of memory", *(os.strerror(code).lower() for code in errno.errorcode))


class InvalidDataError(StorageError):
    """The member's stored values fail their checksums, or differ from a majority's."""


class EtcdExitedError(EtcdUnavailableError):
    """The etcd process has ended. `output` is the end of its stderr."""

    def __init__(self, output: str) -> None:
        match = _CRASH_REPORT.search(output)
        report = match[0] if match else ""
        lines = report.splitlines()[:1] or output.splitlines() or ["no output"]
        super().__init__("etcd exited: " + lines[-1].partition(',"stacktrace"')[0][:400])
        lacks_resource = any(text in report.lower() for text in _RESOURCE_ERRORS)
        self.is_crash = bool(report) and not lacks_resource
        """Whether etcd ended itself, for a reason that new data might remove."""
        has_system_error = lacks_resource or any(text in report for text in _SYSTEM_ERRORS)
        self.reports_damage = bool(_STORAGE_CODE.search(report)) and not has_system_error
        """Whether etcd's storage code rejected the content of a file."""


class StalledMemberError(EtcdUnavailableError):
    """The member passes committed writes without applying them, as after a flipped bit in the
    database's `consistent_index`. Its raft log is intact."""


class FailureRecord(NamedTuple):
    """The evidence against a member's data since that data was created or last verified."""

    crash_count: int = 0
    damage_report_count: int = 0
    has_invalid_values: bool = False

    @property
    def is_damaged(self) -> bool:
        """Whether the data is proved unusable, so that a quorum need not wait for it."""
        return self.has_invalid_values or self.damage_report_count >= REQUIRED_CRASH_COUNT

    @property
    def needs_new_data(self) -> bool:
        """Whether to copy the data again, once the other replicas have committed without it."""
        return self.is_damaged or self.crash_count >= REQUIRED_CRASH_COUNT


def record_failure(record: FailureRecord, error: Exception) -> FailureRecord:
    """Return `record` with the evidence of `error`, which ended a run of etcd."""
    if isinstance(error, InvalidDataError):
        return record._replace(has_invalid_values=True)
    if isinstance(error, StalledMemberError):
        return record._replace(crash_count=record.crash_count + REQUIRED_CRASH_COUNT)
    if not isinstance(error, EtcdExitedError):
        return record
    return record._replace(
        crash_count=record.crash_count + error.is_crash,
        damage_report_count=record.damage_report_count + error.reports_damage,
    )
