"""The directory of an etcd member: its data, what is known about that data, and its socket."""

import asyncio
import contextlib
import os
import shutil
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from fedspectra.coordinator.etcd.wal import LogSummary, read_log_summary
from fedspectra.protocol.base import Message, compute_digest
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.files import sync_directory, try_lock_file, write_atomically

# etcd requires `host:port` even for a Unix socket, and uses that text as the file name.
SOCKET_NAME = "client.sock:0"
LOCK_TIMEOUT = 5.0


class EpochTerm(NamedTuple):
    """A raft term. Each restore starts the terms again, so the epoch orders them first."""

    epoch: int
    term: int


class MemberState(Message, frozen=True, kw_only=True):
    """What the supervisor records beside etcd's data."""

    format_version: Literal[1] = 1
    epoch: int = 0
    is_joining: bool = False
    """Whether the data is an unfinished copy, which a restart discards."""
    is_founder: bool = False
    """Whether a restore created the data, and no other replica has joined yet."""
    replaced_term: EpochTerm | None = None
    """Where the log ended that the restore of `epoch` replaced. The restore is tentative, and this
    is set, until the member has seen a majority confirm it."""


class MemberStorage:
    """`current/` holds the member; `discarded/` holds the previous one, for inspection."""

    def __init__(self, directory: Path, descriptor: int) -> None:
        self.directory = directory
        self.descriptor = descriptor
        """Holds the directory's lock. etcd inherits it, so the lock also covers a dying etcd."""
        self.data_directory = directory / "current" / "data"
        self._member_directory = self.data_directory / "member"
        self._state_path = directory / "current" / "state"

    @property
    def socket_path(self) -> str:
        """A path to the client socket that is below the limit of 108 bytes for any directory."""
        return f"/proc/self/fd/{self.descriptor}/{SOCKET_NAME}"

    def read_state(self) -> MemberState:
        """Return the recorded state, or the default if it is absent or fails its checksum."""
        return self._read_recorded_state() or MemberState()

    def write_state(self, state: MemberState) -> None:
        """Record `state` durably."""
        content = msgspec.json.encode(state)
        self._state_path.parent.mkdir(exist_ok=True)
        sync_directory(self.directory)
        write_atomically(self._state_path, compute_digest(content).encode() + b"\n" + content)

    def update_state(self, **changes: object) -> None:
        """Record new values of the state's fields durably, if any of them differs."""
        state = self.read_state()
        if (updated := msgspec.structs.replace(state, **changes)) != state:
            self.write_state(updated)

    def sync_data_directories(self) -> None:
        """Make the directories that etcd has created durable. etcd syncs only their files."""
        for directory in (self.data_directory.parent, self.data_directory, self._member_directory):
            sync_directory(directory)

    def read_log(self) -> LogSummary | None:
        """Return the summary of the raft log, or None if there is no usable one."""
        state = self._read_recorded_state()
        if state is None or state.is_joining:
            return None
        return read_log_summary(self._member_directory / "wal")

    def discard_data(self) -> None:
        """Leave the member without data. Data that was ever complete moves to `discarded/`."""
        current, discarded = self.data_directory.parent, self.directory / "discarded"
        if self.read_state().is_joining:
            shutil.rmtree(current)
        elif current.exists():
            shutil.rmtree(discarded, ignore_errors=True)
            current.rename(discarded)

    def replace_data(self, source: "MemberStorage") -> None:
        """Move the member in `source`, on the same file system, here."""
        source.sync_data_directories()
        self.discard_data()
        source.data_directory.parent.rename(self.data_directory.parent)
        sync_directory(self.directory)

    def _read_recorded_state(self) -> MemberState | None:
        try:
            checksum, _, content = self._state_path.read_bytes().partition(b"\n")
        except FileNotFoundError:
            return None
        if checksum != compute_digest(content).encode():
            return None
        try:
            return msgspec.json.decode(content, type=MemberState)
        except msgspec.ValidationError as error:
            raise ConfigurationError(
                f"{self._state_path}: {error}. Run the fedspectra release that wrote it."
            ) from error


@contextlib.asynccontextmanager
async def open_member_storage(replica_data_directory: Path) -> AsyncIterator[MemberStorage]:
    """Lock the member's directory, which only its owner may enter."""
    directory = replica_data_directory / "etcd"
    directory.mkdir(parents=True, exist_ok=True)
    directory.chmod(0o700)
    sync_directory(replica_data_directory)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        deadline = time.monotonic() + LOCK_TIMEOUT
        while not try_lock_file(descriptor):
            if time.monotonic() > deadline:
                raise ConfigurationError(
                    f"{replica_data_directory} is in use by another coordinator. "
                    "Stop that process, or pass another --data-directory."
                )
            await asyncio.sleep(0.02)
        yield MemberStorage(directory, descriptor)
    finally:
        os.close(descriptor)
