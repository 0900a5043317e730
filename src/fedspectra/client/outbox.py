"""The bank's durable copy of its latest update."""

from contextlib import suppress
from pathlib import Path

import msgspec
import xxhash

from fedspectra.protocol.base import Message
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.wire import SignedHeader
from fedspectra.system.files import create_directory, write_atomically
from fedspectra.system.records import load_disposable_file

OUTBOX_FORMAT_VERSION = 1
_CHECKSUM_BYTES = 8


class OutboxRecord(Message, frozen=True, kw_only=True):
    """An update's exact request body, and the version that it was trained on."""

    format_version: int = OUTBOX_FORMAT_VERSION
    signed_header: SignedHeader
    body: bytes


class Outbox:
    """One file, which each update replaces.

    Nothing is ever cleared: after a restart the bank sends the saved update again, and the
    coordinator answers with the original receipt if it already has it.
    """

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / "outbox.bin"

    def save(self, record: OutboxRecord) -> None:
        """Replace the saved update durably."""
        content = msgspec.msgpack.encode(record)
        try:
            if not self._path.parent.exists():
                create_directory(self._path.parent)
            write_atomically(self._path, xxhash.xxh3_64_digest(content) + content)
            self._outdated_path.unlink(missing_ok=True)
        except OSError as error:
            raise StorageError(f"{self._path}: cannot save the update: {error}") from error

    def mark_outdated(self) -> None:
        """Record that a later update is sent unsaved. A rename needs no free space."""
        with suppress(OSError):
            self._path.replace(self._outdated_path)

    @property
    def is_outdated(self) -> bool:
        """Whether the saved update precedes one that could not be saved."""
        return self._outdated_path.exists() and not self._path.exists()

    @property
    def _outdated_path(self) -> Path:
        return self._path.with_name("outbox-outdated.bin")

    def load(self) -> OutboxRecord | None:
        """Return the saved update, or None if there is none or it is damaged."""
        path = self._outdated_path if self.is_outdated else self._path
        # The update can be trained again, and the coordinator never counts one twice.
        if (content := load_disposable_file(path, _remove_checksum)) is None:
            return None
        format_version = msgspec.msgpack.decode(content)["format_version"]
        if format_version != OUTBOX_FORMAT_VERSION:
            raise StorageError(
                f"{path}: format version is {format_version}, expected "
                f"{OUTBOX_FORMAT_VERSION}. Run the release that wrote it, or delete the file."
            )
        return msgspec.msgpack.decode(content, type=OutboxRecord)


def _remove_checksum(stored: bytes) -> bytes:
    if stored[:_CHECKSUM_BYTES] != xxhash.xxh3_64_digest(content := stored[_CHECKSUM_BYTES:]):
        raise ValueError("checksum mismatch")
    return content
