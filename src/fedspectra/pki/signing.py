"""Ed25519 signatures of version headers.

All replicas share one key and Ed25519 is deterministic, so they produce identical signatures.
"""

from pathlib import Path
from typing import cast

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from fedspectra.pki import layout
from fedspectra.pki.keys import encode_private_key, read_private_key


def create_signing_keys() -> tuple[bytes, bytes]:
    """Return a new signing key and its verification key, as PEM."""
    key = Ed25519PrivateKey.generate()
    verification_key = key.public_key().public_bytes(
        serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo
    )
    return encode_private_key(key), verification_key


class HeaderSigner:
    """Signs with the key in a replica's kit."""

    def __init__(self, kit_directory: Path) -> None:
        self._key = cast(Ed25519PrivateKey, read_private_key(kit_directory / layout.SIGNING_KEY))

    def sign(self, content: bytes) -> bytes:
        """Return the 64-byte signature of `content`."""
        return self._key.sign(content)


class HeaderVerifier:
    """Checks signatures with the verification key in any kit."""

    def __init__(self, kit_directory: Path) -> None:
        content = (kit_directory / layout.VERIFICATION_KEY).read_bytes()
        key = serialization.load_pem_public_key(content)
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
