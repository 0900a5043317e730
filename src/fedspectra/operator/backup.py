"""Incremental backup of a running cluster."""

import asyncio
import logging
from pathlib import Path

import msgspec

from fedspectra.operator.client import OperatorClient
from fedspectra.pki.authority import read_authority_digest
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.configuration import CONFIGURATION_FILE
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.operator import BACKUP_BLOB_DIRECTORY, BACKUP_FILE, Backup, read_backup
from fedspectra.protocol.wire import RejectedError, VersionHeader, decode_message
from fedspectra.system.files import write_atomically

logger = logging.getLogger(__name__)


async def write_backup(operator: OperatorClient, directory: Path) -> Backup:
    """Copy every version, the enrollments, the audit log and the configuration into `directory`.

    Blobs that `directory` already has are verified and kept. The backup file is replaced last, so
    an interrupted run leaves the previous backup usable.
    """
    authority_digest = read_authority_digest(operator.kit_directory)
    has_backup = (directory / BACKUP_FILE).exists()
    if has_backup and read_backup(directory).authority_digest != authority_digest:
        raise InputError(f"{directory} is the backup of another consortium. Pass a new directory.")
    head = (await operator.get_signed_header()).header.encode()
    backup = Backup(
        authority_digest=authority_digest,
        version=decode_message(head, VersionHeader).version,
        header_digest=compute_digest(head),
        enrollments=await operator.get_enrollments(),
        audit_log=await operator.get_audit_log(),
    )
    blob_directory = directory / BACKUP_BLOB_DIRECTORY
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    blob_directory.mkdir(exist_ok=True)

    async def copy_blob(digest: Digest) -> bytes:
        path = blob_directory / digest
        if not path.exists() or compute_digest(content := path.read_bytes()) != digest:
            content = await operator.get_blob(digest)
            await asyncio.to_thread(write_atomically, path, content)
        return content

    async def copy_if_stored(digest: Digest) -> None:
        try:
            await copy_blob(digest)
        except RejectedError as error:
            if error.code != "not_found":
                raise
            # A file that every replica has lost must not prevent all later backups.
            logger.warning("the backup lacks a file: %s", error)

    header_digest: Digest | None = backup.header_digest
    while header_digest is not None:
        header = decode_message(await copy_blob(header_digest), VersionHeader)
        await asyncio.gather(*map(copy_if_stored, header.blob_digests))
        header_digest = header.parent_header_digest
    if (signed := operator.configuration.signed).signature:
        write_atomically(directory / CONFIGURATION_FILE, msgspec.json.encode(signed))
    write_atomically(directory / BACKUP_FILE, msgspec.json.encode(backup))
    return backup
