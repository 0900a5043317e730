"""The operator's answer to a replica's certificate request, and the replicas' keys."""

import logging
from collections.abc import Collection, Iterable
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import load_pem_public_key
from msgspec.structs import replace

from fedspectra.operator.certificates import read_request, write_public_file, write_public_files
from fedspectra.operator.client import OperatorClient
from fedspectra.pki import layout
from fedspectra.pki.authority import Authority, encode_certificate, verify_replica_certificate
from fedspectra.pki.keys import compute_key_digest, encode_public_key
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.keys import KeySet
from fedspectra.protocol.kit import KIT_FILE, Kit, read_kit
from fedspectra.system.files import create_directory

logger = logging.getLogger(__name__)


async def write_replica_kit(
    operator: OperatorClient,
    keys: KeySet,
    kit: Kit,
    request_path: Path,
    output_directory: Path,
    subdirectory: str = "",
) -> KeySet:
    """Write every file of the replica's `kit` but its private key, which made the request.

    Return `keys` with the requested key added. Only once they are published is the kit admitted,
    and can that key decrypt the signing key. No written file is secret. All are written to
    `subdirectory` of `output_directory`.
    """
    public_key = read_request(request_path)
    key_digest, encoded_key = compute_key_digest(public_key), encode_public_key(public_key)
    named_keys = await _list_replica_keys(operator, keys)
    other_keys = {key for name, key in named_keys if name != kit.name}
    if (
        not (isinstance(public_key, ec.EllipticCurvePublicKey) and public_key.key_size == 256)
        or key_digest in keys.revoked_key_digests
        or encoded_key in other_keys
    ):
        raise InputError(
            f"{request_path}: key {key_digest} is revoked, belongs to another replica or is not "
            "P-256. Run `fedspectra request-certificate` with a new directory on that replica."
        )
    enrollments, records = await operator.get_enrollments(), await operator.get_audit_log()
    if any(each.key_digest == key_digest for each in enrollments.values()) or any(
        each.action == "revoke" and key_digest in each.detail for each in records
    ):
        raise InputError(
            f"{request_path}: key {key_digest} is or was a bank's. Run `fedspectra "
            "request-certificate` with a new directory on that replica."
        )
    if (output_directory / KIT_FILE).exists() and (
        (other := read_kit(output_directory, "replica")).name != kit.name
    ):
        raise InputError(
            f"{output_directory} holds the kit of replica {other.name!r}. Pass another --output."
        )
    other_names = [each.name for each in kit.replicas if each.name != kit.name]
    replica_keys = await _find_admitted_keys(operator, keys, other_names)
    [address] = [each for each in kit.replicas if each.name == kit.name]
    published_keys = (await operator.get_configuration()).keys
    is_current_key = (kit.name, encoded_key) in await _list_replica_keys(operator, published_keys)
    certificate = Authority.load(operator.kit_directory).issue_certificate(
        public_key,
        "replica",
        kit.name,
        (address.host, address.peer_endpoint[0]),
        # While no key is pinned, the kit for a replica's current key must work as it is.
        needs_pinned_key=bool(published_keys.replica_keys) or not is_current_key,
    )
    files = await operator.fetch_replica_files(encode_certificate(certificate))
    output_directory /= subdirectory
    create_directory(output_directory)
    write_public_file(output_directory / layout.GENESIS, files.genesis)
    write_public_files(output_directory, kit, certificate, operator.kit_directory)
    return replace(
        keys,
        replica_keys=replica_keys | {kit.name: encoded_key},
        encrypted_signing_keys={key_digest: files.encrypted_signing_key}
        | keys.encrypted_signing_keys,
    )


async def revoke_replica_keys(
    operator: OperatorClient,
    keys: KeySet,
    name: str,
    other_names: Iterable[str],
    successor_key: bytes | None = None,
) -> KeySet:
    """Return `keys` with every key of replica `name` revoked, except the PEM `successor_key`.

    `other_names` are all other replicas, whose keys are then the only other ones admitted. That
    also excludes a key of `name` that was never registered, and so has no known digest.
    """
    replica_keys = await _find_admitted_keys(operator, keys, other_names)
    revoked_digests = {
        compute_key_digest(load_pem_public_key(key))
        for owner, key in await _list_replica_keys(operator, keys)
        if owner == name and key != successor_key
    }
    return replace(
        keys,
        revoked_key_digests=keys.revoked_key_digests | revoked_digests,
        replica_keys=replica_keys | ({name: successor_key} if successor_key else {}),
        encrypted_signing_keys={
            digest: encrypted_key
            for digest, encrypted_key in keys.encrypted_signing_keys.items()
            if digest not in revoked_digests
        },
    )


async def list_retained_names(
    operator: OperatorClient, keys: KeySet, name: str, names: Iterable[str]
) -> set[str]:
    """Return the replicas `names` whose keys stay admitted when `name` is moved or removed.

    Of two replicas that are down with unknown keys, neither can be changed before the other. So
    the other one is omitted, and must be moved or removed afterwards.
    """
    other_names, named_keys = set(names) - {name}, dict(await _list_replica_keys(operator, keys))
    if name in named_keys or not (unknown_names := other_names - named_keys.keys()):
        return other_names
    omitted_names = unknown_names.difference(await operator.list_ready_replicas())
    for omitted_name in sorted(omitted_names):
        logger.warning(
            "The key of %s is unknown. If it stays down, this change excludes it; "
            "then move or remove it afterwards.",
            omitted_name,
        )
    return other_names - omitted_names


async def find_registered_keys(
    operator: OperatorClient, keys: KeySet, names: Collection[str]
) -> dict[str, bytes]:
    """Like `find_replica_keys`, but omit each replica whose key is unknown."""
    return {name: key for name, key in await _list_replica_keys(operator, keys) if name in names}


async def _find_admitted_keys(
    operator: OperatorClient, keys: KeySet, names: Iterable[str]
) -> dict[str, bytes]:
    """Like `find_replica_keys`, but omit each replica that the pinned `keys` already exclude."""
    admitted_names = [name for name in names if name in keys.replica_keys or not keys.replica_keys]
    return await find_replica_keys(operator, keys, admitted_names)


async def find_replica_keys(
    operator: OperatorClient, keys: KeySet, names: Iterable[str]
) -> dict[str, bytes]:
    """Return the current PEM public key of each replica in `names`."""
    current_keys = dict(await _list_replica_keys(operator, keys))
    try:
        return {name: current_keys[name] for name in names}
    except KeyError as error:
        raise InputError(
            f"the key of replica {error} is unknown, because it has not been ready since the "
            "latest upgrade or restore. Start it once, then repeat the command."
        ) from None


async def _list_replica_keys(operator: OperatorClient, keys: KeySet) -> list[tuple[str, bytes]]:
    """Return the name and PEM public key for each unrevoked replica key, the latest last."""
    named_keys = []
    for content in (await operator.get_key_inventory()).replica_certificates:
        try:
            certificate = x509.load_pem_x509_certificate(content)
            identity = verify_replica_certificate(operator.kit_directory, certificate)
        except ValueError:
            continue  # The holder of a leaked replica key can write anything to etcd.
        if identity.key_digest not in keys.revoked_key_digests:
            named_keys.append((identity.name, encode_public_key(certificate.public_key())))
    return [*named_keys, *keys.replica_keys.items()]
