"""The records that etcd holds for the rounds."""

from typing import Literal

import msgspec

from fedspectra.protocol.base import ClientId, Digest, Message
from fedspectra.protocol.wire import VersionHeader

HEAD_FORMAT_VERSION = 6
"""Covers every record here, and the layout of segments."""
MIN_HEAD_FORMAT_VERSION = 2
"""The records of this format and all later ones decode with the types here."""


UntrainedReason = Literal["failed", "unlabelled"]
"""`failed`: a zero delta without validation metrics. `unlabelled`: the network's part is zero."""
DeferralReason = UntrainedReason | Literal["trained"]


class StoredUpdate(Message, frozen=True, array_like=True):
    """One request body in a segment."""

    client_id: ClientId
    base_version: int
    digest: Digest
    norm: float
    offset: int
    length: int
    checksum: str


class Batch(Message, frozen=True, tag="batch", omit_defaults=True):
    """Updates whose bodies are durable on a majority, in the file `segment`.

    Two replicas may record the same client concurrently. The earlier record counts.
    """

    segment: str
    updates: tuple[StoredUpdate, ...]
    untrained_reasons: dict[Digest, UntrainedReason] = {}
    """By the digest of each update that has not trained the network."""
    is_exclusive: bool = False
    """Set if the batch was admitted to an empty round, whose first update decides between trained
    and unlabelled ones. An update with another `UntrainedReason` than that one does not count."""


class StaleRejection(Message, frozen=True, tag="rejection"):
    """A note that an update was refused because its base was too old."""

    client_id: ClientId
    base_version: int


class Deferral(Message, frozen=True, tag="deferral"):
    """A note that a client has offered an update that the round could not use yet."""

    client_id: ClientId
    reason: DeferralReason


class Notes(Message, frozen=True, tag="notes"):
    """Several notes in one record."""

    notes: tuple[StaleRejection | Deferral, ...]


RoundRecord = Batch | StaleRejection | Deferral | Notes


class OverdueClient(Message, frozen=True):
    """A client whose latest updates were all refused as stale."""

    base_version: int
    rejected_at_version: int
    rejection_count: int


class Seal(Message, frozen=True, kw_only=True):
    """The enrollment as it was when the round closed."""

    account_counts: dict[ClientId, int]
    """Every active client, and each other one whose update the round had accepted."""
    accepted_baselines: tuple[ClientId, ...]
    revoked_clients: tuple[ClientId, ...]
    suspended_clients: tuple[ClientId, ...] = ()


class Head(Message, frozen=True, kw_only=True):
    """The latest committed version, and whether the next round is sealed."""

    format_version: int = HEAD_FORMAT_VERSION
    header: VersionHeader
    header_digest: Digest
    start_delay: float = 0.0
    """Seconds from the commit to the start of the next round."""
    seal: Seal | None = None
    overdue_clients: dict[ClientId, OverdueClient] = msgspec.field(default_factory=dict)
    baseline_acceptance_counts: dict[ClientId, int] = msgspec.field(default_factory=dict)
    """The operator's baseline acceptances that a seal has passed on to the detector."""
    dropped_clients: tuple[ClientId, ...] = ()
    """The revocations that a seal has passed on to the detector."""
    pending_revocations: tuple[ClientId, ...] = ()
    """Revocations that the next seal passes on, even if the client is enrolled again by then."""
    is_switch_due: bool = False
    """Whether the policy's proposal applies as soon as the open round has no accepted update."""
    earlier_model_bytes: int = 0
    """The size of the largest model that a proposal has replaced."""
    totals: dict[str, object] | msgspec.UnsetType = msgspec.UNSET
    """Only in the heads of earlier releases."""
