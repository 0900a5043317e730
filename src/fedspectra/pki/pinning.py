"""Certificates with which etcd accepts only the listed keys of its peers.

etcd cannot refuse one key of a trusted authority: its revocation lists name serial numbers, of
which a renewed key has several, and apply to incoming connections only. So each replica's key
becomes a trust anchor of its own, which issues that replica's etcd certificate.
"""

from collections.abc import Iterable, Sequence

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import CertificateIssuerPrivateKeyTypes

from fedspectra.pki.authority import (
    AUTHORITY_LIFETIME,
    Authority,
    create_trust_anchor,
    encode_certificate,
)


def create_pinned_certificate(
    key: CertificateIssuerPrivateKeyTypes, name: str, hosts: Sequence[str]
) -> bytes:
    """Return the PEM etcd certificate of replica `name`, issued by and for its own `key`."""
    issuer = Authority(key, create_trust_anchor(key.public_key(), key))
    return encode_certificate(
        issuer.issue_certificate(key.public_key(), "replica", name, hosts, AUTHORITY_LIFETIME)
    )


def create_pinned_anchors(
    key: CertificateIssuerPrivateKeyTypes, peer_keys: Iterable[bytes]
) -> bytes:
    """Return a PEM trust anchor, signed by `key`, for each PEM public key in `peer_keys`."""
    anchors = []
    for peer_key in map(serialization.load_pem_public_key, peer_keys):
        assert isinstance(peer_key, ec.EllipticCurvePublicKey)
        anchors.append(encode_certificate(create_trust_anchor(peer_key, key)))
    return b"".join(anchors)
