"""One replica's files. Every method blocks, and every read is verified.

`blobs/` holds the recent versions, each file named by its SHA-256 digest, and `packs/` the older
ones. `segments/` holds the updates: each file is a concatenation of request bodies, whose offsets
and checksums are in etcd. `lost/` names the
committed files that no replica has. `checkpoint` is what a restore reads.
"""

import contextlib
import io
import logging
import os
import re
import sys
import threading
import time
import uuid
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import xxhash

from fedspectra.coordinator.load.disk_timer import DiskTimer
from fedspectra.coordinator.rounds.records import Batch, StoredUpdate
from fedspectra.protocol.base import Buffer, Digest, compute_digest
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.pack_format import read_index
from fedspectra.protocol.packs import PackDirectory
from fedspectra.protocol.wire import VersionHeader, decode_message
from fedspectra.system.files import create_directory, sync_directory

logger = logging.getLogger(__name__)

CHECKPOINT_FILE = "checkpoint"
DIGEST_PATTERN = "[0-9a-f]{64}"
SEGMENT_PATTERN = "[0-9]{1,19}-[0-9a-f]{32}"

_STAGED_SUFFIX = ".fedspectra-staged"
_MAX_HEADER_READ_TIME = 5.0
_MAX_WRITE_PARTS = os.sysconf("SC_IOV_MAX")


def create_segment_name(round_number: int) -> str:
    """Return a new name for a segment that only `round_number` may refer to."""
    return f"{round_number}-{uuid.uuid4().hex}"


def compute_checksum(content: Buffer) -> str:
    """Return a checksum that finds disk damage at over ten times the speed of SHA-256."""
    return xxhash.xxh3_64_hexdigest(content)


def is_intact_segment(batch: Batch, content: bytes) -> bool:
    """Return whether `content` has every update of `batch`."""
    view = memoryview(content)
    return all(
        compute_checksum(view[stored.offset : stored.offset + stored.length]) == stored.checksum
        for stored in batch.updates
    )


class SegmentReader:
    """Reads updates from `segments`, which stay open until `close`."""

    def __init__(self, segment_directory: Path, segments: Iterable[str]) -> None:
        self._descriptors: dict[str, int] = {}
        for segment in set(segments):
            with contextlib.suppress(OSError):
                self._descriptors[segment] = os.open(segment_directory / segment, os.O_RDONLY)

    def read_update(self, segment: str, stored: StoredUpdate) -> bytes | None:
        """Return one request body, or None if it is missing or damaged."""
        try:
            content = os.pread(self._descriptors[segment], stored.length, stored.offset)
        except (KeyError, OSError):
            return None
        return content if compute_checksum(content) == stored.checksum else None

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])


class DiskStore:
    """The blobs and segments under one data directory."""

    def __init__(self, data_directory: Path) -> None:
        self.failed_at = -float("inf")
        """When a write last failed, on the clock of `time.monotonic`."""
        self.timer = DiskTimer()
        self._blob_directory = data_directory / "blobs"
        self.segment_directory = data_directory / "segments"
        self.checkpoint_path = data_directory / CHECKPOINT_FILE
        self._lost_directory = data_directory / "lost"
        self.staging_directory = data_directory / "staging"
        create_directory(data_directory)
        self._directories = (
            self._blob_directory,
            data_directory / "packs",
            self.segment_directory,
            self._lost_directory,
            self.staging_directory,
        )
        for directory in self._directories:
            directory.mkdir(exist_ok=True)
        sync_directory(data_directory)
        self.lost_names = {path.name for path in self._lost_directory.iterdir()}
        """The files for which no start waits, because every replica has lacked them."""
        self._abandoned_paths = list(self.staging_directory.glob(f"*{_STAGED_SUFFIX}"))
        # Single files are deleted in favor of packs, whose renames a crash may have left unsynced.
        sync_directory(data_directory / "packs")
        self.packs = PackDirectory(data_directory / "packs")
        self._pack_lock = threading.Lock()
        """Keeps a single file from being deleted in favor of a pack that is being replaced."""
        for name in ("blobs", "packs", "segments", "staging"):
            if (data_directory / name).stat().st_mode & 0o077:
                (data_directory / name).chmod(0o700)

    def list_missing_directories(self) -> set[Path]:
        """Return the subdirectories that were deleted. Any other error of `stat` is ignored.

        `lost/` and `staging/` hold no committed file, so they are created again instead.
        """
        for directory in (self._lost_directory, self.staging_directory):
            with suppress(OSError):
                self._blob_directory.stat()  # An emptied data directory must stay empty.
                directory.mkdir(0o700)
                sync_directory(directory.parent)
        missing = set()
        for directory in self._directories:
            try:
                directory.stat()
            except OSError as error:
                if isinstance(error, FileNotFoundError):
                    missing.add(directory)
        return missing

    def write_blob(self, digest: Digest, parts: Sequence[Buffer]) -> None:
        """Store the concatenation of `parts` durably."""
        self._write_file(self._blob_directory / digest, parts)
        self.delete_loss_record(digest)

    def write_pack(self, name: Digest, parts: Sequence[Buffer]) -> None:
        """Store the concatenation of `parts` durably, and make its blobs readable.

        If that replaces a pack with other blobs, those become single files.
        """
        with self._pack_lock:
            for digest in self._list_replaced_blobs(name, parts):
                if (content := self.packs.read_blob(digest)) is not None:
                    self.write_blob(digest, [content])
            self._write_file(self.packs.path / name, parts)
            self.packs.index_packs(name)
            self.packs.clear_cache()

    def write_segment(self, name: str, parts: Sequence[Buffer]) -> None:
        """Store the concatenation of `parts` durably."""
        self._write_file(self.segment_directory / name, parts, may_be_torn=True)

    def write_checkpoint(self, parts: Sequence[Buffer]) -> None:
        """Replace the checkpoint durably with the concatenation of `parts`."""
        self._write_file(self.checkpoint_path, parts)

    def record_loss(self, name: str) -> None:
        """Add the committed blob or private file `name` to `lost_names` durably."""
        if name not in self.lost_names:
            self._write_file(self._lost_directory / name, [])
            self.lost_names.add(name)

    def list_blobs(self, max_bytes: int) -> list[Digest]:
        """Return the single files of at most `max_bytes`, without verifying them."""
        return [
            path.name
            for path in self._blob_directory.iterdir()
            if re.fullmatch(DIGEST_PATTERN, path.name) and path.stat().st_size <= max_bytes
        ]

    def read_blob(self, digest: Digest) -> bytes | None:
        """Return the blob, or None if it is missing or damaged.

        Raise `StorageError` if its single file is unreadable and no pack has it.
        """
        # The single file comes first, because it is deleted only after its pack is readable.
        try:
            content = read_file(self._blob_directory / digest)
        except StorageError:
            if (content := self.packs.read_blob(digest)) is None:
                raise
            return content
        if content is not None:
            if compute_digest(content) == digest:
                return content
            logger.warning("%s does not match its digest", self._blob_directory / digest)
        return self.packs.read_blob(digest)

    def read_headers(self, digest: Digest, max_count: int) -> list[bytes]:
        """Return a version header and its ancestors, newest first, as far as they are intact.

        A slow disk returns fewer than `max_count`, so that a peer's request does not time out.
        An unreadable header ends the list. Raise `StorageError` if it is the first.
        """
        deadline = time.monotonic() + _MAX_HEADER_READ_TIME
        headers: list[bytes] = []
        next_digest: Digest | None = digest
        while next_digest and len(headers) < max_count:
            try:
                content = self.read_blob(next_digest)
            except StorageError:
                if headers:
                    break
                raise
            if not content:
                break
            headers.append(content)
            next_digest = decode_message(content, VersionHeader).parent_header_digest
            if time.monotonic() > deadline:
                break
        return headers

    def read_segment(self, name: str) -> bytes | None:
        """Return the segment unverified, or None if it is missing."""
        return read_file(self.segment_directory / name)

    def delete_packed_blobs(self, digests: Iterable[Digest] | None = None) -> None:
        """Delete the single files of `digests`, by default all, that a pack returns intact."""
        self.packs.clear_cache()
        try:
            if digests is None:
                names = (path.name for path in self._blob_directory.iterdir())
                digests = filter(re.compile(DIGEST_PATTERN).fullmatch, names)
            for digest in digests:
                with self._pack_lock:
                    if self.packs.read_blob(digest, cached_frame_count=1) is not None:
                        (self._blob_directory / digest).unlink(missing_ok=True)
        except OSError as error:
            raise StorageError(f"{self._blob_directory}: cannot delete: {error}") from error

    def delete_segment(self, name: str) -> None:
        """Delete a segment that no record names. After a failure, it expires with its round."""
        with contextlib.suppress(OSError):
            (self.segment_directory / name).unlink()

    def delete_segments(self, last_round: int) -> None:
        """Delete the segments of the rounds up to `last_round`."""
        _delete_numbered_files(self.segment_directory, last_round)

    def delete_totals_files(self) -> None:
        """Delete the row counts that earlier releases stored, and the records of their loss."""
        for directory in (self._lost_directory.with_name("totals"), self._lost_directory):
            _delete_numbered_files(directory, sys.maxsize)

    def delete_abandoned_files(self) -> None:
        """Delete the unfinished writes of earlier processes. The data directory must be locked."""
        while self._abandoned_paths:
            with contextlib.suppress(OSError):
                self._abandoned_paths.pop().unlink()

    def delete_outdated_losses(self) -> None:
        """Remove from `lost_names` the blobs that this disk has again, as from a copied pack."""
        for name in filter(re.compile(DIGEST_PATTERN).fullmatch, [*self.lost_names]):
            with contextlib.suppress(StorageError):
                if self.read_blob(name) is not None:
                    self.delete_loss_record(name)

    def _list_replaced_blobs(self, name: Digest, parts: Sequence[Buffer]) -> list[Digest]:
        """Return the blobs that the stored pack `name` lists, and the pack in `parts` does not."""
        if not ((self.packs.path / name).exists() and (index := self.packs.read_index(name))):
            return []
        new_digests = set(read_index(io.BytesIO(b"".join(parts))).list_digests())
        return [digest for digest in index.list_digests() if digest not in new_digests]

    def delete_loss_record(self, name: str) -> None:
        if name in self.lost_names:
            self.lost_names.discard(name)
            with contextlib.suppress(OSError):
                (self._lost_directory / name).unlink()

    def _write_file(self, path: Path, parts: Sequence[Buffer], may_be_torn: bool = False) -> None:
        """Store `parts` durably at `path`. An existing file is replaced only by a synced one.

        With `may_be_torn`, a crash can leave a new file incomplete. One commit of the file system's
        journal then covers both its content and its name.
        """
        staged_path = self.staging_directory / f"{uuid.uuid4().hex}{_STAGED_SUFFIX}"
        try:
            with self.timer.measure_write(sum(map(len, parts))):
                with staged_path.open("xb", buffering=0) as file:
                    os.fchmod(file.fileno(), 0o600)
                    _write_parts(file.fileno(), parts)
                    is_linked = may_be_torn and _move_unless_exists(staged_path, path)
                    os.fsync(file.fileno())
                if not is_linked:
                    staged_path.replace(path)
                sync_directory(path.parent)
        except OSError as error:
            self.failed_at = time.monotonic()
            with contextlib.suppress(OSError):
                staged_path.unlink()
            raise StorageError(f"{path}: cannot write: {error}") from error


def _move_unless_exists(source: Path, target: Path) -> bool:
    """Return false, and change nothing, if `target` exists or the file system has no hard links."""
    try:
        target.hardlink_to(source)
    except OSError:
        return False
    source.unlink()
    return True


def _delete_numbered_files(directory: Path, last_number: int) -> None:
    """Delete only files with this program's names, because `directory` may also have a user's."""
    try:
        for path in directory.glob("[0-9]*-*"):
            is_candidate = re.fullmatch(SEGMENT_PATTERN, path.name)
            if is_candidate and int(path.name.partition("-")[0]) <= last_number:
                path.unlink(missing_ok=True)
    except OSError as error:
        raise StorageError(f"{directory}: cannot delete: {error}") from error


def read_file(path: Path) -> bytes | None:
    """Return the content, or None if `path` does not exist. Raise `StorageError` otherwise."""
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return None
    except OSError as error:
        raise StorageError(f"{path}: cannot read: {error}") from error


def _write_parts(descriptor: int, parts: Sequence[Buffer]) -> None:
    """Write `parts` without joining them, in as few system calls as the kernel allows."""
    remaining = [memoryview(part) for part in parts]
    index = 0
    while index < len(remaining):
        written_bytes = os.writev(descriptor, remaining[index : index + _MAX_WRITE_PARTS])
        while index < len(remaining) and written_bytes >= len(remaining[index]):
            written_bytes -= len(remaining[index])
            index += 1
        if written_bytes:
            remaining[index] = remaining[index][written_bytes:]
