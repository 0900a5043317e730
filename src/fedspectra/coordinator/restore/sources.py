"""The inputs of a restore: data directories, checkpoint files and backups. None is changed."""

import asyncio
import logging
from pathlib import Path
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from fedspectra.coordinator.bank_directives import read_logged_records
from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.gateway import EtcdError
from fedspectra.coordinator.etcd.membership import read_history_id
from fedspectra.coordinator.etcd.restore_rule import StoredContent
from fedspectra.coordinator.etcd.standalone import serve_database_copy
from fedspectra.coordinator.etcd.storage import DATABASE_PATH, MemberStorage
from fedspectra.coordinator.markers import check_consortium_marker
from fedspectra.coordinator.restore.files import StoredFiles
from fedspectra.coordinator.restore.history import compute_change_digests, list_version_ranges
from fedspectra.coordinator.revocations import read_operator_state
from fedspectra.coordinator.storage.checkpoint import (
    Checkpoint,
    create_restore_point,
    read_checkpoint,
    read_checkpoint_file,
    save_checkpoint,
)
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.coordinator.storage.metadata import read_configuration, read_past_heads
from fedspectra.pki.authority import read_authority_digest
from fedspectra.protocol.configuration import CONFIGURATION_FILE, SignedConfiguration
from fedspectra.protocol.errors import InputError, ProtocolError, StorageError
from fedspectra.protocol.operator import (
    BACKUP_BLOB_DIRECTORY,
    BACKUP_FILE,
    OperatorState,
    RestorePoint,
    locate_backup_file,
    read_backup,
)
from fedspectra.protocol.wire import decode_message
from fedspectra.system.files import is_media_error

logger = logging.getLogger(__name__)


class Source(NamedTuple):
    """One input of a restore."""

    path: Path
    directory: Path
    """Has the source's blobs, if there are any."""
    checkpoints: tuple[Checkpoint, ...]
    is_backup: bool = False
    read_error: str | None = None
    """Set if the source has unreadable data, whose versions and operator changes are unknown."""


def load_backup(config: ReplicaConfig, path: Path) -> Source:
    """Return the backup directory or file `path`, and adopt its configuration if that is later."""
    backup, directory = read_backup(path), locate_backup_file(path).parent
    if backup.authority_digest != read_authority_digest(config.kit_directory):
        raise InputError(f"{path} is the backup of another consortium.")
    _adopt_configuration(config, directory)
    point, state = backup.extract_part(RestorePoint), backup.extract_part(OperatorState)
    return Source(path, directory, (Checkpoint(points=(point,), state=state),), is_backup=True)


async def load_source(config: ReplicaConfig, storage: MemberStorage, path: Path) -> Source:
    """Return the data directory, checkpoint file or backup at `path`, or raise InputError.

    A later configuration in it is adopted. A temporary etcd may run inside the locked `storage`.
    """
    if path.suffix == ".json" or (path / BACKUP_FILE).exists():
        return load_backup(config, path)
    if path.is_file() and (checkpoint := read_checkpoint_file(path)):
        if checkpoint.authority_digest != read_authority_digest(config.kit_directory):
            raise InputError(f"{path} is the checkpoint of another consortium.")
        return Source(path, path.parent, (checkpoint,))
    if not (path / BACKUP_BLOB_DIRECTORY).is_dir():
        raise InputError(
            f"--source {path} is not a replica's data directory, an intact checkpoint or a backup."
        )
    check_consortium_marker(config.kit_directory, path)
    try:
        _adopt_configuration(config, path)
    except ProtocolError as error:
        logger.warning("ignoring %s: %s", path / CONFIGURATION_FILE, error)
    return await load_data_directory(config, storage, path)


async def load_data_directory(
    config: ReplicaConfig, storage: MemberStorage, directory: Path
) -> Source:
    """Return the data directory `directory` of a stopped replica.

    Without an intact checkpoint file, as before release 0.4, a copy of its etcd database is read
    too, by a temporary etcd inside the locked `storage`.
    """
    saved = read_error = None
    try:
        saved = await asyncio.to_thread(read_checkpoint, directory)
    except StorageError as error:
        if not is_media_error(error.__cause__):
            raise
        read_error = str(error)
    checkpoints = [saved]
    if not (saved and saved.is_atomic) and (directory / DATABASE_PATH).parent.parent.exists():
        try:
            checkpoints.insert(0, await _read_database(config, storage, directory / DATABASE_PATH))
            read_error = None
        except (EtcdError, FileNotFoundError) as error:
            read_error = None if saved and saved.points and saved.has_state else str(error)
    return Source(directory, directory, tuple(filter(None, checkpoints)), read_error=read_error)


async def add_bank_records(config: ReplicaConfig, storage: MemberStorage, source: Source) -> Source:
    """Return `source` with the certificates and directives that release 0.4 kept only in etcd."""
    if not source.checkpoints or (first := source.checkpoints[0]).state.directives is not UNSET:
        return source
    if not (path := source.directory / DATABASE_PATH).exists():
        return source
    try:
        stored = await _read_database(config, storage, path)
    except EtcdError as error:
        logger.warning(
            "the banks' erasures and renewed certificates in %s are lost: %s", path, error
        )
        return source
    if stored is None:
        return source
    state = replace(
        first.state, certificates=stored.state.certificates, directives=stored.state.directives
    )
    return source._replace(checkpoints=(replace(first, state=state), *source.checkpoints[1:]))


async def read_stored_content(
    config: ReplicaConfig, disk: DiskStore, storage: MemberStorage
) -> StoredContent | None:
    """Return what the replica would give up for another epoch, or None if that is unknown.

    An operator discards a replica's later data by moving its `etcd/` away, which empties `storage`.
    A checkpoint of release 0.4 on `disk` first gets the banks' records, which that epoch may lack.
    """
    if not storage.data_directory.parent.exists():
        return StoredContent()
    source = await load_data_directory(config, storage, config.data_directory)
    if source.read_error and storage.data_directory.exists():
        return None
    await _save_bank_records(config, disk, storage)
    return await asyncio.to_thread(_describe_content, source)


async def _save_bank_records(
    config: ReplicaConfig, disk: DiskStore, storage: MemberStorage
) -> None:
    """Copy the records that only the database in `storage` has to the checkpoint of `disk`."""
    try:
        saved = await asyncio.to_thread(read_checkpoint_file, disk.checkpoint_path)
    except StorageError:  # `RevocationMirror` reports it.
        return
    directory = config.data_directory
    source = Source(directory, directory, (saved,) if saved else ())
    if (completed := await add_bank_records(config, storage, source)) is not source:
        (checkpoint,) = completed.checkpoints
        await asyncio.to_thread(save_checkpoint, disk, checkpoint, retires_previous=False)


def _describe_content(source: Source) -> StoredContent:
    points = [point for checkpoint in source.checkpoints for point in checkpoint.points]
    if not points:
        return StoredContent()
    points.sort(key=lambda point: point.version, reverse=True)
    files = StoredFiles([source.directory])
    # A replica that was catching up lacks the headers of its latest versions.
    known = next((each for each in points if files.read_header(each.header_digest)), points[0])
    ranges = list_version_ranges(files, known)
    digests = {points[0].header_digest, *(key for key in ranges if ranges[key] == known.version)}
    change_digests = compute_change_digests(each.state for each in source.checkpoints)
    latest = source.checkpoints[0]
    return StoredContent(
        points[0].version,
        frozenset(digests),
        change_digests,
        latest.history_id,
        latest.restore_summary,
    )


async def _read_database(
    config: ReplicaConfig, storage: MemberStorage, database_path: Path
) -> Checkpoint | None:
    """Return the state in the etcd database at `database_path`, or None if it has no head."""
    async with serve_database_copy(config, storage, database_path) as gateway:
        if signed := await read_configuration(gateway):
            config.configuration.adopt_record(signed)
        state, _ = await read_operator_state(gateway)
        wal_directory = database_path.parent.parent / "wal"
        state = replace(state, directives=await read_logged_records(gateway, wal_directory))
        points = tuple(map(create_restore_point, await read_past_heads(gateway)))
        history_id = await read_history_id(gateway)
    return Checkpoint(points=points, state=state, history_id=history_id) if points else None


def _adopt_configuration(config: ReplicaConfig, directory: Path) -> None:
    if (path := directory / CONFIGURATION_FILE).exists():
        config.configuration.adopt_record(decode_message(path.read_bytes(), SignedConfiguration))
