"""The consortium's certificate authority, and the signing requests that it answers."""

import ipaddress
import secrets
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from fedspectra.pki import layout
from fedspectra.pki.identity import Role, create_subject
from fedspectra.pki.keys import create_private_key, read_private_key

AUTHORITY_LIFETIME = timedelta(days=20 * 365)
CERTIFICATE_LIFETIME = timedelta(days=397)
CLOCK_SKEW_ALLOWANCE = timedelta(days=1)


@dataclass(frozen=True)
class Authority:
    """A self-signed root and its private key."""

    key: ec.EllipticCurvePrivateKey
    certificate: x509.Certificate

    @classmethod
    def create(cls) -> Self:
        """Return a new authority with a unique subject."""
        key = create_private_key()
        common_name = f"fedspectra consortium {secrets.token_hex(4)}"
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
        certificate = (
            _create_builder(subject, subject, key.public_key(), AUTHORITY_LIFETIME)
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(usage, critical=True)
            .sign(key, hashes.SHA256())
        )
        return cls(key, certificate)

    @classmethod
    def load(cls, kit_directory: Path) -> Self:
        """Return the authority in the operator's kit."""
        return cls(
            read_private_key(kit_directory / layout.AUTHORITY_KEY),
            read_certificate(kit_directory / layout.AUTHORITY_CERTIFICATE),
        )

    def issue_certificate(
        self, public_key: CertificatePublicKeyTypes, role: Role, name: str, host: str | None = None
    ) -> x509.Certificate:
        """Return a client certificate, which is also a server certificate for `host` if given."""
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        builder = _create_builder(
            create_subject(role, name), self.certificate.subject, public_key, CERTIFICATE_LIFETIME
        )
        if host is not None:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
            names = x509.SubjectAlternativeName([_create_general_name(host)])
            builder = builder.add_extension(names, critical=False)
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        return (
            builder.add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(issuer, critical=False)
            .sign(self.key, hashes.SHA256())
        )


def read_certificate(path: Path) -> x509.Certificate:
    """Return the PEM certificate at `path`."""
    return x509.load_pem_x509_certificate(path.read_bytes())


def encode_certificate(certificate: x509.Certificate | x509.CertificateSigningRequest) -> bytes:
    """Return `certificate` as PEM."""
    return certificate.public_bytes(serialization.Encoding.PEM)


def create_request(key: ec.EllipticCurvePrivateKey, name: str) -> x509.CertificateSigningRequest:
    """Return the signing request of the bank `name`."""
    builder = x509.CertificateSigningRequestBuilder().subject_name(create_subject("bank", name))
    return builder.sign(key, hashes.SHA256())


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
        .not_valid_before(now - CLOCK_SKEW_ALLOWANCE)
        .not_valid_after(now + lifetime)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _create_general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
