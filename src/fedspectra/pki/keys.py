"""Private keys and their PEM encoding."""

import hashlib
import hmac
from pathlib import Path
from typing import cast

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import (
    CertificateIssuerPrivateKeyTypes,
    PrivateKeyTypes,
    PublicKeyTypes,
)

from fedspectra.pki import layout


class CertificateError(OSError):
    """A key, certificate or request file cannot be used. Like ssl.SSLError, it is an OSError."""


def create_private_key() -> ec.EllipticCurvePrivateKey:
    """Return a new P-256 key, a type that etcd, curl and browsers all accept."""
    return ec.generate_private_key(ec.SECP256R1())


def encode_private_key(key: PrivateKeyTypes) -> bytes:
    """Return `key` as unencrypted PKCS #8 PEM."""
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def encode_public_key(key: PublicKeyTypes) -> bytes:
    """Return `key` as a PEM SubjectPublicKeyInfo."""
    return key.public_bytes(
        serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo
    )


def read_private_key(path: Path) -> CertificateIssuerPrivateKeyTypes:
    """Return the key in the PEM file at `path`."""
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (ValueError, TypeError):
        raise CertificateError(f"{path} is not an unencrypted PEM private key.") from None
    return cast(CertificateIssuerPrivateKeyTypes, key)


def derive_secret(kit_directory: Path, purpose: str) -> bytes:
    """Return 32 bytes for `purpose` that only the holders of the kit's private key can compute."""
    key = encode_private_key(read_private_key(kit_directory / layout.PRIVATE_KEY))
    return hmac.digest(key, f"fedspectra {purpose}".encode(), "sha256")


def compute_key_digest(key: PublicKeyTypes) -> str:
    """Return the SHA-256 digest of the DER SubjectPublicKeyInfo of `key`."""
    return hashlib.sha256(
        key.public_bytes(
            serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
        )
    ).hexdigest()
