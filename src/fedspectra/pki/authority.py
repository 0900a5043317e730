"""The consortium's certificate authority, and the signing requests that it answers."""

import ipaddress
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self, cast

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.hazmat.primitives.asymmetric.types import (
    CertificateIssuerPrivateKeyTypes,
    CertificatePublicKeyTypes,
)
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from fedspectra.pki import layout
from fedspectra.pki.identity import Identity, create_subject, get_identity
from fedspectra.pki.keys import (
    CertificateError,
    compute_key_digest,
    create_private_key,
    read_private_key,
)
from fedspectra.pki.role import Role

AUTHORITY_LIFETIME = timedelta(days=20 * 365)
CERTIFICATE_LIFETIME = timedelta(days=397)
CLOCK_SKEW_TOLERANCE = timedelta(days=1)
_CONTENT_PREFIX = b"fedspectra signed content\0"
"""Keeps signed content distinct from a certificate, which the same key signs."""


@dataclass(frozen=True)
class Authority:
    """A self-signed root and its private key."""

    key: CertificateIssuerPrivateKeyTypes
    certificate: x509.Certificate

    @classmethod
    def create(cls) -> Self:
        """Return a new authority with a unique subject."""
        key = create_private_key()
        return cls(key, create_trust_anchor(key.public_key(), key))

    @classmethod
    def load(cls, kit_directory: Path) -> Self:
        """Return the authority in the operator's kit."""
        return cls(
            read_private_key(kit_directory / layout.AUTHORITY_KEY),
            read_certificate(kit_directory / layout.AUTHORITY_CERTIFICATE),
        )

    def issue_certificate(
        self,
        public_key: CertificatePublicKeyTypes,
        role: Role,
        name: str,
        hosts: Sequence[str] = (),
        lifetime: timedelta | None = None,
        *,
        needs_pinned_key: bool = False,
    ) -> x509.Certificate:
        """Return a client certificate, which is also a server certificate for any `hosts`."""
        lifetime = lifetime or CERTIFICATE_LIFETIME
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        subject = create_subject(role, name, needs_pinned_key)
        builder = _create_builder(subject, self.certificate.subject, public_key, lifetime)
        if hosts:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
            names = x509.SubjectAlternativeName(map(_create_general_name, dict.fromkeys(hosts)))
            builder = builder.add_extension(names, critical=False)
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        return (
            builder.add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(issuer, critical=False)
            .sign(self.key, hashes.SHA256())
        )

    def renew_certificate(self, certificate: x509.Certificate) -> x509.Certificate:
        """Return `certificate` with a new lifetime; raise ValueError if it has another issuer."""
        check_issuer(certificate, self.certificate)
        identity = get_identity(certificate)
        hosts = []
        if identity.role == "replica":
            names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
            hosts = [str(name.value) for name in names.value]
        return self.issue_certificate(
            certificate.public_key(),
            identity.role,
            identity.name,
            hosts,
            needs_pinned_key=identity.needs_pinned_key,
        )

    def sign_content(self, content: bytes) -> bytes:
        """Return the signature of `content` that `is_signed_by_authority` accepts."""
        key = cast(ec.EllipticCurvePrivateKey, self.key)
        return key.sign(_CONTENT_PREFIX + content, ec.ECDSA(hashes.SHA256()))


def create_trust_anchor(
    public_key: CertificatePublicKeyTypes, signing_key: CertificateIssuerPrivateKeyTypes
) -> x509.Certificate:
    """Return an authority certificate for `public_key`, whose subject depends on that key only."""
    common_name = f"fedspectra {compute_key_digest(public_key)[:16]}"
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])
    usage = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        _create_builder(subject, subject, public_key, AUTHORITY_LIFETIME)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
        .sign(signing_key, hashes.SHA256())
    )


def is_signed_by_authority(kit_directory: Path, content: bytes, signature: bytes) -> bool:
    """Return whether the kit's authority made `signature` with `Authority.sign_content`."""
    key = read_certificate(kit_directory / layout.AUTHORITY_CERTIFICATE).public_key()
    try:
        cast(ec.EllipticCurvePublicKey, key).verify(
            signature, _CONTENT_PREFIX + content, ec.ECDSA(hashes.SHA256())
        )
    except InvalidSignature:
        return False
    return True


def verify_replica_certificate(kit_directory: Path, certificate: x509.Certificate) -> Identity:
    """Return the identity in `certificate`.

    Raise ValueError unless the kit's authority issued it to a replica.
    """
    check_issuer(certificate, read_certificate(kit_directory / layout.AUTHORITY_CERTIFICATE))
    if (identity := get_identity(certificate)).role != "replica":
        raise ValueError(f"the certificate has the role {identity.role}")
    return identity


def read_certificate(path: Path) -> x509.Certificate:
    """Return the PEM certificate at `path`."""
    try:
        return x509.load_pem_x509_certificate(path.read_bytes())
    except ValueError:
        raise CertificateError(f"{path} is not a PEM certificate.") from None


def read_authority_digest(kit_directory: Path) -> str:
    """Return the digest of the authority's key, which identifies the consortium of a kit."""
    certificate = read_certificate(kit_directory / layout.AUTHORITY_CERTIFICATE)
    return compute_key_digest(certificate.public_key())


def encode_certificate(certificate: x509.Certificate | x509.CertificateSigningRequest) -> bytes:
    """Return `certificate` as PEM."""
    return certificate.public_bytes(serialization.Encoding.PEM)


def create_request(key: CertificateIssuerPrivateKeyTypes) -> x509.CertificateSigningRequest:
    """Return a signing request for `key`. The operator chooses the certificate's subject."""
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "bank")])
    return x509.CertificateSigningRequestBuilder().subject_name(subject).sign(key, hashes.SHA256())


def read_requested_key(path: Path) -> CertificatePublicKeyTypes:
    """Return the key of the signing request at `path`; raise ValueError if it is unacceptable."""
    try:
        request = x509.load_pem_x509_csr(path.read_bytes())
    except ValueError:
        raise ValueError("the file is not a PEM certificate request") from None
    key = request.public_key()
    is_accepted_type = (
        isinstance(key, ec.EllipticCurvePublicKey) and key.curve.name in ("secp256r1", "secp384r1")
    ) or (isinstance(key, rsa.RSAPublicKey) and key.key_size >= 2048)
    if not is_accepted_type:
        raise ValueError("the key is not P-256, P-384 or RSA with at least 2048 bits")
    if not request.is_signature_valid:
        raise ValueError("the request's signature is invalid")
    return key


def check_issuer(certificate: x509.Certificate, issuer: x509.Certificate) -> None:
    """Raise ValueError unless `issuer` has signed `certificate`."""
    try:
        certificate.verify_directly_issued_by(issuer)
    except (ValueError, InvalidSignature):
        raise ValueError("the certificate belongs to another consortium") from None


def _create_builder(
    subject: x509.Name,
    issuer: x509.Name,
    public_key: CertificatePublicKeyTypes,
    lifetime: timedelta,
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - CLOCK_SKEW_TOLERANCE)
        .not_valid_after(now + lifetime)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _create_general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
