"""A bank's certificate request, the operator's answer to it, and renewal."""

import logging
import math
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.types import (
    CertificatePublicKeyTypes,
    PrivateKeyTypes,
)

from fedspectra.operator.client import EnrollmentRequest, OperatorClient
from fedspectra.pki import layout
from fedspectra.pki.authority import (
    Authority,
    create_request,
    encode_certificate,
    read_certificate,
    read_requested_key,
)
from fedspectra.pki.identity import get_identity
from fedspectra.pki.keys import (
    compute_key_digest,
    create_private_key,
    encode_private_key,
    read_private_key,
)
from fedspectra.protocol.base import ClientId, Digest
from fedspectra.protocol.configuration import CONFIGURATION_FILE
from fedspectra.protocol.errors import FedspectraError, InputError, VerificationError
from fedspectra.protocol.kit import (
    KIT_FILE,
    Kit,
    encode_kit,
    list_public_addresses,
    read_kit,
    validate_name,
)
from fedspectra.system.files import create_directory, replace_atomically, write_atomically
from fedspectra.transport.configuration import ConfigurationStore

logger = logging.getLogger(__name__)

_NAME_CHECK_TIMEOUT = 5.0
_WRITER_COUNT = 32
"""Threads whose fsync calls the file system combines."""


def write_request(kit_directory: Path, *, new_key: bool = False) -> Digest:
    """Write a signing request for the kit's private key, and return that key's digest.

    The key is created first if the kit has none, or replaced if `new_key` is true.
    """
    has_kit = (kit_directory / KIT_FILE).exists()
    if has_kit and not new_key and read_kit(kit_directory).role == "observer":
        raise InputError(
            f"{kit_directory} is an observer's kit, whose key serves no other role. "
            "Pass a new directory."
        )
    create_directory(kit_directory, 0o700)
    key_path = kit_directory / layout.PRIVATE_KEY
    if new_key or not key_path.exists():
        write_private_key(key_path, create_private_key())
    key = read_private_key(key_path)
    write_atomically(kit_directory / layout.REQUEST, encode_certificate(create_request(key)))
    return compute_key_digest(key.public_key())


def read_request(request_path: Path) -> CertificatePublicKeyTypes:
    """Return the key of the signing request at `request_path`, or raise `InputError`."""
    try:
        return read_requested_key(request_path)
    except ValueError as error:
        raise InputError(
            f"{request_path}: {error}. `fedspectra request-certificate` creates one."
        ) from error


class Application(NamedTuple):
    """A bank to enroll. `bank_codes` and `is_suspended` are those of `OperatorClient.enroll`."""

    request_path: Path
    account_count: int
    output_directory: Path
    bank_codes: Sequence[str] | None = None
    is_suspended: bool = False


async def enroll_bank(
    operator: OperatorClient,
    client_id: ClientId,
    request_path: Path,
    account_count: int,
    output_directory: Path,
    bank_codes: Sequence[str] | None = None,
    *,
    is_suspended: bool = False,
) -> Digest:
    """Return the key digest from `enroll_banks` with one `Application`."""
    bank = Application(request_path, account_count, output_directory, bank_codes, is_suspended)
    return (await enroll_banks(operator, {client_id: bank}, suspends_enrolled=True))[client_id]


async def enroll_banks(
    operator: OperatorClient,
    applications: Mapping[ClientId, Application],
    *,
    suspends_enrolled: bool = False,
) -> dict[ClientId, Digest]:
    """Enroll the key of each signing request, and write the public files of its bank's kit.

    Return the keys' digests. Every file is checked before the first change.
    """
    keys = {name: read_request(each.request_path) for name, each in applications.items()}
    digests = {name: compute_key_digest(key) for name, key in keys.items()}
    configuration = await operator.get_configuration()
    for name, (request_path, _, output_directory, *_) in applications.items():
        validate_name(name)
        if (
            digests[name] in configuration.keys.revoked_key_digests
            or (operator.kit_directory / layout.OBSERVER_KEYS / digests[name]).exists()
        ):
            raise InputError(
                f"{request_path}: key {digests[name]} is revoked or an observer's. The bank "
                "creates another with `fedspectra request-certificate --new-key`."
            )
        other = read_kit(output_directory) if (output_directory / KIT_FILE).exists() else None
        if other and (other.role, other.name) != ("bank", name):
            raise InputError(
                f"{output_directory} holds the kit of {other.role} {other.name!r}. "
                "Pass another --output."
            )
    authority = Authority.load(operator.kit_directory)
    replicas = list_public_addresses(configuration.replicas)

    def write_kit(name: ClientId) -> None:
        kit = Kit(role="bank", name=name, replicas=replicas)
        certificate = authority.issue_certificate(keys[name], kit.role, name)
        directory = applications[name].output_directory
        write_public_files(directory, kit, certificate, operator.kit_directory)

    with ThreadPoolExecutor(_WRITER_COUNT) as pool:
        [*pool.map(create_directory, (each.output_directory for each in applications.values()))]
        await operator.enroll_banks(
            {
                name: EnrollmentRequest(count, digests[name], codes, is_suspended)
                for name, (_, count, _, codes, is_suspended) in applications.items()
            },
            suspends_enrolled=suspends_enrolled,
        )
        [*pool.map(write_kit, applications)]
    return digests


async def renew_bank_certificates(operator: OperatorClient) -> tuple[int, list[ClientId]]:
    """Renew through the replicas. Return the number of renewed banks, and the other banks."""
    authority, renewed = Authority.load(operator.kit_directory), {}
    certificates = await operator.get_bank_certificates()
    for name, content in certificates.items():
        certificate = x509.load_pem_x509_certificate(content.encode())
        if ((identity := get_identity(certificate)).role, identity.name) != ("bank", name):
            raise VerificationError(f"a replica has sent another party's certificate for {name!r}")
        renewed[name] = encode_certificate(authority.renew_certificate(certificate)).decode()
    # A bank whose certificate has expired cannot connect to fetch another.
    for bank in (await operator.get_status()).clients:
        if (bank.certificate_expires_at or math.inf) < time.time():
            renewed.pop(bank.client_id, None)
    await operator.publish_bank_certificates([*renewed.values()])
    enrollments = await operator.get_enrollments()
    return len(renewed), [
        name for name, each in enrollments.items() if not (each.revoked or name in renewed)
    ]


async def check_observer_name(
    operator_kit_directory: Path, name: str, timeout: float = _NAME_CHECK_TIMEOUT
) -> None:
    """Raise `InputError` if the observer `name` is revoked. A stopped cluster is no error."""
    read_kit(operator_kit_directory, "operator")
    try:
        async with OperatorClient(operator_kit_directory, timeout) as operator:
            records = await operator.get_audit_log()
    except (FedspectraError, OSError) as error:
        logger.warning("cannot check whether observer %r is revoked: %s", name, error)
        return
    if any((each.action, each.subject) == ("revoke-observer", name) for each in records):
        raise InputError(f"observer {name!r} is revoked, with every kit. Choose another name.")


def create_observer_kit(operator_kit_directory: Path, name: str, output_directory: Path) -> None:
    """Write a read-only kit with a new key to `output_directory`, which must not exist."""
    validate_name(name)
    read_kit(operator_kit_directory, "operator")
    replicas = list_public_addresses(ConfigurationStore(operator_kit_directory).current.replicas)
    kit = Kit(role="observer", name=name, replicas=replicas)
    authority, key = Authority.load(operator_kit_directory), create_private_key()
    if output_directory.exists():
        raise InputError(f"{output_directory} exists. Pass a new directory as --output.")
    create_directory(output_directory, 0o700)
    try:
        # The replicas know an observer only by name, so `enroll` checks a key against this record.
        create_directory(directory := operator_kit_directory / layout.OBSERVER_KEYS)
        write_atomically(directory / compute_key_digest(key.public_key()), name.encode())
    except OSError as error:
        logger.warning("cannot record the observer's key in the operator's kit: %s", error)
    write_private_key(output_directory / layout.PRIVATE_KEY, key)
    certificate = authority.issue_certificate(key.public_key(), kit.role, kit.name)
    write_public_files(output_directory, kit, certificate, operator_kit_directory)


def renew_certificate(operator_kit_directory: Path, path: Path) -> x509.Certificate:
    """Replace the certificate at `path` by one for the same key with a new lifetime."""
    read_kit(operator_kit_directory, "operator")
    authority = Authority.load(operator_kit_directory)
    try:
        certificate = authority.renew_certificate(read_certificate(path))
    except ValueError as error:
        raise InputError(f"{path}: {error}. Pass the {layout.CERTIFICATE} of a kit.") from error
    write_public_file(path, encode_certificate(certificate))
    return certificate


def write_public_files(
    output_directory: Path, kit: Kit, certificate: x509.Certificate, operator_kit_directory: Path
) -> None:
    """Write the files that a kit of any role has, except its private key."""
    for name in (layout.AUTHORITY_CERTIFICATE, layout.VERIFICATION_KEY):
        write_public_file(output_directory / name, (operator_kit_directory / name).read_bytes())
    if (path := operator_kit_directory / CONFIGURATION_FILE).exists():
        write_public_file(output_directory / CONFIGURATION_FILE, path.read_bytes())
    write_public_file(output_directory / layout.CERTIFICATE, encode_certificate(certificate))
    write_public_file(output_directory / KIT_FILE, encode_kit(kit))


def write_private_key(path: Path, key: PrivateKeyTypes) -> None:
    """Replace the PEM file at `path` durably, and delete the keys that killed calls have left."""
    prefix = f".{path.name}.fedspectra-"
    for abandoned_path in path.parent.glob(f"{prefix}*.tmp"):
        abandoned_path.unlink(missing_ok=True)
    with replace_atomically(path, prefix) as temporary_path:
        temporary_path.write_bytes(encode_private_key(key))


def write_public_file(path: Path, content: bytes) -> None:
    """Write a file that a service can read even if it runs as another user."""
    write_atomically(path, content)
    path.chmod(0o644)
