"""Ed25519 signatures of version headers.

All replicas share one key and Ed25519 is deterministic, so they produce identical signatures.
The key reaches a replica in its kit, or encrypted to the replica's TLS key with HPKE (RFC 9180).
"""

import functools
from pathlib import Path
from typing import Self, cast

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hpke, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.types import PublicKeyTypes

from fedspectra.pki import layout
from fedspectra.pki.keys import (
    CertificateError,
    compute_key_digest,
    encode_private_key,
    encode_public_key,
    read_private_key,
)

_ENCRYPTION = hpke.Suite(hpke.KEM.P256, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
_ENCRYPTION_CONTEXT = b"fedspectra signing key"


def create_signing_keys() -> tuple[bytes, bytes]:
    """Return a new signing key and its verification key, as PEM."""
    key = Ed25519PrivateKey.generate()
    return encode_private_key(key), encode_public_key(key.public_key())


_load_public_key = functools.lru_cache(maxsize=4)(serialization.load_pem_public_key)


class HeaderSigner:
    """A signing key; a new one if `key` is None."""

    def __init__(self, key: Ed25519PrivateKey | None = None) -> None:
        self._key = key or Ed25519PrivateKey.generate()
        self.verification_key = encode_public_key(self._key.public_key())

    @classmethod
    def load(cls, kit_directory: Path, encrypted_keys: dict[str, bytes]) -> Self:
        """Return the key in `encrypted_keys` for a replica's TLS key, or else that in its kit."""
        tls_key = read_private_key(kit_directory / layout.PRIVATE_KEY)
        if encrypted_key := encrypted_keys.get(compute_key_digest(tls_key.public_key())):
            recipient = cast(ec.EllipticCurvePrivateKey, tls_key)
            seed = _ENCRYPTION.decrypt(encrypted_key, recipient, _ENCRYPTION_CONTEXT)
            return cls(Ed25519PrivateKey.from_private_bytes(seed))
        if not (path := kit_directory / layout.SIGNING_KEY).exists():
            raise CertificateError(f"{path} is missing, and the configuration does not replace it.")
        return cls(cast(Ed25519PrivateKey, read_private_key(path)))

    def sign(self, content: bytes) -> bytes:
        """Return the 64-byte signature of `content`."""
        return self._key.sign(content)

    def encrypt_key(self, replica_key: PublicKeyTypes) -> bytes:
        """Return the signing key encrypted to `replica_key`, which must be a P-256 key."""
        recipient = cast(ec.EllipticCurvePublicKey, replica_key)
        return _ENCRYPTION.encrypt(self._key.private_bytes_raw(), recipient, _ENCRYPTION_CONTEXT)


class HeaderVerifier:
    """Checks signatures with the PEM `verification_key`, or else with the one in any kit."""

    def __init__(self, kit_directory: Path, verification_key: bytes | None = None) -> None:
        self.verification_key = (
            verification_key or (kit_directory / layout.VERIFICATION_KEY).read_bytes()
        )
        key = _load_public_key(self.verification_key)
        if not isinstance(key, Ed25519PublicKey):
            raise ValueError(f"{layout.VERIFICATION_KEY} is not an Ed25519 key")
        self._key = key

    def is_valid(self, content: bytes, signature: bytes) -> bool:
        """Return whether a replica of this consortium signed `content`."""
        try:
            self._key.verify(signature, content)
        except InvalidSignature:
            return False
        return True
