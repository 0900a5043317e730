"""Identifies how far a peer has the bank's rows, so that a restarted bank can continue there.

The peer keeps the latest checkpoint, and the bank stores nothing.
"""

import hashlib
from functools import cached_property

from fedspectra.graph.version import Graph
from fedspectra.matching.history_rows import HISTORY_SLOTS
from fedspectra.matching.peers import Peer
from fedspectra.protocol.evidence import SLOT_SECONDS

_MAX_PART_COUNT = 64
"""A stream continues after at most so many further parts."""
_DATED_PART_COUNT = 3


class Checkpoints:
    """Those at the ends of the latest parts of `graph`.

    Each is a hash of the parts of the 7 days before it, the pair's key, the peer's codes and
    `conditions`. So the peer gets a new history if one of those has changed, but not after an
    expiry. Without `secret`, a checkpoint says nothing about the rows.
    """

    def __init__(self, graph: Graph, conditions: object, secret: bytes) -> None:
        self._parts = [each for each in graph.transfer_parts if each.stop > each.start]
        self._times = graph.get_column("timestamp")[[each.stop - 1 for each in self._parts]]
        self._conditions, self._secret = repr(conditions), secret
        self._latest_digest = self._digest_parts(len(self._parts) - 1)

    def compute_latest(self, peer: Peer) -> int:
        """Return the checkpoint after all rows, for `peer`."""
        return _hash_digest(self._latest_digest, peer)

    def find_row(self, peer: Peer, checkpoint: int) -> int | None:
        """Return the first row after the `checkpoint` of `peer`, or None if it is unknown."""
        rows = (row for row, each in self._digests if _hash_digest(each, peer) == checkpoint)
        return next(rows, None)

    @cached_property
    def _digests(self) -> list[tuple[int, bytes]]:
        indices = range(len(self._parts))[::-1][: _MAX_PART_COUNT + 1]
        return [(self._parts[index].stop, self._digest_parts(index)) for index in indices]

    def _digest_parts(self, last_index: int) -> bytes:
        times = self._times[: last_index + 1]
        # The latest row of one part can be dated ahead.
        start_time = times[-_DATED_PART_COUNT:].min() - HISTORY_SLOTS * SLOT_SECONDS
        parts = self._parts[int((times < start_time).argmin()) : last_index + 1]
        text = " ".join([self._conditions, *(each.digest for each in parts)])
        return hashlib.blake2s(text.encode(), key=self._secret).digest()


def _hash_digest(digest: bytes, peer: Peer) -> int:
    assert peer.key is not None
    content = peer.key.fingerprint + repr(peer.codes).encode()
    return int.from_bytes(hashlib.blake2s(content, digest_size=4, key=digest).digest())
