"""One process's copy of the consortium's signed configuration."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Container
from dataclasses import dataclass
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.serialization import load_pem_public_key

from fedspectra.pki import layout
from fedspectra.pki.authority import is_signed_by_authority, read_certificate
from fedspectra.pki.identity import Identity, get_identity
from fedspectra.pki.keys import compute_key_digest
from fedspectra.pki.signing import HeaderVerifier
from fedspectra.pki.tls import create_client_context
from fedspectra.protocol.configuration import (
    CONFIGURATION_FILE,
    CONFIGURATION_HEADER,
    CONFIGURATION_PATH,
    Configuration,
    SignedConfiguration,
)
from fedspectra.protocol.errors import ConfigurationError, ProtocolError
from fedspectra.protocol.keys import KeySet
from fedspectra.protocol.kit import KIT_FILE, Kit, read_kit
from fedspectra.protocol.limits import INACTIVITY_TIMEOUT
from fedspectra.protocol.wire import decode_reply
from fedspectra.system.files import (
    add_path_to_errors,
    create_directory,
    is_media_error,
    write_atomically,
)
from fedspectra.transport.pool import ConnectionPool
from fedspectra.transport.proxy import find_proxy

logger = logging.getLogger(__name__)


@functools.lru_cache(maxsize=64)
def _compute_pem_digest(public_key: bytes) -> str:
    return compute_key_digest(load_pem_public_key(public_key))


@dataclass(frozen=True, slots=True)
class _RefusedServerKeys:
    """The digests that `keys` revokes or, if it pins the replicas' keys, does not list."""

    keys: KeySet

    def __contains__(self, key_digest: object) -> bool:
        if pinned_keys := self.keys.replica_keys:
            return all(_compute_pem_digest(key) != key_digest for key in pinned_keys.values())
        return key_digest in self.keys.revoked_key_digests


class ConfigurationStore:
    """Holds the latest configuration that the process has seen, and never returns to an older one.

    It starts from the kit and from `state_directory`, in which it saves. Without that directory,
    it saves in the kit. A bank saves in both, if its kit is writable.
    """

    def __init__(self, kit_directory: Path, state_directory: Path | None = None) -> None:
        kit = _read_consistent_kit(kit_directory)
        self._kit_replicas, self._is_bank = kit.replicas, kit.role == "bank"
        self._is_replica = kit.role == "replica"
        self.current = Configuration(replicas=self._kit_replicas)
        self.signed = SignedConfiguration(configuration=msgspec.json.encode(self.current).decode())
        self._kit_directory = kit_directory
        self._path = (state_directory or kit_directory) / CONFIGURATION_FILE
        self.read_files()
        self.saved_sequence = self.current.sequence

    def get_revoked_digests(self) -> frozenset[str]:
        """Return the digests of the TLS keys that the current configuration refuses."""
        return self.current.keys.revoked_key_digests

    def get_refused_server_digests(self) -> Container[str]:
        """Return the digests of the keys with which no current replica serves."""
        return _RefusedServerKeys(self.current.keys)

    def is_current_replica(self, identity: Identity) -> bool:
        """Return whether the replica certificate `identity` has a current name and its key."""
        if identity.name not in self.current.names:
            return False
        if not (pinned_keys := self.current.keys.replica_keys):
            return not identity.needs_pinned_key
        key = pinned_keys.get(identity.name)
        return key is not None and _compute_pem_digest(key) == identity.key_digest

    def is_header_signed(self, content: bytes, signature: bytes) -> bool:
        """Return whether the current signing key made `signature` of the header `content`."""
        key = self.current.keys.verification_key
        return HeaderVerifier(self._kit_directory, key).is_valid(content, signature)

    def verify_signature(self, signed: SignedConfiguration) -> Configuration:
        """Return the content of `signed`; raise ProtocolError unless the authority signed it."""
        content = signed.configuration.encode()
        if not is_signed_by_authority(self._kit_directory, content, signed.signature):
            raise ProtocolError("the configuration is not signed by this consortium's authority")
        return decode_reply(content, Configuration)

    def adopt_record(self, signed: SignedConfiguration) -> None:
        """Make `signed` current if it is later. Raise ProtocolError if its signature is wrong."""
        if signed.signature and signed != self.signed:
            configuration = self.verify_signature(signed)
            if configuration.sequence > self.current.sequence or not self.signed.signature:
                self.signed, self.current = signed, configuration

    def read_files(self) -> None:
        """Adopt the saved configuration, or one that was copied into the kit.

        EIO counts as damage in a replica's data directory, whose file is a copy of etcd's record.
        Any other failed read raises OSError.
        """
        for path in {self._kit_directory / CONFIGURATION_FILE, self._path}:
            try:
                with (
                    contextlib.suppress(FileNotFoundError, NotADirectoryError),
                    add_path_to_errors(path),
                ):
                    self.adopt_record(decode_reply(path.read_bytes(), SignedConfiguration))
            except (OSError, ProtocolError) as error:
                is_replica_copy = self._is_replica and path.parent != self._kit_directory
                if isinstance(error, OSError) and not (is_replica_copy and is_media_error(error)):
                    raise
                logger.warning("ignoring %s, which the replicas will replace: %s", path, error)

    def write_file(self) -> None:
        """Save the current configuration durably, if it is a signed one."""
        sequence = self.current.sequence
        if self.signed.signature:
            create_directory(self._path.parent, 0o700)
            key = self.current.keys.verification_key
            if key and self._path.parent == self._kit_directory:
                write_atomically(key_path := self._kit_directory / layout.VERIFICATION_KEY, key)
                key_path.chmod(0o644)
            write_atomically(self._path, msgspec.json.encode(self.signed))
            self._path.chmod(0o644)
            if self._is_bank and self._path.parent != self._kit_directory:
                # The copy outlives the state directory. A kit may be read-only.
                with contextlib.suppress(OSError):
                    path = self._kit_directory / CONFIGURATION_FILE
                    write_atomically(path, msgspec.json.encode(self.signed))
                    path.chmod(0o644)
        self.saved_sequence = sequence

    async def search_record(self) -> None:
        """Look for a later configuration in the kit, and at every address that is known.

        An old host name may now point to any replica. The authority's signature proves the reply,
        so that replica's certificate need not have the name.
        """
        with contextlib.suppress(OSError):
            self.read_files()
            context = create_client_context(self._kit_directory, state_directory=self._path.parent)
            context.check_hostname = False

            async def fetch_from_endpoint(host: str, port: int) -> None:
                async with ConnectionPool(host, port, context, find_proxy(host)) as pool:
                    await self.fetch_record(pool)

            endpoints = {
                (each.host, each.port) for each in self._kit_replicas + self.current.replicas
            }
            await asyncio.gather(*(fetch_from_endpoint(*each) for each in endpoints))

    async def exchange_records(self, pool: ConnectionPool, sequence: int) -> None:
        """Give the later configuration to this process or to the replica behind `pool`.

        `sequence` is the replica's, which is the lower one after the restore of an old backup.
        """
        if sequence > self.current.sequence:
            await self.fetch_record(pool)
            return
        with contextlib.suppress(OSError):
            body = [msgspec.json.encode(self.signed)]
            await pool.send_request(
                "PUT", CONFIGURATION_PATH, body, inactivity_timeout=INACTIVITY_TIMEOUT
            )

    async def fetch_record(self, pool: ConnectionPool) -> None:
        """Adopt the configuration of the replica behind `pool`, or send it a later one."""
        try:
            response = await pool.send_request(
                "GET", CONFIGURATION_PATH, inactivity_timeout=2 * INACTIVITY_TIMEOUT
            )
            if response.status == 200:
                self.adopt_record(decode_reply(response.body, SignedConfiguration))
                sequence = int(response.headers.get(CONFIGURATION_HEADER, 0))
                if sequence < self.current.sequence:
                    await self.exchange_records(pool, sequence)
        except (OSError, ProtocolError) as error:
            logger.debug("no configuration from %s: %s", pool.url, error)


def _read_consistent_kit(kit_directory: Path) -> Kit:
    """Return the kit, or raise `ConfigurationError` if an edit contradicts its certificate."""
    kit = read_kit(kit_directory)
    identity = get_identity(read_certificate(kit_directory / layout.CERTIFICATE))
    names = [replica.name for replica in kit.replicas]
    is_listed = kit.name in names if kit.role == "replica" else bool(names)
    if (kit.role, kit.name) != (identity.role, identity.name) or not is_listed:
        raise ConfigurationError(
            f"{kit_directory / KIT_FILE} names {kit.role} {kit.name!r} and the replicas {names}, "
            f"but the kit's certificate is for {identity.role} {identity.name!r}. Restore the "
            "file: only the operator's commands change the replicas."
        )
    return kit
