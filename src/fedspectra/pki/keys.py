"""Private keys and their PEM encoding."""

import hashlib
from pathlib import Path
from typing import cast

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import PrivateKeyTypes, PublicKeyTypes


def create_private_key() -> ec.EllipticCurvePrivateKey:
    """Return a new P-256 key, a type that etcd, curl and browsers all accept."""
    return ec.generate_private_key(ec.SECP256R1())


def encode_private_key(key: PrivateKeyTypes) -> bytes:
    """Return `key` as unencrypted PKCS #8 PEM."""
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def read_private_key(path: Path) -> ec.EllipticCurvePrivateKey:
    """Return the key that `create_private_key` made, from the PEM file at `path`."""
    key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    return cast(ec.EllipticCurvePrivateKey, key)


def compute_key_digest(key: PublicKeyTypes) -> str:
    """Return the SHA-256 digest of the DER SubjectPublicKeyInfo of `key`."""
    return hashlib.sha256(
        key.public_bytes(
            serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
        )
    ).hexdigest()
