"""The certificates that the replicas and banks use, shared between the replicas through etcd.

A restore keeps each bank's latest certificate. Each party's next start or download writes the
other records again.
"""

import asyncio
import logging
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
from cryptography.x509 import load_pem_x509_certificate

from fedspectra.coordinator.audit import read_audit_log
from fedspectra.coordinator.etcd.gateway import EtcdError, EtcdGateway
from fedspectra.coordinator.etcd.operations import Get, Put, create_unchanged_condition
from fedspectra.pki import layout
from fedspectra.pki.authority import CERTIFICATE_LIFETIME, encode_certificate, read_certificate
from fedspectra.pki.identity import Identity, get_identity
from fedspectra.protocol.base import ClientId, Digest
from fedspectra.protocol.operator import AuditRecord
from fedspectra.protocol.request_size import split_by_size

logger = logging.getLogger(__name__)

_BANK_PREFIX = "/fedspectra/bank-certificates-v1/"
_REPLICA_PREFIX = "/fedspectra/replica-certificates-v1/"
_LATEST_PREFIX = "/fedspectra/latest-bank-certificates/"
_EXCHANGE_INTERVAL = 5.0


class BankCertificate(NamedTuple):
    """The Unix time at which the certificate of a bank's key expires, and its client's release."""

    expires_at: float | None
    release: str | None


class CertificateRegistry:
    """Records what this replica sees, and reads what the others have seen, by key digest."""

    def __init__(self, gateway: EtcdGateway, kit_directory: Path) -> None:
        self._gateway = gateway
        self._kit_directory = kit_directory
        self._stored: dict[Digest, BankCertificate] = {}
        self._pending: dict[Digest, BankCertificate] = {}
        self._issued_expiries: dict[ClientId, float] = {}
        self._revision = 0
        self._exchange_lock = asyncio.Lock()

    def get_bank_certificate(self, client_id: ClientId, key_digest: Digest) -> BankCertificate:
        """Return the certificate that the bank last presented, or else the one last issued."""
        issued = BankCertificate(self._issued_expiries.get(client_id), None)
        return self._pending.get(key_digest) or self._stored.get(key_digest, issued)

    def observe_bank(self, identity: Identity, release: str | None) -> None:
        """Record a download by the enrolled bank `identity`, whose request named `release`."""
        certificate = BankCertificate(identity.expires_at, release)
        if certificate != self.get_bank_certificate(identity.name, identity.key_digest):
            self._pending[identity.key_digest] = certificate

    async def register_replica(self) -> None:
        """Store this replica's certificate."""
        certificate = read_certificate(self._kit_directory / layout.CERTIFICATE)
        key = _REPLICA_PREFIX + get_identity(certificate).key_digest
        await self._gateway.transact(success=[Put(key, encode_certificate(certificate))])
        await self.exchange_records()

    async def read_replica_certificates(self) -> tuple[bytes, ...]:
        """Return the PEM certificate of each key that a replica has registered, oldest first."""
        items = (await self._gateway.read_range(_REPLICA_PREFIX, prefix=True)).items
        return tuple(item.value for item in sorted(items, key=lambda item: item.mod_revision))

    async def run(self) -> None:
        """Call `exchange_records` periodically, until cancelled."""
        while True:
            await asyncio.sleep(_EXCHANGE_INTERVAL)
            try:
                await self.exchange_records()
            except EtcdError as error:
                logger.debug("the exchange of certificate records will be repeated: %s", error)

    async def exchange_records(self) -> None:
        """Store the new observations, and read those of the other replicas."""
        async with self._exchange_lock:
            written, first_revision = dict(self._pending), self._revision + 1
            for group in split_by_size(written.items()):
                writes = [Put(_BANK_PREFIX + key, msgspec.json.encode(each)) for key, each in group]
                await self._gateway.transact(success=writes)
            changes = Get(_BANK_PREFIX, prefix=True, min_mod_revision=first_revision)
            result = await self._gateway.transact(success=[changes])
            records = await read_audit_log(self._gateway, first_revision)
            self._issued_expiries |= _find_issued_expiries(records)
            for item in result.ranges[-1]:
                certificate = msgspec.json.decode(item.value, type=BankCertificate)
                self._stored[item.key.removeprefix(_BANK_PREFIX)] = certificate
            self._pending = dict(self._pending.items() - written.items())
            self._revision = result.revision


async def read_bank_certificates(gateway: EtcdGateway, revision: int = 0) -> dict[Digest, str]:
    """Return the PEM certificate of every bank key at `revision` (0: the member's latest)."""
    items = (await gateway.read_range(_LATEST_PREFIX, True, revision, serializable=True)).items
    return {item.key.removeprefix(_LATEST_PREFIX): item.value.decode() for item in items}


def create_certificate_write(key_digest: Digest, certificate: bytes) -> Put:
    """Return the write that stores a PEM `certificate`, for `read_bank_certificates`."""
    return Put(_LATEST_PREFIX + key_digest, certificate)


async def store_bank_certificates(gateway: EtcdGateway, identities: Iterable[Identity]) -> None:
    contents = {each.key_digest: each.certificate for each in identities}
    await gateway.transact(success=[create_certificate_write(*each) for each in contents.items()])


async def find_latest_certificate(gateway: EtcdGateway, bank: Identity) -> bytes:
    """Return the PEM certificate of the key of `bank` that expires last, and keep that stored."""
    write = create_certificate_write(bank.key_digest, bank.certificate)
    result = await gateway.read_range(write.key)
    stored = result.items[0].value if result.items else None
    if stored and get_identity(load_pem_x509_certificate(stored)).expires_at >= bank.expires_at:
        return stored
    # A renewal may have been stored since the read.
    await gateway.transact(
        [create_unchanged_condition(write.key, stored, result.revision)], [write]
    )
    return bank.certificate


def _find_issued_expiries(records: Iterable[AuditRecord]) -> dict[ClientId, float]:
    """Return when the certificate from each bank's latest `enroll` in `records` expires.

    A renewal does not count, because the bank may never install it.
    """
    lifetime = CERTIFICATE_LIFETIME.total_seconds()
    return {
        each.subject: each.recorded_at + lifetime for each in records if each.action == "enroll"
    }
