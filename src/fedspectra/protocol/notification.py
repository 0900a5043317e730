"""What people are told: incident reports, and the notifications that a webhook receives."""

from typing import Annotated, Literal

from msgspec import Meta

from fedspectra.protocol.base import ClientId, Message
from fedspectra.protocol.operator import OperationId
from fedspectra.protocol.signature import FaultCause

Resolution = Literal["fixed", "rows_missing", "accepted", "revoked", "lost"]
IncidentTime = Literal["started_at", "detected_at", "ended_at"]
NotificationEvent = Literal[
    "incident_opened",
    "incident_closed",
    "versions_lost",
    "round_stalled",
    "replica_down",
    "version_held",
    "input_set_aside",
    "model_unready",
    "model_degraded",
]


class Acknowledgement(Message, frozen=True, kw_only=True):
    """Records in the audit log that an operator has seen an incident."""

    operation_id: OperationId
    note: Annotated[str, Meta(max_length=2000)] = ""


class IncidentReport(Message, frozen=True, kw_only=True):
    """An `Incident` for a person.

    Times are Unix seconds on the clock of the bank's timestamps. Those that `commit_times` names
    are in UTC, and are those of the versions that opened and closed the incident. It names
    `started_at` exactly if the onset is unknown.
    """

    incident_id: str
    bank_id: ClientId
    kind: FaultCause
    rate: float
    started_at: float
    detected_at: float
    ended_at: float | None
    opened_version: int
    closed_version: int | None
    resolution: Resolution | None
    summary: str
    evidence: tuple[str, ...]
    advice: str
    acknowledged_at: float | None = None
    note: str | None = None
    commit_times: tuple[IncidentTime, ...] = ()


class Notification(Message, frozen=True, kw_only=True, omit_defaults=True):
    """The body of a webhook request."""

    id: str
    """The same in every delivery of this event, so that a receiver can drop repetitions."""
    event: NotificationEvent
    text: str
    incident: IncidentReport | None = None
