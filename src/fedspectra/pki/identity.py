"""The role and name that a certificate carries.

The subject's common name is the role, because etcd restricts its peers by common name. The
subject's user id is the name. A replica's certificate from after `init` has another common name,
so that neither port accepts it before the configuration lists its key.
"""

import asyncio
import functools
from dataclasses import dataclass, field
from typing import cast

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from cryptography.x509.oid import NameOID

from fedspectra.pki.keys import compute_key_digest
from fedspectra.pki.role import Role

_PINNED_REPLICA_NAME = "pinned-replica"


@dataclass(frozen=True)
class Identity:
    """Who holds a certificate."""

    role: Role
    name: str
    key_digest: str
    """Digest of the public key. A renewal keeps it; a new key under the same name does not."""
    expires_at: float
    """Unix time."""
    needs_pinned_key: bool = False
    """Whether this replica certificate is valid only while `KeySet.replica_keys` has its key."""
    certificate: bytes = field(kw_only=True, repr=False, compare=False)
    """As PEM. An HTTP worker pickles an identity."""


def create_subject(role: Role, name: str, needs_pinned_key: bool = False) -> x509.Name:
    """Return the certificate subject of `name` in `role`."""
    common_name = _PINNED_REPLICA_NAME if needs_pinned_key else role
    attributes = {NameOID.COMMON_NAME: common_name, NameOID.USER_ID: name}
    return x509.Name([x509.NameAttribute(oid, value) for oid, value in attributes.items()])


def get_identity(certificate: x509.Certificate) -> Identity:
    """Return the identity in `certificate`; raise ValueError if its subject has none."""
    subject = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    if NameOID.COMMON_NAME not in subject or NameOID.USER_ID not in subject:
        raise ValueError(f"subject {certificate.subject.rfc4514_string()!r} lacks CN or UID")
    needs_pinned_key = subject[NameOID.COMMON_NAME] == _PINNED_REPLICA_NAME
    return Identity(
        role="replica" if needs_pinned_key else cast(Role, subject[NameOID.COMMON_NAME]),
        name=subject[NameOID.USER_ID],
        key_digest=compute_key_digest(certificate.public_key()),
        expires_at=certificate.not_valid_after_utc.timestamp(),
        needs_pinned_key=needs_pinned_key,
        certificate=certificate.public_bytes(Encoding.PEM),
    )


def get_peer_identity(transport: asyncio.BaseTransport | None) -> Identity:
    """Return the identity that the peer of a TLS connection proved in the handshake."""
    if transport is None or transport.is_closing():
        raise ConnectionResetError("the TLS connection is closed")
    return decode_identity(transport.get_extra_info("ssl_object").getpeercert(binary_form=True))


@functools.lru_cache(maxsize=1 << 14)  # One replica may serve all of 12,000 banks in turn.
def decode_identity(der_certificate: bytes) -> Identity:
    """Return the identity in a certificate that a TLS handshake has verified."""
    return get_identity(x509.load_der_x509_certificate(der_certificate))
