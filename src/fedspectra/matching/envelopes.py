"""The plaintext of what one bank sends to one peer."""

from collections.abc import Iterable
from typing import Annotated

import msgspec
import numpy as np
from msgspec import Meta

from fedspectra.matching.episodes import MAX_EPISODE_COUNT
from fedspectra.matching.evidence import RATE_COUNT
from fedspectra.matching.history_rows import decode_history
from fedspectra.matching.ledger import KEY_KINDS, ROW, WINDOW_SLOTS, Records
from fedspectra.matching.shares import CODE_COUNT, SHARES_SHAPE

MAX_LEVEL = 30
NO_REQUEST, REPLY_REQUEST, RESEND_REQUEST = range(3)

_SHARE_COUNT = SHARES_SHAPE[0] * SHARES_SHAPE[1]
_Slot = Annotated[int, Meta(ge=0, lt=1 << 30)]
_Count = Annotated[int, Meta(ge=0)]
_KeyKind = Annotated[int, Meta(ge=0, lt=len(KEY_KINDS))]


_Age = Annotated[int, Meta(ge=0, le=WINDOW_SLOTS)]
_Flag = Annotated[int, Meta(ge=0, le=1)]
Episode = tuple[_Flag, _Age, _Age, Annotated[int, Meta(ge=0, lt=RATE_COUNT)]]
"""A holder, the first and the last age of a possible fault in its rows, and its rate's index."""


class Status(msgspec.Struct, frozen=True, array_like=True):
    """What explains the sender's unmatched rows in `slot`."""

    slot: _Slot
    watermark: _Slot
    shares: Annotated[bytes, Meta(min_length=_SHARE_COUNT, max_length=_SHARE_COUNT)]
    """See `SHARES_SHAPE`."""
    episodes: Annotated[tuple[Episode, ...], Meta(max_length=MAX_EPISODE_COUNT)]
    leading_code: Annotated[int, Meta(ge=0, lt=CODE_COUNT)] = 0
    """The code of the sender's `CollectorTable.compute_leading_share`."""

    def __post_init__(self) -> None:
        if max(self.shares) >= CODE_COUNT:
            raise ValueError(f"shares has the code {max(self.shares)}; expected under {CODE_COUNT}")


class Group(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Sampled rows that arrived `age` slots before the slot of their envelope's status."""

    age: Annotated[int, Meta(ge=0, lt=1 << 16)]
    key_kind: _KeyKind
    direction: _Flag
    is_bulk: bool
    is_repeat: bool
    """The rows can match, but are no evidence: another row of their export and pair represents
    their account, or they are a collector's credits, or far older than their export."""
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
    request: _Count
    """`NO_REQUEST`, `REPLY_REQUEST`, or `RESEND_REQUEST` plus the `resend_count` of an envelope
    that has shown a gap. That asks for the envelopes from the sequence number `received_count`."""
    resend_count: _Count
    """How often the sender has resent envelopes of this stream."""
    sequence: _Count
    """0 for the history. An envelope without a status has that of the next one with a status."""
    status: Status | None
    rows: list[Group] | bytes
    """The history is the result of `encode_history`."""

    def __post_init__(self) -> None:
        if isinstance(self.rows, bytes) != self.is_history:
            raise ValueError("rows must be bytes if and only if the envelope has the history")
        if isinstance(self.rows, bytes):
            decode_history(self.rows)

    @property
    def is_history(self) -> bool:
        return self.sequence == 0 and self.status is not None


def build_rows(groups: Iterable[tuple[int, int, int, Group]]) -> Records:
    """Return the ROW records of `groups`: each a peer, a holder, the slot of age 0, and a group."""
    headers, hashes = [], []
    for peer, holder, slot, group in groups:
        flags = group.direction, group.is_bulk, group.is_repeat
        headers.append((slot - group.age, 0, 0, peer, 0, holder, *flags, 0, 0, 0, 0, 0))
        hashes.append(group.hashes)
    rows = np.array(headers, ROW).repeat([len(each) // 2 for each in hashes])
    rows["hash"] = np.frombuffer(b"".join(hashes), "<u2")
    return rows
