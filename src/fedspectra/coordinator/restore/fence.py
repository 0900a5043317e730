"""Whether a cluster may serve a bank, given the latest header that the bank has seen. Pure.

A restore cannot stop replicas that it does not reach. But the banks carry its signed headers to
them, and a header that a cluster does not account for stops that cluster.
"""

from typing import NamedTuple

from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.wire import VersionHeader, decode_reply


class SeenHeader(NamedTuple):
    """The identity of a signed header."""

    version: int
    digest: Digest
    restore_version: int = 0
    """The field of `VersionHeader`, or 0 if the header lacks it."""

    @classmethod
    def from_digest(cls, version: int, digest: Digest) -> "SeenHeader":
        """Return the identity of an unread header, with the highest possible `restore_version`."""
        return cls(version, digest, version)

    @classmethod
    def from_content(cls, content: bytes) -> "SeenHeader":
        """Return the identity of the header whose JSON is `content`."""
        header = decode_reply(content, VersionHeader)
        return cls(header.version, compute_digest(content), header.restore_version or 0)


def is_accounted_for(
    seen: SeenHeader, own_digest: Digest | None, latest_version: int, restore_version: int
) -> bool:
    """Return whether a cluster has the header `seen`, or has skipped its version number.

    `own_digest` is that of the cluster's header with the same number, if it has one. The cluster
    ends at `latest_version`, and began at `restore_version`, which is 0 without a restore.
    """
    if seen.restore_version > restore_version:
        return False
    if own_digest is None:
        return seen.version < latest_version
    # If the digests differ, the number was reused, and only a restore above it settles that.
    return own_digest == seen.digest or seen.version < restore_version
