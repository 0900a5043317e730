"""Incremental backup of a running cluster."""

import asyncio
import contextlib
import logging
import os
from collections.abc import Awaitable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from fedspectra.operator.client import OperatorClient
from fedspectra.pki.authority import read_authority_digest
from fedspectra.protocol.bank_records import (
    locate_directives,
    read_directives,
)
from fedspectra.protocol.base import ClientId, Digest, compute_digest
from fedspectra.protocol.configuration import CONFIGURATION_FILE
from fedspectra.protocol.errors import InputError, StorageError, VerificationError
from fedspectra.protocol.operator import (
    BACKUP_BLOB_DIRECTORY,
    BACKUP_FILE,
    BACKUP_PACK_DIRECTORY,
    PREVIOUS_BACKUP_FILE,
    Backup,
    read_backup,
)
from fedspectra.protocol.pack_format import PackIndex, is_intact_pack
from fedspectra.protocol.packs import PackDirectory
from fedspectra.protocol.wire import RejectedError, VersionHeader, decode_message
from fedspectra.system.files import create_directory, try_lock_file, write_atomically

logger = logging.getLogger(__name__)


class BackupResult(NamedTuple):
    """A backup that can be restored."""

    backup: Backup
    missing_names: list[str]
    """The blobs of old versions and the banks' directives that neither it nor any replica has."""


async def write_backup(operator: OperatorClient, directory: Path) -> BackupResult:
    """Copy all replicated state except the open round into `directory`.

    Files that `directory` already has are verified and kept. The backup file is replaced last, so
    an interrupted run leaves the previous backup usable. Raise `InputError`, and change nothing,
    if the cluster lacks a version or an audit record of that backup. Raise `StorageError`, and
    keep that backup, if every replica has lost a blob of the latest version.
    """
    create_directory(directory, 0o700)
    with _lock_directory(directory):
        previous = read_backup(directory) if (directory / BACKUP_FILE).exists() else None
        if previous and previous.authority_digest != read_authority_digest(operator.kit_directory):
            raise InputError(
                f"{directory} is the backup of another consortium. Pass a new directory."
            )
        backup = await _fetch_backup(operator)
        if previous and (loss := await _describe_loss(operator, previous, backup)):
            raise InputError(
                f"{directory} has {loss}, which the cluster lacks. The backup is unchanged. If the "
                "cluster has lost data, restore this backup. Otherwise pass a new directory."
            )
        for name in (BACKUP_BLOB_DIRECTORY, BACKUP_PACK_DIRECTORY):
            create_directory(directory / name)
        packs = await asyncio.to_thread(PackDirectory, directory / BACKUP_PACK_DIRECTORY)
        blob_directory = directory / BACKUP_BLOB_DIRECTORY
        missing_names = await _copy_directives(operator, backup, directory)
        missing_names += await _copy_versions(operator, backup, blob_directory, packs)
        if (signed := operator.configuration.signed).signature:
            write_atomically(directory / CONFIGURATION_FILE, msgspec.json.encode(signed))
        if previous and previous != backup:
            content = (directory / BACKUP_FILE).read_bytes()
            write_atomically(directory / PREVIOUS_BACKUP_FILE, content)
        write_atomically(directory / BACKUP_FILE, msgspec.json.encode(backup))
        await asyncio.to_thread(_delete_packed_blobs, blob_directory, packs)
        if previous and previous != backup:
            await asyncio.to_thread(_delete_old_directives, directory, backup, previous)
    return BackupResult(backup, missing_names)


@contextlib.contextmanager
def _lock_directory(directory: Path) -> Iterator[None]:
    # NFS grants an exclusive lock only on a file that is open for writing.
    descriptor = os.open(directory / ".lock", os.O_RDWR | os.O_CREAT, 0o600)
    try:
        if not try_lock_file(descriptor):
            raise InputError(f"another `fedspectra backup` is writing to {directory}.")
        yield
    finally:
        os.close(descriptor)


async def _fetch_backup(operator: OperatorClient) -> Backup:
    try:
        backup = await operator.get_backup()
    except RejectedError as error:
        if error.code != "not_found":
            raise
        raise InputError(
            "a replica runs an earlier release, which could not restore this release's backup. "
            "Back up with that release until every replica is upgraded."
        ) from error
    if not backup.is_intact():
        raise VerificationError(f"the backup of version {backup.version} has another checksum")
    if await _fetch_header_digest(operator, backup.version) != backup.header_digest:
        raise VerificationError(f"version {backup.version}: its signed header has another digest")
    return backup


async def _fetch_header_digest(operator: OperatorClient, version: int) -> Digest | None:
    try:
        return compute_digest((await operator.get_signed_header(version)).header.encode())
    except RejectedError as error:
        if error.code != "not_found":
            raise
        return None


async def _describe_loss(operator: OperatorClient, previous: Backup, backup: Backup) -> str | None:
    """Return something that `previous` has and `backup` lacks, or None if it extends `previous`."""
    if await _fetch_header_digest(operator, previous.version) != previous.header_digest:
        return f"version {previous.version} with header digest {previous.header_digest}"
    records = set(backup.audit_log)
    lost_records = (each for each in previous.audit_log if each not in records)
    return next((f"the audit record '{each.action} {each.subject}'" for each in lost_records), None)


async def _copy_directives(operator: OperatorClient, backup: Backup, directory: Path) -> list[str]:
    """Copy each bank's directives. Return the paths of those that every replica has lost."""

    async def copy_file(bank: ClientId, path: Path) -> None:
        if await asyncio.to_thread(read_directives, path) is None:
            content = await operator.get_directives(bank, path.name)
            create_directory(path.parent, 0o700)
            await asyncio.to_thread(write_atomically, path, content)

    return [
        str(path.relative_to(directory))
        for bank, record in (backup.directives or {}).items()
        for path in [locate_directives(directory, bank, record.digest)]
        if not (await _copy_if_stored(copy_file(bank, path)) or backup.enrollments[bank].revoked)
    ]


def _delete_old_directives(directory: Path, backup: Backup, previous: Backup) -> None:
    """Delete the files that neither backup names, of each bank whose latest file is intact."""
    for bank, record in (backup.directives or {}).items():
        latest_path = locate_directives(directory, bank, record.digest)
        kept_names = {record.digest, (previous.directives or {}).get(bank, record).digest}
        if read_directives(latest_path) is not None:
            for path in latest_path.parent.glob("[0-9a-f]" * len(record.digest)):
                if path.name not in kept_names:
                    path.unlink()


async def _copy_versions(
    operator: OperatorClient, backup: Backup, directory: Path, packs: PackDirectory
) -> list[Digest]:
    """Copy each version, in a pack if it has one. Return the blobs that every replica has lost."""
    offered_names = await operator.list_packs()

    async def copy_pack(name: Digest) -> PackIndex | None:
        if name not in packs.intact_names or await asyncio.to_thread(packs.is_damaged, name):
            content = await operator.get_pack(name) if name in offered_names else None
            if content is None or not await asyncio.to_thread(is_intact_pack, name, content):
                return None
            await asyncio.to_thread(write_atomically, packs.path / name, content)
            packs.index_packs(name)
        return packs.read_index(name)

    async def copy_blob(digest: Digest) -> bytes:
        path = directory / digest
        if not path.exists() or compute_digest(content := path.read_bytes()) != digest:
            content = await operator.get_blob(digest)
            await asyncio.to_thread(write_atomically, path, content)
        return content

    head = decode_message(await copy_blob(backup.header_digest), VersionHeader)
    header_digest: Digest | None = backup.header_digest
    missing_digests = set[Digest]()
    while header_digest is not None:
        if index := await copy_pack(header_digest):
            header_digest = head.resolve_ancestor(index.parent_header_digest)
            continue
        header = decode_message(await copy_blob(header_digest), VersionHeader)
        digests = header.blob_digests
        results = await asyncio.gather(*(_copy_if_stored(copy_blob(each)) for each in digests))
        missing_digests.update(
            digest for digest, is_copied in zip(digests, results, strict=True) if not is_copied
        )
        if missing_digests and header_digest == backup.header_digest:
            raise StorageError(
                f"every replica has lost blob {min(missing_digests)} of version {header.version}, "
                "which a restore of it needs. No backup was written, and an earlier one is "
                "unchanged. Copy the blob into a replica's blobs directory, or repeat the command "
                "after the next version."
            )
        header_digest = head.resolve_ancestor(header.parent_header_digest)
    return sorted(missing_digests)


def _delete_packed_blobs(directory: Path, packs: PackDirectory) -> None:
    """Delete the single files that a pack returns intact. Each frame is decompressed once."""
    names = {path.name for path in directory.iterdir()}
    for pack_name in [*packs.intact_names]:
        for frame in index.frames if (index := packs.read_index(pack_name)) else ():
            for digest in names.intersection(frame.list_digests()):
                if packs.read_blob(digest) is not None:
                    (directory / digest).unlink(missing_ok=True)


async def _copy_if_stored(copy: Awaitable[object]) -> bool:
    try:
        await copy
    except RejectedError as error:
        if error.code != "not_found":
            raise
        # A file that every replica has lost must not prevent all later backups.
        logger.warning("the backup lacks a file: %s", error)
        return False
    return True
