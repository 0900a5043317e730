"""Identifies how far a peer has the bank's rows, so that a restarted bank can continue there.

The peer keeps the latest checkpoint, and the bank stores nothing.
"""

import hashlib
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.transfers import TransferPart
from fedspectra.graph.version import Graph
from fedspectra.matching.history_rows import HISTORY_SLOTS
from fedspectra.matching.peers import Peer
from fedspectra.protocol.evidence import SLOT_SECONDS

_MAX_PART_COUNT = 64
"""A stream continues after at most so many further parts."""
_DATED_PART_COUNT = 3
_TIME_SAMPLE_SIZE = 256


class Checkpoints:
    """Those at the ends of the latest parts of `graph`.

    Each is a hash of the parts of the 7 days before it, the pair's key, the peer's codes and
    `conditions`. So the peer gets a new history if one of those has changed, but not after an
    expiry. Without `secret`, a checkpoint says nothing about the rows. The parts that `earlier` has
    dated are not read again.
    """

    def __init__(
        self, graph: Graph, conditions: object, secret: bytes, earlier: "Checkpoints | None" = None
    ) -> None:
        self._parts = [each for each in graph.transfer_parts if each.stop > each.start]
        known = earlier._times_by_digest if earlier else {}
        self._times_by_digest: dict[str, tuple[float, float]] = {
            each.digest: known.get(each.digest) or _date_part(graph.get_column("timestamp"), each)
            for each in self._parts
        }
        self._times = np.array([self._times_by_digest[each.digest] for each in self._parts])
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
        median_times, end_times = self._times[: last_index + 1].T
        # The rows of one part can be dated ahead.
        start_time = median_times[-_DATED_PART_COUNT:].min() - HISTORY_SLOTS * SLOT_SECONDS
        parts = self._parts[int((end_times < start_time).argmin()) : last_index + 1]
        text = " ".join([self._conditions, *(each.digest for each in parts)])
        return hashlib.blake2s(text.encode(), key=self._secret).digest()


def _date_part(timestamps: NDArray[np.float64], part: TransferPart) -> tuple[float, float]:
    """Return the median and the latest of a sample of the `timestamps` of `part`, in any order."""
    times = timestamps[np.linspace(part.start, part.stop - 1, _TIME_SAMPLE_SIZE).astype(np.int64)]
    times = np.sort(times[np.isfinite(times)])
    return (times[len(times) // 2], times[-1]) if len(times) else (-np.inf, -np.inf)


def _hash_digest(digest: bytes, peer: Peer) -> int:
    assert peer.key is not None
    content = peer.key.fingerprint + repr(peer.codes).encode()
    return int.from_bytes(hashlib.blake2s(content, digest_size=4, key=digest).digest())
