"""The keys of a pair of banks: their agreement, the encryption of envelopes and the row hashes."""

import os
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from cryptography import x509
from cryptography.exceptions import InvalidSignature, InvalidTag, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, padding
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from numpy.typing import NDArray

from fedspectra.pki import layout
from fedspectra.pki.identity import get_identity
from fedspectra.pki.keys import read_private_key
from fedspectra.system.files import create_directory, write_atomically

_CONTEXT = b"fedspectra matching 1 "
_NONCE_BYTES = 12
_MIN_PADDING_STEP = 32


class _Offer(msgspec.Struct, frozen=True, array_like=True):
    """A bank's X25519 key, signed with the key of its DER certificate."""

    certificate: bytes
    public_key: bytes
    signature: bytes


class PairKey:
    """The keys that the banks `name` and `peer_name` derive from their shared `secret`."""

    def __init__(self, secret: bytes, name: str, peer_name: str) -> None:
        self.fingerprint = _derive_key(secret, "fingerprint")
        self._sending = AESGCM(_derive_key(secret, f"envelope {name} {peer_name}"))
        self._receiving = AESGCM(_derive_key(secret, f"envelope {peer_name} {name}"))
        hash_key = _derive_key(secret, "hash " + " ".join(sorted((name, peer_name))))
        self._block_cipher = Cipher(algorithms.AES(hash_key), modes.ECB()).encryptor()

    def encrypt_envelope(self, plaintext: bytes) -> bytes:
        """Return `plaintext`, padded to one of four sizes per power of 2, under AES-256-GCM."""
        step = max(1 << len(plaintext).bit_length() >> 3, _MIN_PADDING_STEP)
        padded = (plaintext + b"\x01").ljust((len(plaintext) // step + 1) * step, b"\0")
        nonce = os.urandom(_NONCE_BYTES)
        return nonce + self._sending.encrypt(nonce, padded, None)

    def decrypt_envelope(self, content: bytes) -> bytes:
        """Return the plaintext that the peer encrypted as `content`, or raise ValueError."""
        try:
            padded = self._receiving.decrypt(content[:_NONCE_BYTES], content[_NONCE_BYTES:], None)
        except InvalidTag:
            raise ValueError("the envelope fails authentication under the pair key") from None
        return padded.rstrip(b"\0")[:-1]

    def encrypt_blocks(self, blocks: NDArray[np.uint64]) -> bytes:
        """Return AES-256 of each row of the contiguous `blocks`, whose shape is [count, 2]."""
        return self._block_cipher.update(blocks.data.cast("B"))


class BankKey:
    """A bank's X25519 key. It is derived from the kit's private key, and so replaced with it.

    `pin_directory` keeps the first X25519 key of each certified key of a peer. A peer that could
    change its key at will would get 16 further bits of each row with each key.
    """

    def __init__(self, kit_directory: Path, pin_directory: Path) -> None:
        self._pin_directory = pin_directory
        signing_key: Any = read_private_key(kit_directory / layout.PRIVATE_KEY)
        certificate, self._authority = (
            x509.load_pem_x509_certificate((kit_directory / name).read_bytes())
            for name in (layout.CERTIFICATE, layout.AUTHORITY_CERTIFICATE)
        )
        self.name = get_identity(certificate).name
        numbers = signing_key.private_numbers()
        is_elliptic = isinstance(signing_key, ec.EllipticCurvePrivateKey)
        secret = numbers.private_value if is_elliptic else min(numbers.p, numbers.q)
        seed = _derive_key(f"{secret:x}".encode(), "agreement")
        self._key = X25519PrivateKey.from_private_bytes(seed)
        public_key = self._key.public_key().public_bytes_raw()
        signature = signing_key.sign(_CONTEXT + public_key, *_get_signature_scheme(certificate))
        encoded_certificate = certificate.public_bytes(serialization.Encoding.DER)
        self.offer = msgspec.msgpack.encode(_Offer(encoded_certificate, public_key, signature))
        """What a peer passes to `derive_pair_key`. It is public."""

    def derive_note_key(self) -> PairKey:
        """Return the key of the note that the bank leaves for itself in the mailbox."""
        return PairKey(self._key.private_bytes_raw(), self.name, self.name)

    def derive_pair_key(self, peer_name: str, peer_offer: bytes) -> PairKey:
        """Return the key shared with the bank `peer_name`, whose `offer` is `peer_offer`.

        Raise ValueError unless the consortium's authority has certified its signer as that bank,
        and that signer has offered no other key before.
        """
        offer = msgspec.msgpack.decode(peer_offer, type=_Offer)
        try:
            certificate = x509.load_der_x509_certificate(offer.certificate)
            certificate.verify_directly_issued_by(self._authority)
            signer: Any = certificate.public_key()
            scheme = _get_signature_scheme(certificate)
            signer.verify(offer.signature, _CONTEXT + offer.public_key, *scheme)
        except (InvalidSignature, TypeError, ValueError, UnsupportedAlgorithm, x509.InvalidVersion):
            raise ValueError(f"the key offer of {peer_name!r} has an invalid signature") from None
        identity = get_identity(certificate)
        if (identity.role, identity.name) != ("bank", peer_name):
            raise ValueError(
                f"the key offer of {peer_name!r} is signed by {identity.role} {identity.name!r}"
            )
        secret = self._key.exchange(X25519PublicKey.from_public_bytes(offer.public_key))
        if not (path := self._pin_directory / identity.key_digest).exists():
            create_directory(self._pin_directory)
            write_atomically(path, offer.public_key)
        if path.read_bytes() != offer.public_key:
            raise ValueError(f"{peer_name!r} offers another key than the one pinned in {path}")
        return PairKey(secret, self.name, peer_name)


def _derive_key(secret: bytes, purpose: str) -> bytes:
    return HKDF(hashes.SHA256(), 32, None, _CONTEXT + purpose.encode()).derive(secret)


def _get_signature_scheme(certificate: x509.Certificate) -> tuple[Any, ...]:
    """Return the last arguments of `sign` and `verify` for the EC or RSA key of `certificate`."""
    if isinstance(certificate.public_key(), ec.EllipticCurvePublicKey):
        return (ec.ECDSA(hashes.SHA256()),)
    return padding.PSS(padding.MGF1(hashes.SHA256()), padding.PSS.DIGEST_LENGTH), hashes.SHA256()
