"""The plaintext of what one bank sends to one peer."""

import math
from collections.abc import Iterable
from typing import Annotated

import msgspec
import numpy as np
from msgspec import Meta

from fedspectra.matching.evidence import SHARES_SHAPE
from fedspectra.matching.ledger import KEY_KINDS, ROW, Records

MAX_LEVEL = 30

_SHARE_COUNT = math.prod(SHARES_SHAPE)
_Slot = Annotated[int, Meta(ge=0, lt=1 << 30)]
_Count = Annotated[int, Meta(ge=0)]
_KeyKind = Annotated[int, Meta(ge=0, lt=len(KEY_KINDS))]


class Status(msgspec.Struct, frozen=True, array_like=True):
    """What explains the sender's unmatched rows in `slot`. It is the same for all its peers."""

    slot: _Slot
    watermark: _Slot
    shares: Annotated[bytes, Meta(min_length=_SHARE_COUNT, max_length=_SHARE_COUNT)]
    """See `SHARES_SHAPE`."""


class Group(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Sampled rows that arrived `age` slots before the slot of their envelope's status."""

    age: Annotated[int, Meta(ge=0, lt=1 << 16)]
    key_kind: _KeyKind
    direction: Annotated[int, Meta(ge=0, le=1)]
    is_bulk: bool
    hashes: bytes
    """Sorted little-endian 16-bit hashes."""

    def __post_init__(self) -> None:
        if len(self.hashes) % 2:
            raise ValueError(f"hashes has {len(self.hashes)} bytes; expected an even number")


class Envelope(msgspec.Struct, frozen=True, array_like=True):
    """One message of a `Channel`."""

    session: _Count
    """A random number that the sender replaces in order to start again from the history."""
    peer_session: _Count
    """The recipient's `session`, or 0 if the sender does not know it."""
    level: Annotated[int, Meta(ge=0, le=MAX_LEVEL)]
    """The pair samples one row in 2 ** (the greater of the two banks' levels)."""
    key_kinds: Annotated[tuple[_KeyKind, ...], Meta(max_length=len(KEY_KINDS))]
    """The kinds of hashes that the sender asks for."""
    received_count: _Count
    has_gap: bool
    """Whether the envelopes from the sequence number `received_count` must be sent again."""
    sequence: _Count | None
    """0 for the history, and None for an envelope without rows or status."""
    status: Status | None
    groups: list[Group]

    def __post_init__(self) -> None:
        if (self.sequence is None) != (self.status is None):
            raise ValueError("an envelope must have both sequence and status, or neither")


def build_rows(groups: Iterable[tuple[int, int, int, Group]]) -> Records:
    """Return the ROW records of `groups`: each a peer, a holder, the slot of age 0, and a group."""
    headers, hashes = [], []
    for peer, holder, slot, group in groups:
        headers.append(
            (slot - group.age, 0, peer, 0, holder, group.direction, group.is_bulk, 0, 0, 0)
        )
        hashes.append(group.hashes)
    rows = np.array(headers, ROW).repeat([len(each) // 2 for each in hashes])
    rows["hash"] = np.frombuffer(b"".join(hashes), "<u2")
    return rows
