"""The messages of the HTTP protocol. docs/protocol.md describes the endpoints."""

from collections.abc import Mapping
from typing import Annotated, Literal, TypeVar

import msgspec

from fedspectra import __version__
from fedspectra.protocol.base import ClientId, Digest, Message
from fedspectra.protocol.errors import ProtocolError
from fedspectra.protocol.limits import (
    INACTIVITY_TIMEOUT,
    MAX_INACTIVITY_TIMEOUT,
    MAX_METADATA_BYTES,
)
from fedspectra.protocol.lineage import Lineage
from fedspectra.protocol.manifest import Contributor, VersionOrigin
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.signature import ScoreReport
from fedspectra.protocol.tensors import encode_delta
from fedspectra.protocol.unknown_fields import remove_unknown_fields
from fedspectra.protocol.update import Update

HEADER_FORMAT_VERSION = 1

PROTOCOL_VERSION = 4
"""Release 0.4 has version 3. Earlier releases do not send `PROTOCOL_HEADER`."""
RELEASE = __version__
USER_AGENT = f"fedspectra/{RELEASE}"

ADMISSION_HEADER = "Fedspectra-Admission"
CONFIRMATION_PATH = "/v1/download-confirmation"
DUPLICATE_HEADER = "Fedspectra-Duplicate-Client"
INSTANCE_HEADER = "Fedspectra-Instance"
KNOWN_VERSION_HEADER = "Fedspectra-Known-Version"
TIMEOUT_HEADER = "Fedspectra-Inactivity-Timeout"
MODEL_LENGTH_HEADER = "Fedspectra-Model-Length"
PROTOCOL_HEADER = "Fedspectra-Protocol"
"""The `PROTOCOL_VERSION` of the replica that replies. A request states `USER_AGENT` instead."""
RELEASE_HEADER = "Fedspectra-Release"
"""The release of the replica that replies. Releases 0.1 and 0.2 omit it."""
SIGNATURE_HEADER = "Fedspectra-Signature"

_TOTALS_SEPARATOR = b"\0"
"""Never occurs in JSON. Release 0.3 sends row counts after it, which are dropped."""

RejectionCode = Literal[
    "invalid",
    "forbidden",
    "not_found",
    "conflict",
    "pending",
    "stale",
    "unknown_version",
    "too_large",
    "rate_limited",
    "unavailable",
]

Bridges = dict[Digest, Digest | None]
"""For the digest of each header that is lost for good, that of the newest earlier one, if any."""

Decoded = TypeVar("Decoded")


class VersionHeader(Message, frozen=True, kw_only=True):
    """The digests of one version's blobs. Replicas sign a header only after its commit."""

    format_version: int = HEADER_FORMAT_VERSION
    version: int
    round: int
    origin: VersionOrigin
    parent_header_digest: Digest | None
    manifest_digest: Digest
    model_digest: Digest
    detector_state_digest: Digest
    optimizer_state_digest: Digest | None
    policy_digest: Digest
    committed_at: float
    contributor_count: int
    flagged_count: int
    validation: ValidationMetrics
    """Mean over the unflagged contributors, weighted by account count."""
    restore_version: int | msgspec.UnsetType = msgspec.UNSET
    """The version that the latest `restore` published. It identifies the cluster, and is unset
    before the first restore by release 0.4 or later."""
    bridges: Bridges | msgspec.UnsetType = msgspec.UNSET
    """The gaps in this version's history, which an operator has accepted in a restore."""
    lineage: Lineage | msgspec.UnsetType = msgspec.UNSET
    """Unset until the first version that release 0.5 or later commits. A restore of such a history
    leaves it unset for the versions that it publishes."""

    @property
    def blob_digests(self) -> tuple[Digest, ...]:
        """Digests of the blobs that belong to this version, apart from the header itself."""
        digests = (self.manifest_digest, self.model_digest, self.detector_state_digest)
        return (*digests, self.optimizer_state_digest) if self.optimizer_state_digest else digests

    def resolve_ancestor(self, digest: Digest | None) -> Digest | None:
        """Return `digest`, which an ancestor names as its parent, or else the end of its bridge."""
        while self.bridges and digest and digest in self.bridges:
            digest = self.bridges[digest]
        return digest


class SignedHeader(Message, frozen=True, kw_only=True):
    """Proof that a version was committed."""

    header: str
    """The JSON text of a `VersionHeader`; the signature covers its UTF-8 bytes."""
    signature: bytes


class VersionNotice(Message, frozen=True, kw_only=True):
    """The JSON that follows the model in a bank's download."""

    signed_header: SignedHeader
    start_delay: float
    """Seconds until the round that trains on this version starts."""
    entry: Contributor | None
    """The bank's entry in the version that counted its latest update."""


class UpdateMetadata(Message, frozen=True, kw_only=True, omit_defaults=True):
    """The JSON that follows the tensors in an update."""

    client_id: ClientId
    base_version: Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)]
    graph_version: Annotated[str, msgspec.Meta(min_length=1, max_length=128)]
    report: ScoreReport
    validation: ValidationMetrics
    has_no_training_data: bool = False


class Receipt(Message, frozen=True, kw_only=True):
    """The promise that an update is durable and counts in `round`, and in no other."""

    client_id: ClientId
    update_id: str
    base_version: int
    update_digest: Digest
    round: int


class ErrorReply(Message, frozen=True, kw_only=True, omit_defaults=True):
    """The body of every reply with a status of 400 or more."""

    code: RejectionCode
    message: str
    round: int | None = None
    """For `conflict` and `pending`: the round that holds the bank's earlier update."""


class RejectedError(ProtocolError):
    """A replica refused a request."""

    def __init__(self, code: RejectionCode, message: str, round: int | None = None) -> None:
        super().__init__(message)
        self.code = code
        self.round = round


def read_inactivity_timeout(headers: Mapping[str, str]) -> float:
    """Return the seconds in `TIMEOUT_HEADER` within their limits, or else the default."""
    try:
        return min(max(INACTIVITY_TIMEOUT, float(headers[TIMEOUT_HEADER])), MAX_INACTIVITY_TIMEOUT)
    except (KeyError, ValueError):
        return INACTIVITY_TIMEOUT


def read_protocol_version(headers: Mapping[str, str]) -> int:
    """Return the version in `PROTOCOL_HEADER`, or the last version without that header."""
    return decode_message(headers.get(PROTOCOL_HEADER, "2"), int)


def format_update_id(client_id: ClientId, base_version: int) -> str:
    """Return the id under which an update counts at most once."""
    return f"{client_id}:{base_version}"


def encode_update(client_id: ClientId, base_version: int, update: Update) -> bytes:
    """Return the request body of `update`: its tensors and its `UpdateMetadata`."""
    metadata = UpdateMetadata(
        client_id=client_id,
        base_version=base_version,
        graph_version=update.graph_version,
        report=update.report,
        validation=update.validation,
        has_no_training_data=update.has_no_training_data,
    )
    return encode_delta(update.delta) + msgspec.json.encode(metadata)


def decode_update_suffix(content: bytes) -> UpdateMetadata:
    """Return what follows the tensors in an update, or raise `ProtocolError`."""
    metadata, separator, _ = content.partition(_TOTALS_SEPARATOR)
    if len(metadata) > MAX_METADATA_BYTES:
        raise RejectedError(
            "too_large",
            f"the metadata has {len(metadata)} bytes; send {MAX_METADATA_BYTES} at most",
        )
    decoded = decode_message(metadata, UpdateMetadata)
    if separator and not (decoded.report.release or "0.3.").startswith(("0.2.", "0.3.")):
        raise ProtocolError("the metadata is followed by a zero byte; send nothing after it")
    return decoded


def decode_message(content: bytes | memoryview | str, message_type: type[Decoded]) -> Decoded:
    """Return `content` decoded as `message_type`, or raise `ProtocolError`."""
    try:
        return msgspec.json.decode(content, type=message_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"malformed {message_type.__name__}: {error}") from error


def decode_reply(content: bytes | memoryview | str, message_type: type[Decoded]) -> Decoded:
    """Like `decode_message`, but ignore unknown fields, which a later release may have added."""
    try:
        return msgspec.json.decode(content, type=message_type)
    except (msgspec.DecodeError, UnicodeDecodeError):
        known = remove_unknown_fields(decode_message(content, object), message_type)
        return decode_message(msgspec.json.encode(known), message_type)
