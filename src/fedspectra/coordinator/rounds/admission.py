"""The decision about one submitted update.

Every final answer here stays true at all later revisions, so a replica may give it from a state
that is out of date. Only `Admission.RECORD` needs a transaction that checks the state.
"""

from enum import Enum, auto
from typing import NamedTuple

from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.protocol.base import ClientId, Digest
from fedspectra.protocol.wire import Receipt, RejectedError, format_update_id


class UpdateKey(NamedTuple):
    """An update's id, and the digest of its bytes."""

    client_id: ClientId
    base_version: int
    digest: Digest


class CountedUpdate(NamedTuple):
    """An update that a round has accepted."""

    round: int
    base_version: int
    digest: Digest


class Admission(Enum):
    """What a replica must do before it can answer."""

    RECORD = auto()
    """The update is new: add it to the open round, or to the next if this one is sealed."""
    SEARCH_HISTORY = auto()
    """An earlier round may have counted the update; if none did, it is too old."""
    REJECT_STALE = auto()


class SuspendedClientError(RejectedError):
    """The refusal of a suspended client's update, which is not final.

    It names a committed round. A client that waited for the open one would never send its update
    to that round, which may need it after a `resume`.
    """

    def __init__(self, client_id: ClientId, state: RoundState) -> None:
        message = f"client {client_id} is suspended until the operator runs `fedspectra resume`."
        super().__init__("pending", message, state.head.header.round)


def decide_admission(
    state: RoundState, latest: CountedUpdate | None, key: UpdateKey, staleness_limit: int
) -> Receipt | RejectedError | Admission:
    """Return the answer to the update `key`, or the next step.

    `latest` is the client's high-water mark: its latest update in a committed round. It may be
    None if the last `staleness_limit` versions up to `state.version` have none.
    """
    current = None
    if accepted := state.updates.get(key.client_id):
        current = CountedUpdate(state.round, accepted.stored.base_version, accepted.stored.digest)
    for counted in (current, latest):
        if counted and counted.base_version == key.base_version:
            return answer_retry(counted, key)
    if key.base_version > state.version:
        return RejectedError(
            "invalid",
            f"base_version is {key.base_version}, but the latest version is {state.version}",
        )
    if (mark := current or latest) and key.base_version < mark.base_version:
        return Admission.SEARCH_HISTORY
    if state.version - key.base_version > staleness_limit:
        is_new = latest is not None and latest.base_version < key.base_version
        return Admission.REJECT_STALE if is_new else Admission.SEARCH_HISTORY
    if state.enrollments[key.client_id].revoked:
        return RejectedError("forbidden", f"client {key.client_id} is revoked")
    if state.enrollments[key.client_id].suspended:
        return SuspendedClientError(key.client_id, state)
    if current:
        return RejectedError(
            "pending",
            f"round {current.round} already has an update of {key.client_id}, on base version "
            f"{current.base_version}. Send this one again after that round commits.",
            current.round,
        )
    return Admission.RECORD


def check_enrollment(
    state: RoundState, client_id: ClientId, key_digest: Digest
) -> RejectedError | None:
    """Return the refusal, unless `state` enrolls `client_id` with the key `key_digest`."""
    enrollment = state.enrollments.get(client_id)
    if enrollment and not enrollment.revoked and enrollment.key_digest == key_digest:
        return None
    return RejectedError(
        "forbidden",
        f"the certificate of {client_id!r} is not enrolled, or is revoked. "
        "Ask the operator to run `fedspectra enroll`. After a revocation, that needs a request "
        "from `fedspectra request-certificate --new-key`.",
    )


def answer_retry(counted: CountedUpdate, key: UpdateKey) -> Receipt | RejectedError:
    """Return the original receipt for the same bytes, and a conflict for other bytes."""
    update_id = format_update_id(key.client_id, key.base_version)
    if counted.digest != key.digest:
        return RejectedError(
            "conflict",
            f"round {counted.round} already has update {update_id} with digest {counted.digest}, "
            f"not {key.digest}. Train on the next version.",
            counted.round,
        )
    return Receipt(
        client_id=key.client_id,
        update_id=update_id,
        base_version=key.base_version,
        update_digest=key.digest,
        round=counted.round,
    )
