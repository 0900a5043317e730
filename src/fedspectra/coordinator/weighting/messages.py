"""What a replica and its weighting process send each other: MessagePack, after its length."""

import struct

import msgspec

from fedspectra.coordinator.pipeline.publication import EncodedContributors
from fedspectra.coordinator.rounds.records import Seal, StoredUpdate
from fedspectra.protocol.base import ClientId, Message
from fedspectra.protocol.policy import Policy
from fedspectra.weighting.direction import DirectionReference

LENGTH_PREFIX = struct.Struct("<Q")


class StartRound(Message, frozen=True, kw_only=True, tag=True):
    """Forget the previous round, and prepare the one after `parent_version`."""

    parent_state: bytes
    parent_version: int
    policy: Policy
    revoked_clients: tuple[ClientId, ...]
    """Where the JSON of an update starts."""


class PendingUpdate(Message, frozen=True, array_like=True):
    """An update that counts in the round, and that the process has not read yet."""

    segment: str
    stored: StoredUpdate
    account_count: int


class AddUpdates(Message, frozen=True, tag=True):
    """Read and score `updates`."""

    updates: list[PendingUpdate]
    references: dict[int, DirectionReference]
    """By base version. Each applies until the next `StartRound`."""


class WeighUpdates(Message, frozen=True, tag=True):
    """Weigh the added updates."""

    seal: Seal
    rollback_version: int


class EncodeWeights(Message, frozen=True, tag=True):
    """Encode the result of the preceding `WeighUpdates`."""


class EncodedWeights(Message, frozen=True):
    """The weighting's part of a version."""

    contributors: EncodedContributors
    detector_state: bytes


Request = StartRound | AddUpdates | WeighUpdates | EncodeWeights


def encode_frame(message: object) -> list[bytes]:
    """Return the length prefix and the encoding of `message`."""
    content = msgspec.msgpack.encode(message)
    return [LENGTH_PREFIX.pack(len(content)), content]
