"""From findings to incidents: when one opens, what it is called, and when it closes."""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fedspectra.protocol.incident import Incident
from fedspectra.protocol.signature import FaultKind

MAX_INCIDENT_COUNT = 16
SIDE_EFFECT_SHARE = 0.4
"""A finding with less than this share of the largest rate is a side effect of the fault."""
KIND_PRECEDENCE: tuple[FaultKind, ...] = (
    "swapped",
    "amount_scale",
    "time_shift",
    "duplicate",
    "phantom",
    "drop",
    "stale",
    "features",
    "labels",
)
"""Each kind can also move the statistics of later ones: swapped rows are unknown pairs too."""


class Finding(NamedTuple):
    """The present result of one test of one bank."""

    kind: FaultKind
    level: float
    """Accumulated evidence over the amount that opens an incident."""
    trust: float
    """The trust that the finding leaves while no incident is open."""
    is_alarmed: bool
    """True from a level of 1 until there is evidence that the fault has ended."""
    is_recovering: bool
    """Whether the latest evidence points to an end, so that `rate` is diluted by healthy rows."""
    rate: float
    evidence: dict[str, float]
    first_snapshot: int
    started_at: int | None = None


def get_open_incident(incidents: Sequence[Incident]) -> Incident | None:
    """Return the open one of a bank's `incidents`, if there is one."""
    return incidents[-1] if incidents and incidents[-1].is_open else None


def compute_faulty_share(
    incidents: Sequence[Incident], start_time: float, end_time: float
) -> float:
    """Return the share of the rows from `start_time` to `end_time` that `incidents` affected."""
    faulty_seconds = 0.0
    for incident in incidents:
        # The rows of a pause either arrive late, or make the incident a drop.
        if incident.started_at and not incident.is_accepted and incident.kind != "stale":
            duration = (incident.ended_at or end_time) - max(incident.started_at, start_time)
            faulty_seconds += incident.rate * max(duration, 0)
    return faulty_seconds / max(end_time - start_time, 1)


def update_incidents(
    incidents: tuple[Incident, ...],
    findings: Sequence[Finding],
    version: int,
    data_time: int | None,
    recovered_at: int | None = None,
) -> tuple[Incident, ...]:
    """Return a bank's `incidents` such that one is open exactly if one of `findings` is alarmed.

    `data_time` is the bank's present time. `recovered_at` is the end of an incident that closes.
    """
    alarms = [finding for finding in findings if finding.is_alarmed]
    current = get_open_incident(incidents)
    if not alarms:
        if current is None:
            return incidents
        ended_at = data_time if recovered_at is None else recovered_at
        return (*incidents[:-1], replace(current, closed_version=version, ended_at=ended_at))

    cause = _select_cause(alarms)
    evidence = {
        name: deviation
        for alarm in alarms
        if current is None or not alarm.is_recovering
        for name, deviation in alarm.evidence.items()
    }
    if current is None:
        opened = Incident(
            kind=cause.kind,
            rate=cause.rate,
            evidence=evidence,
            first_snapshot=cause.first_snapshot,
            opened_version=version,
            started_at=cause.started_at,
            detected_at=data_time,
        )
        return (*incidents[1 - MAX_INCIDENT_COUNT :], opened)
    # Only a new alarm changes the kind, because the last alarm to end may be a side effect.
    kind = cause.kind if evidence.keys() - current.evidence.keys() else current.kind
    rate = cause.rate if cause.kind == kind and not cause.is_recovering else current.rate
    updated = replace(current, kind=kind, rate=rate, evidence=current.evidence | evidence)
    return (*incidents[:-1], updated)


def _select_cause(alarms: Sequence[Finding]) -> Finding:
    """Return the finding that names the fault."""
    min_rate = SIDE_EFFECT_SHARE * max(alarm.rate for alarm in alarms)
    return min(
        (alarm for alarm in alarms if alarm.rate >= min_rate),
        key=lambda alarm: (KIND_PRECEDENCE.index(alarm.kind), -alarm.rate),
    )
