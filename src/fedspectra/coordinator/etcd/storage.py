"""The directory of an etcd member: its data, what is known about that data, and its socket."""

import asyncio
import contextlib
import os
import shutil
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import msgspec

from fedspectra.coordinator.etcd.status import ConfirmedDigest, MemberData, MemberState
from fedspectra.coordinator.etcd.wal import DamagedLogError, LogReader
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.system.files import (
    add_path_to_errors,
    create_directory,
    is_media_error,
    sync_directory,
    try_lock_file,
    write_atomically,
)

# etcd requires `host:port` even for a Unix socket, and uses that text as the file name.
SOCKET_NAME = "client.sock:0"
LOCK_TIMEOUT = 5.0
DATABASE_PATH = Path("etcd/current/data/member/snap/db")
"""Relative to a replica's data directory."""
_STATE_FIELDS = ("format_version", "epoch", "is_joining")
"""The fields in the file `state`. The others are in `state-extension`."""


class MemberStorage:
    """`current/` holds the member, and `discarded/` the previous one of its epoch, for inspection.

    `retired/` holds each member that a restore has replaced. Nothing deletes those.
    """

    def __init__(self, directory: Path, descriptor: int, replica_name: str | None = None) -> None:
        self.directory = directory
        self._replica_name = replica_name
        self.descriptor = descriptor
        """Holds the directory's lock. etcd inherits it, so the lock also covers a dying etcd."""
        self.data_directory = directory / "current" / "data"
        self._member_directory = self.data_directory / "member"
        self.wal_directory = self._member_directory / "wal"
        self.database_path = self._member_directory / "snap" / "db"
        self._state_path = directory / "current" / "state"
        self._extension_path = directory / "current" / "state-extension"
        self._digest_path = directory / "current" / "digest"
        self._log_reader = LogReader(self.wal_directory)

    @property
    def socket_path(self) -> str:
        """A path to the client socket that is below the limit of 108 bytes for any directory."""
        return f"/proc/self/fd/{self.descriptor}/{SOCKET_NAME}"

    def read_state(self) -> MemberState:
        """Return the recorded state, or the default if it is absent or fails its checksum."""
        return self._read_recorded_state() or MemberState()

    def write_state(self, state: MemberState) -> None:
        """Record `state` durably."""
        fields = msgspec.json.decode(msgspec.json.encode(state))
        # Release 0.3 refuses unknown fields, so a replica can return to it only without these.
        extension = {
            name: value for name, value in fields.items() if value and name not in _STATE_FIELDS
        }
        fields = {name: fields[name] for name in _STATE_FIELDS}
        self._state_path.parent.mkdir(exist_ok=True)
        sync_directory(self.directory)
        _write_fields(self._extension_path, extension)
        if _read_fields(self._state_path) != fields:
            _write_fields(self._state_path, fields)

    def update_state(self, **changes: object) -> None:
        """Record new values of the state's fields durably, if any of them differs."""
        state = self.read_state()
        if (updated := msgspec.structs.replace(state, **changes)) != state:
            self.write_state(updated)

    def write_confirmed_digest(self, revision: int, digest: str) -> None:
        """Record the `digest` of the keys at `revision`, which a majority has confirmed."""
        _write_fields(self._digest_path, {"revision": revision, "digest": digest})

    def read_confirmed_digest(self) -> ConfirmedDigest | None:
        """Return the recorded revision and digest, or None if they are absent or damaged.

        EIO counts as damage, because the peers' records replace this one. Other errors are raised.
        """
        try:
            fields = _read_fields(self._digest_path)
        except OSError as error:
            if is_media_error(error):
                return None
            raise
        return msgspec.convert(list(fields.values()), ConfirmedDigest) if fields else None

    def sync_data_directories(self) -> None:
        """Make the directories that etcd has created durable. etcd syncs only their files."""
        for directory in (self.data_directory.parent, self.data_directory, self._member_directory):
            sync_directory(directory)

    def read_data(self) -> MemberData:
        """Return the state and the summary of the raft log. Raise OSError if a read fails."""
        state = self._read_recorded_state()
        try:
            with add_path_to_errors(self.wal_directory):
                log = self._log_reader.read_summary()
        except DamagedLogError:
            return MemberData(state or MemberState(), is_damaged=True)
        is_damaged = bool(log) and (not state or self.is_foreign(state) or self._has_small_quorum())
        # At its first start, etcd creates the database before the WAL.
        if not log and state and (state.epoch or state.history_id or state.root_digest):
            is_damaged = not state.is_joining and self.database_path.exists()
        return MemberData(state or MemberState(), log, is_damaged)

    def read_partial_data(self) -> MemberData:
        """Return the state and the log as damaged data, without whichever fails with EIO."""
        state = log = None
        with _suppress_media_errors():
            state = self._read_recorded_state()
        with _suppress_media_errors(), contextlib.suppress(DamagedLogError):
            log = self._log_reader.read_summary()
        return MemberData(state or MemberState(), log, is_damaged=True)

    def is_foreign(self, state: MemberState) -> bool:
        """Return whether `state` names another replica than the one that opened the directory."""
        return self._replica_name is not None and state.replica_name not in (
            None,
            self._replica_name,
        )

    def reset_data(self, state: MemberState) -> None:
        """Leave the member with `state` and without data.

        An unfinished copy is deleted. Other data moves to `retired/` if `state` has another epoch,
        and otherwise to `discarded/`.
        """
        current, previous = self.data_directory.parent, MemberState()
        with _suppress_media_errors():
            previous = self.read_state()
        if previous.is_joining:
            shutil.rmtree(current)
        elif previous.epoch != state.epoch and self.data_directory.exists():
            create_directory(retired := self.directory / "retired")
            current.rename(retired / f"{previous.epoch}-{time.time_ns()}")
            sync_directory(retired)
        elif previous.epoch == state.epoch and current.exists():
            shutil.rmtree(discarded := self.directory / "discarded", ignore_errors=True)
            current.rename(discarded)
        elif current.exists():
            shutil.rmtree(current)
        self.write_state(state)

    def _has_small_quorum(self) -> bool:
        """Return whether the data is from a restore by a release before 0.4, which began with one
        voter, and from before raft's quorum had become a majority. Such a log must never vote."""
        fields = self._read_all_fields() or {}
        is_incomplete = fields.get("epoch") and fields.get("full_quorum_position") == [0, 0]
        return bool(fields.get("replaced_term") or is_incomplete) and not fields["is_joining"]

    def _read_all_fields(self) -> dict[str, object] | None:
        # Without the extension, its defaults apply, and the next verification writes it again.
        fields = _read_fields(self._state_path)
        return fields and fields | (_read_fields(self._extension_path) or {})

    def _read_recorded_state(self) -> MemberState | None:
        if (fields := self._read_all_fields()) is None:
            return None
        try:
            return msgspec.convert(fields, MemberState)
        except msgspec.ValidationError as error:
            raise ConfigurationError(
                f"{self._state_path}: {error}. Run the fedspectra release that wrote it."
            ) from error


@contextlib.contextmanager
def _suppress_media_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if not is_media_error(error):
            raise


def _write_fields(path: Path, fields: dict[str, object]) -> None:
    content = msgspec.json.encode(fields)
    write_atomically(path, compute_digest(content).encode() + b"\n" + content)


def _read_fields(path: Path) -> dict[str, object] | None:
    """Return the JSON object in `path`, or None if the file is absent or fails its checksum."""
    try:
        with add_path_to_errors(path):
            checksum, _, content = path.read_bytes().partition(b"\n")
    except FileNotFoundError:
        return None
    if checksum != compute_digest(content).encode():
        return None
    return msgspec.json.decode(content, type=dict[str, object])


@contextlib.asynccontextmanager
async def open_member_storage(
    replica_data_directory: Path, replica_name: str | None = None
) -> AsyncIterator[MemberStorage]:
    """Lock the member's directory, which only its owner may enter.

    With `replica_name`, the data of any other replica counts as damaged.
    """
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
        yield MemberStorage(directory, descriptor, replica_name)
    finally:
        os.close(descriptor)


@contextlib.asynccontextmanager
async def open_scratch_storage(storage: MemberStorage) -> AsyncIterator[MemberStorage]:
    """Yield an empty member directory on the file system of `storage`, whose lock covers it."""
    directory = storage.directory / "restore"
    shutil.rmtree(directory, ignore_errors=True)  # A killed restore leaves it behind.
    try:
        async with open_member_storage(directory) as scratch:
            yield scratch
    finally:
        shutil.rmtree(directory, ignore_errors=True)
