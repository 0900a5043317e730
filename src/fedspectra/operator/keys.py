"""Replacing a replica's key, the operator's key or the signing key.

Each replacement publishes one configuration, which the authority's key signs. So a replaced key
cannot authorize its successor, and an interrupted replacement has happened wholly or not at all.
The operator's kit records a replacement until it is confirmed, so a repetition creates no key if
the interrupted one took effect.
"""

import asyncio
import contextlib
import shutil
import time
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
from cryptography.hazmat.primitives.serialization import load_pem_public_key
from msgspec.structs import replace

from fedspectra.operator.certificates import read_request, write_private_key, write_public_file
from fedspectra.operator.change_rules import check_key_replacement
from fedspectra.operator.change_waits import apply_readiness_rule
from fedspectra.operator.client import OperatorClient
from fedspectra.operator.replica_kits import (
    find_replica_keys,
    revoke_replica_keys,
    write_replica_kit,
)
from fedspectra.pki import layout
from fedspectra.pki.authority import Authority, encode_certificate, read_certificate
from fedspectra.pki.identity import get_identity
from fedspectra.pki.keys import (
    compute_key_digest,
    create_private_key,
    encode_public_key,
)
from fedspectra.pki.signing import HeaderSigner
from fedspectra.protocol.base import Digest
from fedspectra.protocol.configuration import CONFIGURATION_FILE, Configuration
from fedspectra.protocol.errors import FedspectraError, InputError, UnavailableError
from fedspectra.protocol.keys import KeySet
from fedspectra.protocol.kit import KIT_FILE, Kit, read_kit
from fedspectra.system.files import create_directory, write_atomically

_REPETITION_TIMEOUT = 3600.0
"""Seconds after an unconfirmed replacement from which a call may be the response to a new leak."""
_STAGING_DIRECTORY = ".unpublished"
"""In the output directory: holds a replica's kit until its key is published."""
_SEARCH_INTERVAL = 3.0


class OperatorKey(NamedTuple):
    """The result of `replace_operator_key`."""

    digest: Digest
    is_new: bool
    """False if the call only confirmed an interrupted replacement."""


async def replace_signing_key(operator: OperatorClient) -> bool:
    """Give the replicas a new signing key, and make every party refuse the previous one.

    Return false if the call only confirmed an interrupted replacement.
    """
    configuration = await _get_stable_configuration(operator)
    record_path = operator.kit_directory / layout.UNCONFIRMED_VERIFICATION_KEY
    if _is_recent(record_path) and record_path.read_bytes() == configuration.keys.verification_key:
        record_path.unlink()
        return False
    replica_keys = await find_replica_keys(operator, configuration.keys, configuration.names)
    keys, detail = _add_signing_key(configuration.keys, replica_keys.values())
    with contextlib.suppress(OSError):  # With a read-only kit, a repetition creates another key.
        write_atomically(record_path, keys.verification_key or b"")
    await _publish_keys(operator, configuration, keys, "signing key", detail)
    if record_path.exists():
        record_path.unlink()
    return True


async def replace_replica_key(
    operator: OperatorClient,
    name: str,
    request_path: Path,
    output_directory: Path,
    *,
    keep_signing_key: bool = False,
    force: bool = False,
) -> Digest:
    """Revoke the keys of replica `name`, and write its kit for the requested key.

    Return that key's digest. The previous key can read the signing key, so that is replaced too,
    unless `keep_signing_key` is true. Unless `force` is true, raise `InputError` if the commits
    would stop without that replica.

    The kit appears only once its key is published: the peers would refuse a replica that started
    with it earlier, and may need that replica for a quorum. So the repetition of a call that was
    interrupted after the publication needs no quorum.
    """
    public_key = read_request(request_path)
    staging_directory = output_directory / _STAGING_DIRECTORY
    key_digest = compute_key_digest(public_key)
    is_repetition = _has_kit(staging_directory, key_digest)
    publication = _publish_replica_key(
        operator,
        name,
        request_path,
        output_directory,
        keep_signing_key=keep_signing_key,
        force=force,
    )
    tasks = [asyncio.create_task(publication)]
    if is_repetition:
        search = _wait_for_replica_key(operator, name, encode_public_key(public_key))
        tasks.append(asyncio.create_task(search))
    try:
        await next(asyncio.as_completed(tasks))
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    content = msgspec.json.encode(operator.configuration.signed)
    write_public_file(staging_directory / CONFIGURATION_FILE, content)
    for path in sorted(staging_directory.glob("[!.]*"), key=lambda each: each.name == KIT_FILE):
        write_public_file(output_directory / path.name, path.read_bytes())
    (staging_directory / KIT_FILE).unlink()
    shutil.rmtree(staging_directory)
    return key_digest


def _has_kit(directory: Path, key_digest: Digest) -> bool:
    """Return whether `directory` holds a kit for the key with `key_digest`."""
    path = directory / layout.CERTIFICATE
    has_files = path.exists() and (directory / KIT_FILE).exists()
    return has_files and get_identity(read_certificate(path)).key_digest == key_digest


async def _wait_for_replica_key(operator: OperatorClient, name: str, public_key: bytes) -> None:
    """Return once any replica serves a configuration in which `name` has the PEM `public_key`."""
    store = operator.configuration
    while True:
        await asyncio.sleep(_SEARCH_INTERVAL)
        await store.search_record()
        if store.current.keys.replica_keys.get(name) == public_key:
            with contextlib.suppress(OSError):  # The operator's kit may be read-only.
                store.write_file()
            return


async def _publish_replica_key(
    operator: OperatorClient,
    name: str,
    request_path: Path,
    output_directory: Path,
    *,
    keep_signing_key: bool,
    force: bool,
) -> None:
    """Stage the kit of `replace_replica_key` in `output_directory`, and then publish its key."""
    configuration = await _get_stable_configuration(operator)
    names = configuration.names
    if name not in names:
        raise InputError(f"{name!r} is not a replica. Use one of {', '.join(names)}.")
    public_key = read_request(request_path)
    key_digest = compute_key_digest(public_key)
    subject, detail = f"replica {name}", f"key {key_digest}"
    keys = await revoke_replica_keys(
        operator, configuration.keys, name, set(names) - {name}, encode_public_key(public_key)
    )
    is_published = configuration.keys.revoked_key_digests == keys.revoked_key_digests
    if is_published and not any(
        each.subject == subject and each.detail.startswith(detail)
        for each in await operator.get_audit_log()
    ):
        await find_replica_keys(operator, configuration.keys, [name])
        raise InputError(
            f"{request_path} has the current key of {name!r}. Run `fedspectra "
            "request-certificate` with a new directory on that replica."
        )
    if not (is_published or force):
        await apply_readiness_rule(operator, partial(check_key_replacement, names, name))
    kit = Kit(role="replica", name=name, replicas=configuration.replicas)
    keys = await write_replica_kit(
        operator, keys, kit, request_path, output_directory, _STAGING_DIRECTORY
    )
    if not is_published:
        if not keep_signing_key:
            keys, signing_detail = _add_signing_key(keys, keys.replica_keys.values())
            detail += f", {signing_detail}"
        await _publish_keys(operator, configuration, keys, subject, detail)


async def replace_operator_key(kit_directory: Path, timeout: float | None) -> OperatorKey:
    """Put a new TLS key into the operator's kit and revoke its earlier ones.

    The kit lists the keys to revoke until that is done, so the next call completes a failed one.
    """
    kit, authority = read_kit(kit_directory, "operator"), Authority.load(kit_directory)
    replaced_directory = kit_directory / layout.REPLACED_KEYS
    previous = get_identity(read_certificate(kit_directory / layout.CERTIFICATE))
    try:
        async with OperatorClient(kit_directory, timeout) as operator:
            configuration = await operator.get_configuration()
    except UnavailableError:
        raise
    except (FedspectraError, OSError, ValueError):
        pass  # A kit whose key is revoked, expired or damaged can connect only with a new key.
    else:
        if (
            _is_recent(replaced_directory)
            and configuration.keys.operator_key_digest == previous.key_digest
            # A call that was interrupted before it wrote its key has listed the current one.
            and not (replaced_directory / previous.key_digest).exists()
        ):
            shutil.rmtree(replaced_directory)
            return OperatorKey(previous.key_digest, is_new=False)
        _check_no_change(configuration)
    create_directory(replaced_directory)
    write_atomically(replaced_directory / previous.key_digest, b"")
    key = create_private_key()
    certificate = authority.issue_certificate(key.public_key(), kit.role, kit.name)
    write_public_file(kit_directory / layout.CERTIFICATE, encode_certificate(certificate))
    write_private_key(kit_directory / layout.PRIVATE_KEY, key)
    key_digest = compute_key_digest(key.public_key())
    async with OperatorClient(kit_directory, timeout) as operator:
        configuration = await _get_stable_configuration(operator)
        replaced_digests = {path.name for path in replaced_directory.glob("[!.]*")}
        if latest_digest := configuration.keys.operator_key_digest:
            replaced_digests.add(latest_digest)
        keys = replace(
            configuration.keys,
            revoked_key_digests=configuration.keys.revoked_key_digests | replaced_digests,
            operator_key_digest=key_digest,
        )
        await _publish_keys(operator, configuration, keys, "operator", f"key {key_digest}")
    shutil.rmtree(replaced_directory)
    return OperatorKey(key_digest, is_new=True)


def _is_recent(record_path: Path) -> bool:
    """Return whether `record_path` exists, and was changed within `_REPETITION_TIMEOUT`."""
    return (
        record_path.exists()
        and abs(time.time() - record_path.stat().st_mtime) < _REPETITION_TIMEOUT
    )


async def _get_stable_configuration(operator: OperatorClient) -> Configuration:
    _check_no_change(configuration := await operator.get_configuration())
    return configuration


def _check_no_change(configuration: Configuration) -> None:
    if change := configuration.change:
        raise InputError(f"`{change.action} {change.name}` is not complete. Repeat that first.")


async def _publish_keys(
    operator: OperatorClient, configuration: Configuration, keys: KeySet, subject: str, detail: str
) -> None:
    changed = replace(configuration, keys=keys)
    await operator.publish_configuration(changed, "replace-key", subject, detail)


def _add_signing_key(keys: KeySet, replica_keys: Iterable[bytes]) -> tuple[KeySet, str]:
    """Return `keys` with a new signing key for the PEM `replica_keys`, and its audit detail."""
    signer = HeaderSigner()
    encrypted_keys = {
        compute_key_digest(key): signer.encrypt_key(key)
        for key in map(load_pem_public_key, replica_keys)
    }
    keys = replace(
        keys, verification_key=signer.verification_key, encrypted_signing_keys=encrypted_keys
    )
    return keys, f"verification key {signer.verification_key.decode().splitlines()[1]}"
