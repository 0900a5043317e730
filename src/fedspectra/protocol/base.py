"""The base class and aliases that all wire types share."""

import hashlib

import msgspec

Buffer = bytes | memoryview
ClientId = str
Digest = str
"""SHA-256 as 64 lowercase hexadecimal digits."""


class Message(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An immutable record whose decoder refuses unknown fields."""


def compute_digest(content: bytes | memoryview) -> Digest:
    """Return the SHA-256 digest of `content`."""
    return hashlib.sha256(content).hexdigest()
